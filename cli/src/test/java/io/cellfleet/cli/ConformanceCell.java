package io.cellfleet.cli;

import io.cellfleet.api.Cell;
import io.cellfleet.api.CellContext;
import io.cellfleet.api.Command;
import io.cellfleet.api.Query;
import io.cellfleet.api.RejectionException;
import io.cellfleet.api.StoredValue;
import java.math.BigDecimal;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/** Counts the commands that were applied to it, and echoes values of each JSON type. */
@Cell("conformance")
public final class ConformanceCell {
  public record Count(long count, String cellId) {}

  public record Rejection(String code) {}

  public record Scalars(
      long integer,
      BigDecimal decimal,
      double real,
      boolean flag,
      String text,
      List<String> tags,
      Optional<String> note) {}

  public sealed interface Tree {}

  public record Leaf(Scalars scalars) implements Tree {}

  public record Branch(Map<String, Tree> children) implements Tree {}

  public record Forest(List<Tree> trees) {}

  private final CellContext context;
  private final StoredValue<Long> count;

  public ConformanceCell(CellContext context) {
    this.context = context;
    count = context.openValue("count", Long.class, 0L);
  }

  @Command
  public Count incrementCount() {
    count.set(count.get() + 1);
    return getCount();
  }

  @Command
  public void rejectCommand(Rejection rejection) {
    incrementCount();
    throw new RejectionException(rejection.code(), "This command is always rejected");
  }

  @Command
  public void throwException() {
    incrementCount();
    throw new IllegalStateException("This command always fails");
  }

  @Command
  public Forest echoForest(Forest forest) {
    return forest;
  }

  @Query
  public Scalars echoScalars(Scalars scalars) {
    return scalars;
  }

  @Query
  public Count getCount() {
    return new Count(count.get(), context.getCellId());
  }
}
