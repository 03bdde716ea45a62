package io.cellfleet.executor.schema;

import com.google.common.primitives.Primitives;
import io.cellfleet.api.State;
import io.cellfleet.core.storage.schema.SchemaPaths;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The arguments of a call of {@code openValue} or {@code openMap}.
 *
 * @param name the state's name, with {@link #WILDCARD} for each computed part
 * @param keyType null for a value
 * @param conditional whether these are one of several alternatives, and so may never be passed
 */
public record StateDeclaration(
    String name, @Nullable Class<?> keyType, Class<?> valueType, boolean conditional) {
  public static final String WILDCARD = SchemaPaths.WILDCARD;

  /** Returns the states that {@link State} declares on {@code cellClass}. */
  public static List<StateDeclaration> listAnnotated(Class<?> cellClass) {
    return Stream.of(cellClass.getAnnotationsByType(State.class))
        .map(state ->
            new StateDeclaration(
                state.name(),
                state.keyType() == void.class ? null : Primitives.wrap(state.keyType()),
                Primitives.wrap(state.type()),
                /* conditional= */ false))
        .toList();
  }

  /** A value and the maps with its name have separate keys, so each has a path of its own. */
  public String formatPath(String cellType) {
    return cellType + "." + name + (keyType == null ? "" : "[" + keyType.getSimpleName() + "]");
  }

  boolean hasComputedName() {
    return name.contains(WILDCARD);
  }
}
