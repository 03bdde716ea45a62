package io.cellfleet.executor.schema;

import org.jspecify.annotations.Nullable;

/**
 * The arguments of a call of {@code openValue} or {@code openMap}.
 *
 * @param name the state's name, with {@link #WILDCARD} for each computed part
 * @param keyType null for a value
 */
public record StateDeclaration(String name, @Nullable Class<?> keyType, Class<?> valueType) {
  public static final String WILDCARD = "*";
}
