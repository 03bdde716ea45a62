package io.cellfleet.core;

import static com.google.common.base.Preconditions.checkState;
import static io.cellfleet.core.testing.TestFleet.buildCommand;
import static io.cellfleet.core.testing.TestFleet.buildWrite;
import static org.assertj.core.api.Assertions.assertThat;

import io.cellfleet.core.proto.CellResponse;
import io.cellfleet.core.spi.StoreRequest;
import io.cellfleet.core.spi.StoreResult;
import io.cellfleet.core.storage.history.HistoryKeys;
import io.cellfleet.core.storage.history.HistorySettings;
import io.cellfleet.core.storage.settings.SettingsStore;
import io.cellfleet.core.testing.TestEnvironment;
import io.cellfleet.core.testing.TestFleet;
import io.cellfleet.core.testing.TestFleet.TestNode;
import java.time.Duration;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/**
 * The entries of docs/known-issues.md about a store that throttles the writes of one prefix. A
 * failed precondition is an {@link IllegalStateException}.
 */
class ThrottleKnownIssuesTest {
  private static final String MARK_PREFIX = "marks/";

  private final TestFleet fleet = new TestFleet();
  private final TestEnvironment environment = fleet.environment;

  @Test
  @ExpectedToFail(
      value = "KI-57: Unarchived records count against the limit of log bytes",
      withExceptions = AssertionError.class)
  void acknowledgesCommandsWhileWritesOfHistoryAreThrottled() {
    fleet.cellMethod = TestFleet::writeZeros;
    environment.loop.awaitResult(
        new SettingsStore(environment.scope, environment.createBucket())
            .updateSettings(settings ->
                HistorySettings.setRetention(
                    settings,
                    Duration.ofHours(6),
                    environment.store.getDateSeconds(),
                    environment.random)));
    TestNode node = fleet.createNode("node", 64 << 20).start();
    fleet.runSeconds(15);
    checkState(writeBeyondLogLimit(node).hasReply(), "A command is refused without the throttle");

    throttleWrites(HistoryKeys.PREFIX);

    assertThat(writeBeyondLogLimit(node)).matches(CellResponse::hasReply);
  }

  @Test
  @ExpectedToFail(
      value = "KI-63: The count of throttled marks never decays",
      withExceptions = AssertionError.class)
  void returnsToEarlierRateOfMarksAfterTheirThrottle() {
    TestNode node = fleet.startNode("node");
    fleet.runSeconds(15);
    int earlierCount = countMarksUnderLoad(node);
    checkState(earlierCount > 0, "The log has written no mark");

    throttleWrites(MARK_PREFIX);
    sendCommands(node, 1_000, Duration.ofMillis(10));
    environment.store.handler = environment.store::applyRequest;
    sendCommands(node, 900, Duration.ofMillis(100));

    assertThat(countMarksUnderLoad(node)).isGreaterThan(earlierCount * 6 / 10);
  }

  /** Writes 20 MB in changes that the log holds inline, and returns the response to one more. */
  private CellResponse writeBeyondLogLimit(TestNode node) {
    for (int index = 0; index < 1_250; index++) {
      var _ = node.node.handleClientRequest(buildWrite("cell" + index % 20, 16_000).build());
      environment.loop.runFor(Duration.ofMillis(10));
    }
    fleet.runSeconds(30);
    return node.sendRequest(buildWrite("cell0", 16_000));
  }

  private int countMarksUnderLoad(TestNode node) {
    var markCount = new AtomicInteger();
    environment.store.handler =
        request -> {
          if (isWrite(request, MARK_PREFIX)) {
            markCount.incrementAndGet();
          }
          return environment.store.applyRequest(request);
        };
    sendCommands(node, 1_000, Duration.ofMillis(3));
    return markCount.get();
  }

  private void sendCommands(TestNode node, int commandCount, Duration interval) {
    for (int index = 0; index < commandCount; index++) {
      var _ = node.node.handleClientRequest(buildCommand("cell" + index % 200).build());
      environment.loop.runFor(interval);
    }
  }

  private void throttleWrites(String prefix) {
    environment.store.handler =
        request ->
            isWrite(request, prefix)
                ? new StoreResult.Throttled()
                : environment.store.applyRequest(request);
  }

  private static boolean isWrite(StoreRequest request, String prefix) {
    return switch (request) {
      case StoreRequest.Create create -> create.key().startsWith(prefix);
      case StoreRequest.Replace replace -> replace.key().startsWith(prefix);
      default -> false;
    };
  }
}
