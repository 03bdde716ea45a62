package io.cellfleet.api;

import java.lang.annotation.Documented;
import java.lang.annotation.ElementType;
import java.lang.annotation.Retention;
import java.lang.annotation.RetentionPolicy;
import java.lang.annotation.Target;

/**
 * Marks a method of a cell class that may do I/O, which {@link CellContext#scheduleTask} starts.
 * The method is public and static, takes a record and a {@link TaskContext}, and returns a record.
 *
 * <p>A task can run more than once, so its effect happens once only if the external system
 * deduplicates by {@link TaskContext#getIdempotencyKey}. A {@link RejectionException} is final. Any
 * other exception, and a timeout, cause a further attempt after a backoff that doubles from 1 s.
 *
 * <p>Pending tasks store the method's name and these limits, and wait while the deployed version
 * lacks the method. Removing the method therefore needs {@link Replaces}.
 */
@Documented
@Retention(RetentionPolicy.RUNTIME)
@Target(ElementType.METHOD)
public @interface Task {
  /**
   * After this many attempts, at least 1, the outcome is the failure {@code attempts_exhausted}.
   */
  int maxAttempts() default 20;

  /** The time, from 1 to 600, after which an attempt's thread is interrupted. */
  int timeoutSeconds() default 20;

  /** The limit, from 1 to 3,600, of the delay between two attempts. */
  int maxBackoffSeconds() default 300;
}
