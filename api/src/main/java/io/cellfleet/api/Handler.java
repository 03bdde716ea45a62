package io.cellfleet.api;

import java.lang.annotation.Documented;
import java.lang.annotation.ElementType;
import java.lang.annotation.Retention;
import java.lang.annotation.RetentionPolicy;
import java.lang.annotation.Target;

/**
 * Marks a command that alarms, messages and calls can call and HTTP clients cannot. It has the
 * signature of a {@link Command}. The handler of a {@link DurableFuture} instead takes a record and
 * the future's outcome; see {@link CellContext#setHandler}.
 *
 * <p>If it returns, its writes commit together with the consumption of the alarm or message, so it
 * takes effect exactly once. If it throws {@link RejectionException}, its writes are rolled back
 * and the alarm or message is consumed. If it throws anything else, it is retried with backoff.
 *
 * <p>Pending alarms and messages store the method's name, and wait while the deployed version lacks
 * it. Removing the method therefore needs {@link Replaces}.
 */
@Documented
@Retention(RetentionPolicy.RUNTIME)
@Target(ElementType.METHOD)
public @interface Handler {}
