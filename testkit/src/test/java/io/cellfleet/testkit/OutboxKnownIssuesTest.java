package io.cellfleet.testkit;

import static com.google.common.base.Preconditions.checkState;
import static org.assertj.core.api.Assertions.assertThat;

import io.cellfleet.api.Cell;
import io.cellfleet.api.CellContext;
import io.cellfleet.api.Command;
import io.cellfleet.api.DurableFuture;
import io.cellfleet.api.Handler;
import io.cellfleet.api.Outcome;
import io.cellfleet.api.Query;
import io.cellfleet.api.StoredValue;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** The entries of docs/known-issues.md about finite work that fills an outbox. */
class OutboxKnownIssuesTest {
  @Cell("trader")
  public static final class Trader {
    private static final int STEP_COUNT = 5;

    public record Batch(String receiverId, int count) {}

    public record Transfer(String senderId) {}

    public record Quote(String text) {}

    public record Progress(int stepNumber, List<String> quotes) {}

    public record Count(int count) {}

    private final CellContext context;
    private final StoredValue<Integer> finishedCount;

    public Trader(CellContext context) {
      this.context = context;
      finishedCount = context.openValue("finishedCount", Integer.class, 0);
    }

    @Command
    public void sendTransfers(Batch batch) {
      for (int index = 0; index < batch.count(); index++) {
        context.sendMessage(
            batch.receiverId(), Trader::receiveTransfer, new Transfer(context.getCellId()));
      }
    }

    @Handler
    public void receiveTransfer(Transfer transfer) {
      context.setHandler(
          context.callCell(transfer.senderId(), Trader::getFinishedCountForCall),
          Trader::finishTransfer,
          transfer);
    }

    @Handler
    public Count getFinishedCountForCall() {
      return getFinishedCount();
    }

    @Handler
    public void finishTransfer(Transfer transfer, Outcome<Count> outcome) {
      finishedCount.set(finishedCount.get() + 1);
    }

    @Command
    public void startWorkflows(Count workflows) {
      for (int index = 0; index < workflows.count(); index++) {
        requestQuotes(new Progress(0, List.of()), 1);
      }
    }

    @Handler
    public Quote createQuote() {
      return new Quote("x".repeat(7_000));
    }

    @Handler
    public void collectQuotes(Progress progress, List<Outcome<Quote>> outcomes) {
      List<String> quotes = new ArrayList<>(progress.quotes());
      for (Outcome<Quote> outcome : outcomes) {
        if (outcome instanceof Outcome.Success<Quote> success) {
          quotes.add(success.result().text());
        }
      }
      if (progress.stepNumber() < STEP_COUNT) {
        requestQuotes(new Progress(progress.stepNumber() + 1, quotes), 3);
      } else {
        finishedCount.set(finishedCount.get() + 1);
      }
    }

    private void requestQuotes(Progress progress, int supplierCount) {
      List<DurableFuture<Outcome<Quote>>> calls = new ArrayList<>();
      for (int index = 0; index < supplierCount; index++) {
        calls.add(context.callCell("supplier" + index, Trader::createQuote));
      }
      context.setHandler(context.gatherOutcomes(calls), Trader::collectQuotes, progress);
    }

    @Query
    public Count getFinishedCount() {
      return new Count(finishedCount.get());
    }
  }

  private final TestFleet fleet = new TestFleet(Trader.class);
  private final TestCell<Trader> cellA = fleet.getCell(Trader.class, "a");

  @Test
  @ExpectedToFail(
      value = "KI-52: Each call is queued behind messages that its full receiver refuses",
      withExceptions = AssertionError.class)
  void finishesTransfersOfCellsThatAnswerEachMessageWithCall() {
    int transferCount = 6_500;
    cellA.callMethod(Trader::sendTransfers, new Trader.Batch("b", transferCount));
    fleet
        .getCell(Trader.class, "b")
        .callMethod(Trader::sendTransfers, new Trader.Batch("a", transferCount));

    assertFinishedCount(transferCount);
  }

  @Test
  @ExpectedToFail(
      value = "KI-52: Each ready handler needs more of the outbox before any frees its share",
      withExceptions = AssertionError.class)
  void finishesAcceptedWorkflowsThatTogetherExceedOutbox() {
    int workflowCount = 1_500;
    cellA.callMethod(Trader::startWorkflows, new Trader.Count(workflowCount));

    assertFinishedCount(workflowCount);
  }

  private void assertFinishedCount(int expectedCount) {
    try {
      fleet.deliverMessages();
    } catch (IllegalStateException failure) {
      // It is thrown only once no message or handler can proceed.
      checkState(String.valueOf(failure.getMessage()).contains("pending messages"), failure);
    }
    assertThat(cellA.callMethod(Trader::getFinishedCount).count()).isEqualTo(expectedCount);
  }
}
