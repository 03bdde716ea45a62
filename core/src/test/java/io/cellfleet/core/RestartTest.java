package io.cellfleet.core;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.cellfleet.core.proto.CellRequest;
import io.cellfleet.core.proto.CellResponse;
import io.cellfleet.core.spi.ExecutionResult;
import io.cellfleet.core.testing.TestEnvironment;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Stops, starts and suspends a fleet of one node, in virtual time. */
class RestartTest {
  private TestEnvironment environment = new TestEnvironment(1);

  @AfterEach
  void checkInvariants() {
    assertThat(environment.invariantViolations).isEmpty();
  }

  @Test
  void lastNodeRefusesAtOnceAfterItsDrain() {
    FleetNode node = startNode(Duration.ofSeconds(5));
    awaitResult(node.drain(), Duration.ofSeconds(5));

    CellResponse response = awaitResult(sendCommand(node, "cell", 1), Duration.ofMillis(1));

    assertThat(response.getError().getCode()).isEqualTo("owner_unavailable");
  }

  /** The store's latencies are random, so the tighter bound applies to the median of the seeds. */
  @Test
  void coldStartLoadsTheRangesAroundLargeCellTogether() {
    List<Duration> durations =
        LongStream.rangeClosed(1, 9).mapToObj(this::measureRestartWithLargeCell).sorted().toList();

    assertThat(durations.get(durations.size() / 2)).isLessThan(Duration.ofMillis(1_500));
    assertThat(durations.getLast()).isLessThan(Duration.ofSeconds(2));
  }

  private Duration measureRestartWithLargeCell(long seed) {
    environment = new TestEnvironment(seed);
    int largeCellBytes = 7 << 20;
    FleetNode node = startNode(Duration.ofSeconds(5));
    CellResponse response =
        awaitResult(sendCommand(node, "large", largeCellBytes), Duration.ofSeconds(40));
    assertThat(response.hasReply()).isTrue();
    awaitResult(node.stop(), Duration.ofSeconds(5));

    long startNanos = environment.loop.readNanos();
    var restarted = new FleetNode(TestEnvironment.createConfig(), environment.services);
    environment.loop.awaitResult(restarted.start());

    assertThat(restarted.getReport().residentBytes()).isGreaterThan(largeCellBytes);
    checkInvariants();
    return Duration.ofNanos(environment.loop.readNanos() - startNanos);
  }

  @Test
  void commandAfterSuspensionWaitsForCurrentStoreDate() {
    FleetNode node = startNode(Duration.ofSeconds(5));
    environment.loop.wallOffsetMillis += 3_600_000;

    CellResponse response = awaitResult(sendCommand(node, "cell", 1), Duration.ofSeconds(3));

    assertThat(response.getError().getCode()).isEqualTo("request_expired");
    assertThat(awaitResult(sendCommand(node, "cell", 1), Duration.ofSeconds(1)).hasReply())
        .isTrue();
  }

  @Test
  void commandThatWaitsForLeaseSeesCurrentDate() {
    FleetNode node = startNode(Duration.ofSeconds(5));
    environment.loop.wallOffsetMillis += 10_000;
    long arrivalDateSeconds = environment.store.getDateSeconds();

    CellResponse response = awaitResult(sendCommand(node, "cell", 1), Duration.ofSeconds(3));

    assertThat(response.hasReply()).isTrue();
    assertThat(environment.lastExecutedRequest.getDateSeconds())
        .isBetween(arrivalDateSeconds, arrivalDateSeconds + 3);
  }

  @Test
  void dateIsUnconfirmedAfterSuspensionOfBothClocksUntilWallClockIsCorrected() {
    environment.cellMethod = RestartTest::readTime;
    FleetNode node = startNode(Duration.ofSeconds(5));
    for (int second = 0; second < 5; second++) {
      awaitResult(sendCommand(node, "cell", 1), Duration.ofSeconds(1));
    }
    assertThat(environment.lastExecutedRequest.getDateUnconfirmed()).isFalse();
    environment.store.dateOffsetSeconds = 3_600;
    environment.loop.runFor(Duration.ofSeconds(2));

    // A store whose clock has jumped ahead gives a single node the same input.
    for (int second = 0; second < 120; second++) {
      awaitResult(sendCommand(node, "cell", 1), Duration.ofSeconds(1));
      assertThat(environment.lastExecutedRequest.getDateUnconfirmed()).isTrue();
    }

    // The store's Date follows the loop's wall clock, so this changes only the node's.
    environment.loop.wallOffsetMillis += 3_600_000;
    environment.store.dateOffsetSeconds = 0;
    environment.loop.runFor(Duration.ofSeconds(3));
    long trueDateSeconds = environment.store.getDateSeconds();
    awaitResult(sendCommand(node, "cell", 1), Duration.ofSeconds(1));

    assertThat(environment.lastExecutedRequest.getDateUnconfirmed()).isFalse();
    assertThat(environment.lastExecutedRequest.getDateSeconds())
        .isBetween(trueDateSeconds, trueDateSeconds + 3);
  }

  @ParameterizedTest
  @ValueSource(longs = {86_400, -86_400})
  void wallClockConfirmsCorrectedStoreDate(long errorSeconds) {
    environment.cellMethod = RestartTest::readTime;
    FleetNode node = startNode(Duration.ofSeconds(5));
    environment.store.dateOffsetSeconds += errorSeconds;
    for (int second = 0; second < 20; second++) {
      awaitResult(sendCommand(node, "cell", 1), Duration.ofSeconds(1));
    }
    environment.store.dateOffsetSeconds -= errorSeconds;
    environment.loop.runFor(Duration.ofSeconds(2));
    long trueDateSeconds = environment.store.getDateSeconds();

    awaitResult(sendCommand(node, "cell", 1), Duration.ofSeconds(1));

    assertThat(environment.lastExecutedRequest.getDateUnconfirmed()).isFalse();
    assertThat(environment.lastExecutedRequest.getDateSeconds())
        .isBetween(trueDateSeconds, trueDateSeconds + 3);
  }

  private static ExecutionResult readTime(CellRequest request) {
    return request.getDateUnconfirmed()
        ? TestEnvironment.TIME_UNAVAILABLE
        : TestEnvironment.storeArgument(request);
  }

  private FleetNode startNode(Duration timeout) {
    var node = new FleetNode(TestEnvironment.createConfig(), environment.services);
    awaitResult(node.start(), timeout);
    return node;
  }

  private CompletableFuture<CellResponse> sendCommand(
      FleetNode node, String id, int argumentBytes) {
    byte[] argument = new byte[argumentBytes];
    environment.random.nextBytes(argument);
    return node.handleClientRequest(
        CellRequest.newBuilder()
            .setType("type")
            .setId(id)
            .setMethod("store")
            .setCommand(true)
            .setArgument(ByteString.copyFrom(argument))
            .build());
  }

  private <T> T awaitResult(CompletableFuture<T> future, Duration timeout) {
    environment.loop.runFor(timeout);
    assertThat(future).isCompleted();
    return future.resultNow();
  }
}
