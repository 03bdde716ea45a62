package io.cellfleet.api;

import java.lang.annotation.Documented;
import java.lang.annotation.ElementType;
import java.lang.annotation.Retention;
import java.lang.annotation.RetentionPolicy;
import java.lang.annotation.Target;

/**
 * Marks the components that identify a record within a stored {@code List}. Such a record must have
 * at least one.
 *
 * <p>When one application version rewrites the list, each element keeps the fields that other
 * versions stored under the same key. An element that was read and is stored unchanged keeps its
 * own. A new instance among equal keys must stay at the index of the element that it replaces, or
 * the older version's command is refused. If elements are only added and removed, mark every
 * component.
 */
@Documented
@Retention(RetentionPolicy.RUNTIME)
@Target({ElementType.RECORD_COMPONENT, ElementType.FIELD}) // Kotlin requires FIELD.
public @interface ElementKey {}
