package io.cellfleet.api;

import java.lang.annotation.Documented;
import java.lang.annotation.ElementType;
import java.lang.annotation.Retention;
import java.lang.annotation.RetentionPolicy;
import java.lang.annotation.Target;

/**
 * Bounds an {@code int} or {@code long} component of an argument record, optional or not. A request
 * with a value outside the bounds gets status 400. Stored values and results are not checked.
 */
@Documented
@Retention(RetentionPolicy.RUNTIME)
@Target({ElementType.RECORD_COMPONENT, ElementType.FIELD}) // Kotlin requires FIELD.
public @interface Range {
  /** The inclusive lower bound. */
  long min() default Long.MIN_VALUE;

  /** The inclusive upper bound. */
  long max() default Long.MAX_VALUE;
}
