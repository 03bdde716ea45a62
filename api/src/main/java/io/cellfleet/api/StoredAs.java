package io.cellfleet.api;

import java.lang.annotation.Documented;
import java.lang.annotation.ElementType;
import java.lang.annotation.Retention;
import java.lang.annotation.RetentionPolicy;
import java.lang.annotation.Target;

/**
 * Declares the rename of a record component, enum constant, record of a sealed interface, command
 * or handler, and keeps its data: {@code record Balance(@StoredAs("cents") long amountCents)}.
 *
 * <p>Stored values, alarms and messages are read and written under the stored name, so versions
 * from before and after the rename can share a fleet. Clients see the Java name.
 *
 * <p>With its own name, it declares that a component or constant has only moved past another of its
 * type, and that the two have not swapped names.
 */
@Documented
@Retention(RetentionPolicy.RUNTIME)
@Target({ElementType.RECORD_COMPONENT, ElementType.FIELD, ElementType.METHOD, ElementType.TYPE})
public @interface StoredAs {
  /** The name in stored data, which is a Java identifier. */
  String value();
}
