package io.cellfleet.core.log;

import static io.cellfleet.core.testing.TestFleet.buildCommand;
import static io.cellfleet.core.testing.TestFleet.buildQuery;
import static org.assertj.core.api.Assertions.assertThat;

import io.cellfleet.core.base.async.Futures;
import io.cellfleet.core.proto.CellResponse;
import io.cellfleet.core.spi.StoreRequest;
import io.cellfleet.core.spi.StoreResult;
import io.cellfleet.core.testing.TestEnvironment;
import io.cellfleet.core.testing.TestFleet;
import io.cellfleet.core.testing.TestFleet.TestNode;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Cloudflare R2 throttles a second write to the same key within one second. */
class KeyRateLimitTest {
  private static final int CELL_COUNT = 200;

  private final TestFleet fleet = new TestFleet();
  private final TestEnvironment environment = fleet.environment;
  private final Map<String, Long> writeNanosByKey = new HashMap<>();
  private final List<Long> latenciesMillis = new ArrayList<>();

  @Test
  void servesWritesThroughDrainAndCrash() {
    environment.store.handler = this::applyUnlessKeyIsHot;
    List<TestNode> nodes =
        IntStream.range(0, 4).mapToObj(index -> fleet.startNode("node" + index)).toList();
    fleet.runSeconds(60);
    TestNode entry = nodes.getFirst();

    // The first writes show the limit to the log's writer.
    sendWrites(entry, 1_000);
    latenciesMillis.clear();
    sendWrites(entry, 4_000);
    var stopped = nodes.get(1).node.stop();
    sendWrites(entry, 2_000);
    assertThat(stopped).isCompleted();
    assertThat(Collections.max(latenciesMillis)).as("simulated milliseconds").isLessThan(500);
    nodes.get(2).kill();
    sendWrites(entry, 2_000);

    assertThat(entry.sendRequest(buildQuery("cell0")).getReply().getVersion())
        .isEqualTo(9_000 / CELL_COUNT);
    assertThat(environment.invariantViolations).isEmpty();
  }

  private StoreResult applyUnlessKeyIsHot(StoreRequest request) {
    String key =
        switch (request) {
          case StoreRequest.Create create -> create.key();
          case StoreRequest.Replace replace -> replace.key();
          default -> null;
        };
    if (key == null) {
      return environment.store.applyRequest(request);
    }
    Long writeNanos = writeNanosByKey.get(key);
    if (writeNanos != null && !environment.scope.hasElapsed(writeNanos, Duration.ofSeconds(1))) {
      return new StoreResult.Throttled();
    }
    writeNanosByKey.put(key, environment.scope.readNanos());
    return environment.store.applyRequest(request);
  }

  private void sendWrites(TestNode entry, int count) {
    List<CompletableFuture<CellResponse>> responses = new ArrayList<>();
    for (int index = 0; index < count; index++) {
      long startNanos = environment.scope.readNanos();
      responses.add(
          entry
              .node
              .handleClientRequest(buildCommand("cell" + index % CELL_COUNT).build())
              .whenComplete((_, _) ->
                  latenciesMillis.add((environment.scope.readNanos() - startNanos) / 1_000_000)));
      environment.loop.runFor(Duration.ofMillis(3));
    }
    assertThat(environment.loop.awaitResult(Futures.mapAll(responses, response -> response)))
        .allMatch(CellResponse::hasReply);
  }
}
