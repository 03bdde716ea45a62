package io.cellfleet.testkit;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.cellfleet.api.Cell;
import io.cellfleet.api.CellContext;
import io.cellfleet.api.Command;
import io.cellfleet.api.Handler;
import io.cellfleet.api.Query;
import io.cellfleet.api.StoredMap;
import io.cellfleet.api.StoredValue;
import java.util.List;
import org.junit.jupiter.api.Test;

class MessageLimitsTest {
  private static final String PAYLOAD = "x".repeat(250_000);

  /** This many payloads fit in an outbox, and twice as many in a cell's state. */
  private static final int OUTBOX_CAPACITY = 67;

  /** Forwards jobs along a route, in which each character is the id of a cell. */
  @Cell("relay")
  public static final class Relay {
    public record Batch(String route, int count) {}

    public record Job(String route, String payload) {}

    public record Count(int count) {}

    private final CellContext context;
    private final StoredValue<Integer> finishedCount;
    private final StoredMap<Long, String> payloads;

    public Relay(CellContext context) {
      this.context = context;
      finishedCount = context.openValue("finishedCount", Integer.class, 0);
      payloads = context.openMap("payloads", Long.class, String.class);
    }

    @Command
    public void sendBatch(Batch batch) {
      for (int index = 0; index < batch.count(); index++) {
        forwardJob(new Job(batch.route(), PAYLOAD));
      }
    }

    @Command
    public void storePayloads(Count added) {
      for (int index = 0; index < added.count(); index++) {
        payloads.put((long) payloads.size(), PAYLOAD);
      }
    }

    @Handler
    public void forwardJob(Job job) {
      if (job.route().isEmpty()) {
        finishedCount.set(finishedCount.get() + 1);
      } else {
        context.sendMessage(
            job.route().substring(0, 1),
            Relay::forwardJob,
            new Job(job.route().substring(1), job.payload()));
      }
    }

    @Query
    public Count getFinishedCount() {
      return new Count(finishedCount.get());
    }
  }

  private final TestFleet fleet = new TestFleet(Relay.class);
  private final TestCell<Relay> cellA = fleet.getCell(Relay.class, "a");

  @Test
  void refusesMessagesUntilOutboxHasDrained() {
    assertThatThrownBy(() -> sendBatch("a", "a", OUTBOX_CAPACITY + 1))
        .hasMessageContaining("bytes of messages, above the limit");
    sendBatch("a", "a", OUTBOX_CAPACITY);
    assertThatThrownBy(() -> sendBatch("a", "a", 1)).hasMessageContaining("pending messages");

    fleet.deliverMessages();
    sendBatch("a", "a", 1);
    fleet.deliverMessages();

    assertThat(cellA.callMethod(Relay::getFinishedCount).count()).isEqualTo(OUTBOX_CAPACITY + 1);
  }

  @Test
  void deliversMessagesToItselfWhenStateAndOutboxAreFull() {
    cellA.callMethod(Relay::storePayloads, new Relay.Count(2 * OUTBOX_CAPACITY));
    assertThatThrownBy(() -> cellA.callMethod(Relay::storePayloads, new Relay.Count(1)))
        .hasMessageContaining("would grow the cell to");

    sendBatch("a", "aa", OUTBOX_CAPACITY);
    fleet.deliverMessages();

    assertThat(cellA.callMethod(Relay::getFinishedCount).count()).isEqualTo(OUTBOX_CAPACITY);
  }

  /** Together the senders hold more than handlers may put in the outbox of cell a. */
  @Test
  void drainsCycleThatFullCellsSendTo() {
    List<String> senders = List.of("a", "b", "c", "d");
    senders.forEach(sender -> sendBatch(sender, "aba", OUTBOX_CAPACITY));

    fleet.deliverMessages();

    assertThat(cellA.callMethod(Relay::getFinishedCount).count())
        .isEqualTo(senders.size() * OUTBOX_CAPACITY);
  }

  private void sendBatch(String sender, String route, int count) {
    fleet.getCell(Relay.class, sender).callMethod(Relay::sendBatch, new Relay.Batch(route, count));
  }
}
