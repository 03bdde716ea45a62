package io.cellfleet.core;

import static com.google.common.base.Preconditions.checkState;
import static io.cellfleet.core.testing.TestFleet.buildCommand;
import static io.cellfleet.core.testing.TestFleet.buildQuery;
import static org.assertj.core.api.Assertions.assertThat;

import io.cellfleet.core.proto.CellError;
import io.cellfleet.core.proto.CellResponse;
import io.cellfleet.core.proto.ErrorKind;
import io.cellfleet.core.spi.StoreRequest;
import io.cellfleet.core.spi.StoreResult;
import io.cellfleet.core.testing.TestEnvironment;
import io.cellfleet.core.testing.TestFleet;
import io.cellfleet.core.testing.TestFleet.TestNode;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;

/** The store fails the reads of intact layers, and serves all other requests. */
class UnreadableLayerTest {
  private final TestFleet fleet = new TestFleet();
  private final TestEnvironment environment = fleet.environment;

  @Test
  void answersRetryableErrorWhileLoadFails() {
    TestNode writer = fleet.startNode("writer");
    assertThat(writer.sendRequest(buildCommand("id")).hasReply()).isTrue();
    fleet.runSeconds(120);
    writer.stop();

    assertRetryableErrorsUntilOutageEnds();
  }

  @Test
  void answersRetryableErrorWhileRecoveryFails() {
    TestNode writer = fleet.startNode("writer");
    fleet.runSeconds(30);
    // Without checkpoints, the write moves from the log to a roll-up, which the recovery must read.
    writer.delayStoreRequests(
        Duration.ofDays(1),
        request ->
            request instanceof StoreRequest.Replace replace && replace.key().startsWith("shards/"));
    for (int index = 0; index < 120; index++) {
      assertThat(writer.sendRequest(buildCommand("id")).hasReply()).isTrue();
      fleet.runSeconds(1);
    }
    writer.kill();

    assertRetryableErrorsUntilOutageEnds();
  }

  @Test
  void loadsLargeCellWhileLayerOfAnotherIsUnreadable() {
    fleet.cellMethod =
        (request, state) -> {
          var _ = state.get(request.getMethodBytes());
          return TestFleet.writeZeros(request, state);
        };
    TestNode writer = fleet.startNode("writer");
    fleet.runSeconds(15);
    List<String> ids = List.of("a", "b", "c");
    for (String id : ids) {
      checkState(writer.sendRequest(TestFleet.buildWrite(id, 12 << 20)).hasReply());
      fleet.runSeconds(5);
    }
    writer.stop();
    TestNode reader = fleet.createNode("reader", 12 << 20).start();
    fleet.runSeconds(15);
    checkState(
        environment.store.objects.subMap("layers/", "layers0").size() == ids.size(),
        "one layer per cell");
    Set<String> unreadableKeys = new HashSet<>();
    environment.store.handler =
        request -> {
          if (request instanceof StoreRequest.GetRange range && range.key().startsWith("layers/")) {
            if (unreadableKeys.isEmpty() && range.length() > 1 << 20) {
              unreadableKeys.add(range.key());
            }
            if (unreadableKeys.contains(range.key())) {
              return new StoreResult.Indeterminate("status=500");
            }
          }
          return environment.store.applyRequest(request);
        };
    var dependent = reader.node.handleClientRequest(buildQuery("a").build());
    fleet.runSeconds(2);
    checkState(!dependent.isDone() && !unreadableKeys.isEmpty());

    CellResponse response = reader.sendRequest(buildQuery("b"));

    assertThat(response.hasReply()).isTrue();
    assertThat(environment.loop.awaitResult(dependent).getError().getKind())
        .isEqualTo(ErrorKind.UNAVAILABLE);
    environment.store.handler = environment.store::applyRequest;
    fleet.runSeconds(10);
    assertThat(reader.sendRequest(buildQuery("a")).hasReply()).isTrue();
  }

  private void assertRetryableErrorsUntilOutageEnds() {
    environment.store.handler =
        request ->
            request instanceof StoreRequest.GetRange range
                    && range.key().matches("(layers|records)/.*")
                ? new StoreResult.Indeterminate("status=500")
                : environment.store.applyRequest(request);
    List<TestNode> readers = List.of(fleet.startNode("first"), fleet.startNode("second"));
    List<CellError> errors = new ArrayList<>();
    for (int round = 0; round < 20; round++) {
      readers.forEach(reader -> errors.add(reader.sendRequest(buildQuery("id")).getError()));
      fleet.runSeconds(3);
    }

    assertThat(errors).extracting(CellError::getKind).containsOnly(ErrorKind.UNAVAILABLE);
    assertThat(errors)
        .anyMatch(error ->
            error.getCode().equals("object_unreadable") && error.getDetail().contains("key="));
    environment.store.handler = environment.store::applyRequest;
    fleet.runSeconds(30);
    assertThat(readers).allMatch(reader -> reader.sendRequest(buildQuery("id")).hasReply());
  }
}
