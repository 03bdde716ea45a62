package io.cellfleet.core.cell.routing;

import static io.cellfleet.core.testing.TestFleet.buildCommand;
import static io.cellfleet.core.testing.TestFleet.buildQuery;
import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.cellfleet.core.proto.CellReply;
import io.cellfleet.core.proto.CellRequest;
import io.cellfleet.core.proto.PeerRequest;
import io.cellfleet.core.spi.PeerResult;
import io.cellfleet.core.testing.TestFleet;
import io.cellfleet.core.testing.TestFleet.TestNode;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Repeats of commands between two nodes, in virtual time. */
class ForwardedRepeatTest {
  private final TestFleet fleet = new TestFleet();
  private final TestNode owner = fleet.startNode("owner");
  private final TestNode entry = fleet.startNode("entry");
  private String id;

  @BeforeEach
  void awaitBalance() {
    fleet.runSeconds(30);
    id = fleet.findCellOwnedBy("owner", entry);
  }

  @AfterEach
  void checkInvariants() {
    assertThat(fleet.environment.invariantViolations).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(strings = {"", "key"})
  void onlyAttemptOfClientIsNoReplayIfOwnerCrashesBeforeItsAnswer(String key) {
    long generation = entry.sendRequest(buildQuery(id)).getReply().getGeneration();
    entry.transport =
        (target, request) ->
            fleet
                .deliverCall(target, request)
                .thenApply(result -> {
                  if (!request.hasForward()) {
                    return result;
                  }
                  owner.kill();
                  return new PeerResult.Indeterminate("connection closed");
                });

    CellReply reply = entry.sendRequest(buildCommand(id).setIdempotencyKey(key)).getReply();

    assertThat(reply)
        .isEqualTo(
            CellReply.newBuilder()
                .setVersion(1)
                .setGeneration(generation)
                .setOwnerNodeId("owner")
                .setRecorded(true)
                .build());
  }

  @Test
  void reusedKeyHasUnknownOutcomeWhileEarlierForwardCanStillArrive() {
    entry.sendRequest(buildCommand(id).setIdempotencyKey("key"));
    var forwardCount = new AtomicInteger();
    entry.transport =
        (target, request) ->
            request.hasForward() && forwardCount.getAndIncrement() == 0
                ? completedFuture(new PeerResult.Indeterminate("connection closed"))
                : fleet.deliverCall(target, request);
    CellRequest.Builder otherCommand = buildCommand(id).setMethod("other").setIdempotencyKey("key");

    assertThat(entry.sendRequest(otherCommand).getError().getCode()).isEqualTo("outcome_unknown");
    assertThat(entry.sendRequest(otherCommand).getError().getCode())
        .isEqualTo("idempotency_key_reused");
  }

  @Test
  void replaysCommandOfOwnerWhoseStoreDateLags() {
    owner.stop();
    entry.stop();
    TestNode lagging = fleet.createNode("lagging", 1L << 30);
    lagging.dateOffsetSeconds = -240;
    // Otherwise the node would detect the error, and give its shards away.
    lagging.wallOffsetSeconds = -240;
    lagging.start();
    TestNode peer = fleet.startNode("peer");
    fleet.runSeconds(200);
    CellRequest.Builder command =
        buildCommand(fleet.findCellOwnedBy("lagging", lagging)).setIdempotencyKey("key");
    assertThat(lagging.sendRequest(command).getReply().getVersion()).isEqualTo(1);

    lagging.stop();

    assertThat(peer.sendRequest(command).getReply().getVersion()).isEqualTo(1);
  }

  @Test
  void adoptsDateOfHandoffNoticeThatArrivesAfterShardWasReadFromBucket() {
    List<PeerRequest> notices = new ArrayList<>();
    owner.transport =
        (target, request) -> {
          if (request.getHandoffCompletion().hasRecord()) {
            notices.add(request);
            return completedFuture(new PeerResult.Answered(ByteString.EMPTY));
          }
          return fleet.deliverCall(target, request);
        };
    fleet.environment.loop.awaitResult(owner.node.drain());
    fleet.runSeconds(10);
    assertThat(entry.sendRequest(buildQuery(id)).getReply().getOwnerNodeId()).isEqualTo("entry");
    long sourceDateSeconds = entry.node.getDateSeconds() + 240;
    PeerRequest.Builder notice = notices.getLast().toBuilder();
    notice.getHandoffCompletionBuilder().setDateSeconds(sourceDateSeconds);

    fleet.environment.loop.awaitResult(
        entry.node.handlePeerRequest(notice.build().toByteString(), 0));

    assertThat(entry.node.getDateSeconds()).isEqualTo(sourceDateSeconds);
  }
}
