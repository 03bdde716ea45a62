package io.cellfleet.executor;

import io.cellfleet.api.Cell;
import io.cellfleet.api.CellContext;
import io.cellfleet.api.Query;
import java.time.chrono.JapaneseEra;
import java.util.function.IntSupplier;

/** Each method is the first to use a class with a static initializer. */
@Cell("initializer")
public record InitializerCell(CellContext context) {
  public record Depth(int depth) {}

  private static final class Valid {
    static final int DEPTH = countDepth(1000);
  }

  private static final class Invalid {
    static final int DEPTH = Integer.parseInt("invalid");
  }

  private static int countDepth(int remaining) {
    return remaining == 0 ? 0 : 1 + countDepth(remaining - 1);
  }

  /** A negative depth overflows the stack. */
  @Query
  public Depth useValidClass(Depth request) {
    return new Depth(recurse(request.depth(), () -> Valid.DEPTH));
  }

  @Query
  public Depth useJdkClass(Depth request) {
    return new Depth(recurse(request.depth(), () -> JapaneseEra.HEISEI.getValue()));
  }

  @Query
  public Depth useInvalidClass() {
    return new Depth(Invalid.DEPTH);
  }

  private static int recurse(int remaining, IntSupplier last) {
    try {
      return remaining == 0 ? last.getAsInt() : recurse(remaining - 1, last);
    } catch (StackOverflowError e) {
      var _ = last.getAsInt();
      throw e;
    }
  }
}
