package io.cellfleet.testkit;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.cellfleet.api.Cell;
import io.cellfleet.api.CellContext;
import io.cellfleet.api.Command;
import io.cellfleet.api.Handler;
import io.cellfleet.api.Query;
import io.cellfleet.api.StoredValue;
import java.time.Duration;
import org.junit.jupiter.api.Test;

class OutcomeTest {
  record Stock(long count) {}

  @Cell("shelf")
  public static final class Shelf {
    private final CellContext context;
    private final StoredValue<Long> count;

    public Shelf(CellContext context) {
      this.context = context;
      count = context.openValue("count", Long.class, 0L);
    }

    @Command
    public void addItem() {
      count.set(count.get() + 1);
    }

    @Command
    public void moveItem() {
      if (count.get() == 0) {
        throw new ArithmeticException("count=0");
      }
      count.set(count.get() - 1);
      context.sendMessage("other", Shelf::receiveItem);
    }

    @Handler
    public void receiveItem() {
      addItem();
    }

    @Query
    public Stock getStock() {
      return new Stock(count.get());
    }
  }

  private final TestFleet fleet = new TestFleet(Shelf.class);
  private final TestCell<Shelf> shelf = fleet.getCell(Shelf.class, "first");

  @Test
  void replaysFailureOfKeyedCommandThatWouldNowSucceed() {
    TestCell<Shelf> keyed = shelf.withIdempotencyKey("key");
    assertThatThrownBy(() -> keyed.callMethod(Shelf::moveItem))
        .isInstanceOf(ArithmeticException.class);
    shelf.callMethod(Shelf::addItem);

    assertThatThrownBy(() -> keyed.callMethod(Shelf::moveItem))
        .isInstanceOf(ArithmeticException.class);
    fleet.advanceTime(Duration.ofMinutes(10));
    assertThatThrownBy(() -> keyed.callMethod(Shelf::moveItem))
        .hasMessageContaining("applied=false");
    assertThat(shelf.callMethod(Shelf::getStock).count()).isEqualTo(1);
  }

  @Test
  void runsConditionalCommandOnceAndReplaysIt() {
    TestCell<Shelf> conditional = shelf.withExpectedVersion(shelf.getVersion());
    conditional.withIdempotencyKey("key").callMethod(Shelf::addItem);
    conditional.withIdempotencyKey("key").callMethod(Shelf::addItem);

    assertThatThrownBy(() -> conditional.callMethod(Shelf::addItem))
        .isInstanceOf(PreconditionFailedException.class);
    assertThat(shelf.callMethod(Shelf::getStock).count()).isEqualTo(1);
  }

  @Test
  void acceptsVersionFromBeforeBookkeeping() {
    shelf.withExpectedAbsence().callMethod(Shelf::addItem);
    shelf.callMethod(Shelf::moveItem);
    long version = shelf.getVersion();
    fleet.deliverMessages();

    assertThat(shelf.getVersion()).isGreaterThan(version);
    shelf.withExpectedVersion(version).callMethod(Shelf::addItem);
    assertThatThrownBy(() -> shelf.withExpectedAbsence().callMethod(Shelf::addItem))
        .isInstanceOf(PreconditionFailedException.class);
  }
}
