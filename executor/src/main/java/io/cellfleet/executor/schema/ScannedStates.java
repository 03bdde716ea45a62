package io.cellfleet.executor.schema;

import com.google.common.collect.ImmutableListMultimap;
import io.cellfleet.core.storage.schema.SchemaPaths;
import java.util.Comparator;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Looks up the states of one cell type whose names the scan or an annotation gives. Immutable. */
public final class ScannedStates {
  private record Entry(@Nullable Class<?> keyType, Predicate<String> nameMatcher, String path) {}

  /** Literal names precede patterns. */
  private final ImmutableListMultimap<Class<?>, Entry> entriesByValueType;

  public ScannedStates(
      String cellType, List<StateDeclaration> scanned, List<StateDeclaration> annotated) {
    entriesByValueType =
        Stream.concat(
                scanned.stream().filter(state -> !SchemaPaths.isUnknownName(state.name())),
                annotated.stream())
            .sorted(Comparator.comparing(StateDeclaration::hasComputedName))
            .collect(
                ImmutableListMultimap.toImmutableListMultimap(
                    StateDeclaration::valueType,
                    state ->
                        new Entry(
                            state.keyType(),
                            createNameMatcher(state),
                            state.formatPath(cellType))));
  }

  /** Returns the schema path of the scanned state that {@code opened} matches, or null. */
  public @Nullable String findPath(StateDeclaration opened) {
    for (Entry entry : entriesByValueType.get(opened.valueType())) {
      if (entry.keyType() == opened.keyType() && entry.nameMatcher().test(opened.name())) {
        return entry.path();
      }
    }
    return null;
  }

  private static Predicate<String> createNameMatcher(StateDeclaration state) {
    return state.hasComputedName() ? SchemaPaths.createMatcher(state.name()) : state.name()::equals;
  }
}
