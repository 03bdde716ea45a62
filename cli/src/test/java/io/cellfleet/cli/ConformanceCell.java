package io.cellfleet.cli;

import io.cellfleet.api.Cell;
import io.cellfleet.api.CellContext;
import io.cellfleet.api.Command;
import io.cellfleet.api.Query;
import io.cellfleet.api.RejectionException;
import io.cellfleet.api.StoredValue;
import java.math.BigDecimal;
import java.time.Duration;
import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.LocalTime;
import java.time.OffsetDateTime;
import java.time.ZoneId;
import java.time.ZonedDateTime;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;

/**
 * Counts the commands that were applied to it, and echoes values of each documented type. It also
 * compiles for Java 17.
 */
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

  public enum Size {
    SMALL,
    LARGE;

    @Override
    public String toString() {
      return "not the name";
    }
  }

  /** Each type that a query's argument can have. */
  public record Parameters(
      Optional<String> text,
      Optional<Size> size,
      Optional<UUID> uuid,
      Optional<Instant> instant,
      Optional<LocalDate> date,
      Optional<LocalTime> time,
      Optional<LocalDateTime> localTime,
      Optional<OffsetDateTime> offsetTime,
      Optional<ZonedDateTime> zonedTime,
      Optional<ZoneId> zone,
      Optional<Duration> duration,
      Optional<byte[]> bytes,
      Optional<Integer> int32,
      Optional<Long> int64,
      Optional<Double> real,
      Optional<BigDecimal> decimal,
      Optional<Boolean> flag,
      Optional<List<String>> texts,
      Optional<List<Double>> reals,
      Optional<Set<String>> textSet,
      Optional<Set<Size>> sizeSet,
      Optional<Set<BigDecimal>> decimalSet) {}

  public sealed interface Payment {}

  public record Card(long number) implements Payment {}

  public record Cash() implements Payment {}

  /** Each further type of a command's argument. */
  public record Structures(
      Optional<Structures> nested,
      Optional<Payment> payment,
      Optional<Card> card,
      Optional<Set<Payment>> paymentSet,
      Optional<Map<String, Payment>> paymentMap,
      Optional<Map<String, Long>> int64Map,
      Optional<List<List<BigDecimal>>> matrix) {}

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

  @Command
  public Structures echoStructures(Structures structures) {
    return structures;
  }

  @Command
  public Parameters echoBody(Parameters parameters) {
    return parameters;
  }

  @Query
  public Parameters echoParameters(Parameters parameters) {
    return parameters;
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
