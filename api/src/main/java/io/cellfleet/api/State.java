package io.cellfleet.api;

import java.lang.annotation.Documented;
import java.lang.annotation.ElementType;
import java.lang.annotation.Repeatable;
import java.lang.annotation.Retention;
import java.lang.annotation.RetentionPolicy;
import java.lang.annotation.Target;

/**
 * Declares a state of a {@link Cell} class whose name the scan of the bytecode cannot find, because
 * reflection opens it, or because the name is neither a literal nor a concatenation. The state is
 * then checked at start-up like any other.
 */
@Documented
@Retention(RetentionPolicy.RUNTIME)
@Target(ElementType.TYPE)
@Repeatable(State.List.class)
public @interface State {
  /**
   * The name that {@code openValue} or {@code openMap} gets, with {@code *} for a computed part.
   */
  String name();

  /** The key type of a map. Omit it for a value. */
  Class<?> keyType() default void.class;

  /** The class of the value, or of the map's values. Repeat the annotation for each class. */
  Class<?> type();

  /** The container of repeated annotations. */
  @Documented
  @Retention(RetentionPolicy.RUNTIME)
  @Target(ElementType.TYPE)
  @interface List {
    /** The declared states. */
    State[] value();
  }
}
