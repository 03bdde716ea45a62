package io.cellfleet.bench.check;

import io.cellfleet.bench.history.EventLog;
import io.cellfleet.bench.history.EventType;
import io.cellfleet.bench.history.HistoryReader;
import io.cellfleet.bench.history.Operation;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Consumer;

/**
 * Applies every {@link Rule} to a history. Cells are independent, so they are checked in parallel.
 */
public final class HistoryChecker {
  private HistoryChecker() {}

  /**
   * Checks the history in {@code directory}.
   *
   * @param cellVisitor also receives each cell's operations, concurrently, which saves a second
   *     pass
   * @throws IllegalArgumentException if the history is malformed
   */
  public static CheckResult checkHistory(Path directory, Consumer<List<Operation>> cellVisitor)
      throws IOException, InterruptedException {
    var reader = new HistoryReader(directory);
    EventLog events = reader.readEvents();
    var findings = new Findings();
    new LifecycleChecker(events, findings).checkEvents();
    var attemptChecker = new AttemptChecker(events, findings);
    boolean expectsReadBack = !events.findAll(EventType.READ_BACK_COMPLETED).isEmpty();
    boolean hasGenerations = events.findAll(EventType.WORKERD_SELECTED).isEmpty();
    var operationCount = new LongAdder();
    var cellCount = new LongAdder();
    reader.forEachCell(operations -> {
      operationCount.add(operations.size());
      cellCount.increment();
      List<Operation> requests = operations.stream().filter(Operation::isRequest).toList();
      requests.forEach(attemptChecker::checkAttempts);
      new SubscriptionChecker(attemptChecker::wasNodeRunning, findings)
          .checkSubscriptions(operations);
      CellHistory history = CellHistory.classifyOperations(operations);
      new OrderChecker(history, findings).checkOrder();
      new ReplayChecker(history, findings).checkReplays();
      if (hasGenerations && !requests.isEmpty()) {
        new GenerationChecker(
                requests.size() == operations.size()
                    ? history
                    : CellHistory.classifyOperations(requests),
                findings)
            .checkGenerations();
      }
      new ModelChecker(history, findings).checkResponses(expectsReadBack);
      cellVisitor.accept(operations);
    });
    attemptChecker.checkService();
    return findings.toResult(operationCount.sum(), cellCount.sum());
  }
}
