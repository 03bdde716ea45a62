package io.cellfleet.api;

import java.lang.annotation.Documented;
import java.lang.annotation.ElementType;
import java.lang.annotation.Retention;
import java.lang.annotation.RetentionPolicy;
import java.lang.annotation.Target;

/**
 * Exposes a method as {@code POST /v1/cells/{type}/{id}/{method}}. The method is public, takes one
 * record or nothing, and returns a record, a {@link CommandReply} of a record, or nothing.
 *
 * <p>A command is a transaction. A cell runs one at a time. If the method returns, all of its
 * writes are durable before the caller receives the result; if it throws, none takes effect.
 */
@Documented
@Retention(RetentionPolicy.RUNTIME)
@Target(ElementType.METHOD)
public @interface Command {}
