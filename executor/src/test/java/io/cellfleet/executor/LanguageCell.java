package io.cellfleet.executor;

import com.google.common.collect.ImmutableCollection;
import com.google.common.collect.ImmutableList;
import com.google.common.collect.ImmutableSet;
import io.cellfleet.api.Cell;
import io.cellfleet.api.CellContext;
import io.cellfleet.api.InvalidArgumentException;
import io.cellfleet.api.Query;
import io.cellfleet.api.RejectionException;

/** Valid Java whose behavior depends on how its classes are loaded and instrumented. */
@Cell("language")
record LanguageCell(CellContext context) {
  static final String INITIALIZED_PROPERTY = "LanguageCell.Lazy.initialized";

  private static final ClassLoader INITIAL_CONTEXT_LOADER =
      Thread.currentThread().getContextClassLoader();

  record Count(long count) {}

  record Loaders(boolean inInitializer, boolean inMethod) {}

  static final class Lazy {
    static {
      System.setProperty(INITIALIZED_PROPERTY, "true");
    }

    private Lazy() {}

    static Count getCount() {
      return new Count(1);
    }
  }

  static final class OptionalDependency {
    private OptionalDependency() {}

    static Count countElements(boolean ordered) {
      ImmutableCollection<String> elements = ordered ? ImmutableList.of() : ImmutableSet.of();
      return new Count(elements.size());
    }
  }

  @Query
  public Count mergeInConditional(Count argument) {
    if (argument.count() == 0) {
      return argument;
    }
    throw argument.count() < 0
        ? new InvalidArgumentException("negative")
        : new RejectionException("merged", "conditional");
  }

  @Query
  public Count mergeInCatch(Count argument) {
    try {
      return mergeInConditional(argument);
    } catch (RejectionException | ArithmeticException e) {
      throw new RejectionException("caught", e.getMessage());
    }
  }

  /** Has a frame at offset 0, and frames with an uninitialized object. */
  @Query
  public Count branchInConstructorCall(Count argument) {
    do {
      argument = new Count(argument.count() > 9 ? 9 : argument.count() - 1);
    } while (argument.count() > 2);
    return new Count(
        switch ((int) argument.count()) {
          case 1 -> 10;
          case 2 -> 20;
          default -> 0;
        });
  }

  @Query
  public Loaders compareLoaders() {
    ClassLoader expected = getClass().getClassLoader();
    return new Loaders(
        expected.equals(INITIAL_CONTEXT_LOADER),
        expected.equals(Thread.currentThread().getContextClassLoader()));
  }

  @Query
  public Count useLazyClass() {
    return Lazy.getCount();
  }

  @Query
  public Count useOptionalDependency() {
    return OptionalDependency.countElements(true);
  }
}
