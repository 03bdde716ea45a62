package io.cellfleet.api;

import java.lang.annotation.Documented;
import java.lang.annotation.ElementType;
import java.lang.annotation.Retention;
import java.lang.annotation.RetentionPolicy;
import java.lang.annotation.Target;

/**
 * Declares a cell type: a class with {@link Command}, {@link Query} and {@link Handler} methods and
 * a constructor that takes a {@link CellContext}.
 *
 * <p>The runtime creates a new instance for every run of a method, so only what is written to a
 * {@link StoredValue} or {@link StoredMap} outlives a method call.
 *
 * <p>Cell code must have no effect outside its stored state: no I/O, threads or mutable static
 * state. The runtime may discard an execution or repeat it on another node.
 */
@Documented
@Retention(RetentionPolicy.RUNTIME)
@Target(ElementType.TYPE)
public @interface Cell {
  /**
   * The type name in URLs and in stored data: 1 to 64 ASCII letters, digits, {@code _} or {@code
   * -}.
   */
  String value();
}
