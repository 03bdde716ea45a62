package io.cellfleet.core;

import static com.google.common.base.Preconditions.checkState;
import static io.cellfleet.core.testing.TestFleet.buildCommand;
import static org.assertj.core.api.Assertions.assertThat;

import io.cellfleet.core.cell.execution.CellErrors;
import io.cellfleet.core.proto.CellRequest;
import io.cellfleet.core.proto.CellResponse;
import io.cellfleet.core.spi.ExecutionResult;
import io.cellfleet.core.spi.StateSnapshot;
import io.cellfleet.core.testing.TestEnvironment;
import io.cellfleet.core.testing.TestFleet;
import io.cellfleet.core.testing.TestFleet.TestNode;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/**
 * The open bugs of clocks and takeovers, which docs/known-issues.md lists. As in {@link
 * KnownIssuesTest}, a failed precondition is an {@link IllegalStateException}.
 */
class KnownFleetIssuesTest {
  private final TestFleet fleet = new TestFleet();
  private final TestEnvironment environment = fleet.environment;

  @Test
  void answersWithinTenSecondsWithSlowClock() {
    assertAnswerWithinTenSeconds(startThreeNodes(0.6));
  }

  /** The node cannot yet tell its slow clock from a jump of the store's date. */
  @Test
  @ExpectedToFail(
      value = "KI-9: The estimate of the clock rate needs a minute",
      withExceptions = AssertionError.class)
  void answersWithinTenSecondsInFirstMinuteOfSlowClock() {
    assertAnswerWithinTenSeconds(startThreeNodes(0.6, /* runSeconds= */ 30));
  }

  @Test
  void takesOverFromSilentOwnerWithinOneSecond() {
    assertTakeoverWithinOneSecond(Duration.ZERO);
  }

  @Test
  @ExpectedToFail(
      value = "KI-20: An overloaded node abstains from a failure vote",
      withExceptions = AssertionError.class)
  void takesOverFromSilentOwnerWithinOneSecondWhilePeersAreOverloaded() {
    assertTakeoverWithinOneSecond(Duration.ofMillis(50));
  }

  /** The peers of the owner report that their requests wait {@code eventLoopDelay}. */
  private void assertTakeoverWithinOneSecond(Duration eventLoopDelay) {
    List<TestNode> nodes = startThreeNodes(1);
    TestNode entry = nodes.getFirst();
    TestNode owner = nodes.get(1);
    String id = fleet.findCellOwnedBy("owner", entry);
    String ownerIncarnation = owner.getIncarnation();
    List<TestNode> peers = List.of(entry, nodes.getLast());
    peers.forEach(peer -> repeatEventLoopDelay(peer, eventLoopDelay));
    fleet.runSeconds(1);
    for (TestNode peer : peers) {
      peer.transport =
          (address, request) ->
              address.incarnation().equals(ownerIncarnation)
                  ? new CompletableFuture<>()
                  : fleet.deliverCall(address, request);
    }
    owner.kill();
    long startNanos = environment.loop.readNanos();

    checkState(entry.sendRequest(buildCommand(id)).hasReply());

    assertThat(Duration.ofNanos(environment.loop.readNanos() - startNanos))
        .isLessThanOrEqualTo(Duration.ofSeconds(1));
  }

  private void repeatEventLoopDelay(TestNode node, Duration delay) {
    node.node.recordQueueingDelay(delay.toNanos());
    environment.scope.schedule(Duration.ofMillis(20), () -> repeatEventLoopDelay(node, delay));
  }

  private void assertAnswerWithinTenSeconds(List<TestNode> nodes) {
    TestNode entry = nodes.getFirst();
    String id = fleet.findCellOwnedBy("owner", entry);
    dropForwardedRequests(entry);
    long startNanos = environment.loop.readNanos();

    entry.sendRequest(buildCommand(id));

    assertThat(Duration.ofNanos(environment.loop.readNanos() - startNanos))
        .isLessThanOrEqualTo(Duration.ofSeconds(10));
  }

  @Test
  @ExpectedToFail(
      value = "KI-8: The expiry horizon stays ahead of the Date",
      withExceptions = AssertionError.class)
  void servesCommandSoonAfterStoreDateHasMovedBack() {
    TestNode entry = startThreeNodes(1).getFirst();
    String id = fleet.findCellOwnedBy("owner", entry);
    environment.store.dateOffsetSeconds += 3_600;
    fleet.runSeconds(300);
    checkState(entry.sendRequest(buildCommand(id)).hasReply());
    environment.store.dateOffsetSeconds -= 3_600;
    fleet.runSeconds(30);

    CellResponse response = entry.sendRequest(buildCommand(id));

    assertReplyInsteadOf(response.getError().getCode().equals("request_expired"), response);
  }

  @Test
  @ExpectedToFail(
      value = "KI-8: A node accepts a jump of the Date only after about 90 s",
      withExceptions = AssertionError.class)
  void givesCellTheTimeSoonAfterJumpOfStoreDate() {
    fleet.cellMethod = KnownFleetIssuesTest::readTime;
    TestNode node = fleet.startNode("node");
    fleet.runSeconds(120);
    checkState(node.sendRequest(buildCommand("id")).hasReply());
    environment.store.dateOffsetSeconds += 3_600;
    fleet.runSeconds(30);

    CellResponse response = node.sendRequest(buildCommand("id"));

    assertReplyInsteadOf(
        response.getError().getCode().equals(CellErrors.TIME_UNAVAILABLE_CODE), response);
  }

  /** The error of the previous test ends also if the jump reaches only one node. */
  @Test
  void givesCellsTheTimeWhileStoreDatesOfNodesStayApart() {
    List<TestNode> nodes = startThreeNodes(1);
    TestNode entry = nodes.getFirst();
    List<String> ids =
        List.of(fleet.findCellOwnedBy("entry", entry), fleet.findCellOwnedBy("owner", entry));
    fleet.cellMethod = KnownFleetIssuesTest::readTime;
    entry.dateOffsetSeconds = 10;
    fleet.runSeconds(100);

    for (int round = 0; round < 10; round++) {
      for (TestNode node : nodes) {
        assertThat(ids).allMatch(id -> node.sendRequest(buildCommand(id)).hasReply());
      }
      fleet.runSeconds(10);
    }
  }

  /** Returns the nodes {@code entry}, {@code owner} and {@code other}, each with shards. */
  private List<TestNode> startThreeNodes(double entryClockRate) {
    return startThreeNodes(entryClockRate, /* runSeconds= */ 120);
  }

  private List<TestNode> startThreeNodes(double entryClockRate, int runSeconds) {
    TestNode entry = fleet.createNode("entry", 1L << 30);
    entry.clockRate = entryClockRate;
    List<TestNode> nodes =
        List.of(entry.start(), fleet.startNode("owner"), fleet.startNode("other"));
    fleet.runSeconds(runSeconds);
    return nodes;
  }

  private void dropForwardedRequests(TestNode caller) {
    caller.transport =
        (address, request) ->
            request.hasForward() ? new CompletableFuture<>() : fleet.deliverCall(address, request);
  }

  private static ExecutionResult readTime(CellRequest request, StateSnapshot state) {
    return request.getDateUnconfirmed()
        ? TestEnvironment.TIME_UNAVAILABLE
        : TestEnvironment.storeArgument(request);
  }

  /** Any error but the known one is a failed precondition. */
  private static void assertReplyInsteadOf(boolean isKnownError, CellResponse response) {
    checkState(isKnownError || response.hasReply(), response);
    assertThat(response.hasReply()).as("%s", response).isTrue();
  }
}
