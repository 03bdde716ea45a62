package io.cellfleet.core;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assertions.assertTimeoutPreemptively;

import com.google.protobuf.ByteString;
import io.cellfleet.core.base.config.NodeConfig;
import io.cellfleet.core.base.config.Tuning;
import io.cellfleet.core.proto.ApplicationSchema;
import io.cellfleet.core.proto.CellChange;
import io.cellfleet.core.proto.CellRequest;
import io.cellfleet.core.proto.ForwardRequest;
import io.cellfleet.core.proto.HandoffChunk;
import io.cellfleet.core.proto.HandoffCompletion;
import io.cellfleet.core.proto.HandoffOffer;
import io.cellfleet.core.proto.HashInterval;
import io.cellfleet.core.proto.Lease;
import io.cellfleet.core.proto.LeaseState;
import io.cellfleet.core.proto.NodeStatus;
import io.cellfleet.core.proto.OwnershipRecord;
import io.cellfleet.core.proto.PeerRequest;
import io.cellfleet.core.proto.Route;
import io.cellfleet.core.storage.state.CellId;
import io.cellfleet.core.storage.state.CellState;
import io.cellfleet.core.testing.ManualEventLoop;
import io.cellfleet.core.testing.TestBytes;
import io.cellfleet.core.testing.TestEnvironment;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Random;
import java.util.stream.Stream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.ShrinkingMode;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * A running node answers any peer request in bounded time and memory. Peers are authenticated and
 * trusted, so a malformed request may end the incarnation, but the node must then rejoin.
 */
public class PeerRequestFuzzTest {
  private static final NodeConfig CONFIG =
      new NodeConfig(
          "node",
          "localhost",
          1,
          /* cellUrl= */ "",
          "v1",
          ApplicationSchema.getDefaultInstance(),
          "",
          64 << 20,
          Duration.ofMillis(4),
          Tuning.DEFAULT,
          /* postponesFinalization= */ false);
  private static final long SEED = 1;
  private static final String INCARNATION =
      startNode(new TestEnvironment(SEED)).getReport().incarnation();

  /** Jazzer's entry point. A reservation exists, so that a handoff message can match it. */
  public static void fuzzerTestOneInput(byte[] request) {
    sendRequests(List.of(buildValidRequests().getFirst(), ByteString.copyFrom(request)));
  }

  /** Writes Jazzer's initial corpus into the directory {@code arguments[0]}. */
  public static void main(String[] arguments) throws IOException {
    List<ByteString> requests = buildValidRequests();
    for (int index = 0; index < requests.size(); index++) {
      Files.write(Path.of(arguments[0], "valid-" + index), requests.get(index).toByteArray());
    }
  }

  @Test
  void answersEveryValidRequestWithBody() {
    assertThat(sendRequests(buildValidRequests())).noneMatch(ByteString::isEmpty);
  }

  @ParameterizedTest
  @ValueSource(longs = {0, -1, Long.MIN_VALUE, Long.MAX_VALUE})
  @Timeout(value = 20, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
  void answersStatusWithExtremeShardId(long shard) {
    sendRequests(
        List.of(
            PeerRequest.newBuilder()
                .setSender(INCARNATION)
                .setStatus(
                    NodeStatus.newBuilder()
                        .addShards(Route.newBuilder().setShard(shard).setGeneration(9)))
                .build()
                .toByteString()));
  }

  @Property(seed = "1", tries = 2_000, shrinking = ShrinkingMode.OFF)
  void answersMutatedRequest(@ForAll Random random) {
    List<ByteString> requests = new ArrayList<>(buildValidRequests());
    int index = random.nextInt(requests.size());
    requests.set(index, TestBytes.mutateBytes(random, requests.get(index)));
    assertTimeoutPreemptively(
        Duration.ofSeconds(20),
        () -> sendRequests(requests),
        () -> "request=" + HexFormat.of().formatHex(requests.get(index).toByteArray()));
  }

  /**
   * Returns a new node's responses, and fails unless all arrive and the node is ready afterwards.
   */
  private static List<ByteString> sendRequests(List<ByteString> requests) {
    var environment = new TestEnvironment(SEED);
    ManualEventLoop loop = environment.loop;
    Node node = startNode(environment);

    // Concatenated messages merge, so this addresses each request to the node.
    ByteString header =
        PeerRequest.newBuilder().setReceiver(node.getReport().incarnation()).build().toByteString();
    List<ByteString> responses =
        requests.stream()
            .map(request -> loop.awaitResult(node.handlePeerRequest(header.concat(request))))
            .toList();
    loop.runFor(Duration.ofSeconds(1));
    loop.awaitResult(environment.scope.waitUntil(node::isReady));
    assertThat(environment.invariantViolations).noneMatch(Error.class::isInstance);
    return responses;
  }

  private static Node startNode(TestEnvironment environment) {
    var node = new FleetNode(CONFIG, environment.services);
    environment.loop.awaitResult(node.start());
    environment.loop.awaitResult(
        environment.scope.waitUntil(() -> !node.getReport().ownedShards().isEmpty()));
    return node;
  }

  private static List<ByteString> buildValidRequests() {
    CellRequest command =
        CellRequest.newBuilder()
            .setType("cart")
            .setId("a")
            .setMethod("put")
            .setCommand(true)
            .setIdempotencyKey("key")
            .build();
    CellChange change =
        CellState.EMPTY.createChange(
            new CellId(7, "cart", "a"), command, TestEnvironment.storeArgument(command), 0);
    OwnershipRecord.Builder record =
        OwnershipRecord.newBuilder()
            .setShard(1)
            .setOwner(INCARNATION)
            .setGeneration(2)
            .addInlineChanges(change);
    return Stream.of(
            PeerRequest.newBuilder()
                .setHandoffOffer(
                    HandoffOffer.newBuilder().setHandoffId(1).setShard(1).setResidentBytes(1_000)),
            PeerRequest.newBuilder()
                .setHandoffChunk(HandoffChunk.newBuilder().setHandoffId(1).addCells(change)),
            PeerRequest.newBuilder()
                .setHandoffCompletion(
                    HandoffCompletion.newBuilder()
                        .setHandoffId(1)
                        .setRecord(record)
                        .addUnloaded(HashInterval.newBuilder().setStart(8).setEnd(9))),
            PeerRequest.newBuilder()
                .setForward(
                    ForwardRequest.newBuilder()
                        .setRequest(command)
                        .setGeneration(2)
                        .setCellHash(7)),
            PeerRequest.newBuilder()
                .setStatus(
                    NodeStatus.newBuilder()
                        .setSequence(1)
                        .addShards(
                            Route.newBuilder().setShard(5).setGeneration(3).setOwner("peer"))),
            PeerRequest.newBuilder().setProbeIncarnation("peer"),
            PeerRequest.newBuilder()
                .setEndedLease(
                    Lease.newBuilder().setIncarnation("peer").setState(LeaseState.FENCED)))
        .map(request -> request.setSender(INCARNATION).build().toByteString())
        .toList();
  }
}
