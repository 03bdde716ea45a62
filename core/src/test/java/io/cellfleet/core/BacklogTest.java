package io.cellfleet.core;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.cellfleet.core.base.async.Futures;
import io.cellfleet.core.base.config.NodeConfig;
import io.cellfleet.core.proto.CellRequest;
import io.cellfleet.core.proto.CellResponse;
import io.cellfleet.core.proto.ErrorKind;
import io.cellfleet.core.spi.ExecutionResult;
import io.cellfleet.core.spi.StoreRequest;
import io.cellfleet.core.spi.StoreResult;
import io.cellfleet.core.storage.ownership.ShardId;
import io.cellfleet.core.storage.state.CellId;
import io.cellfleet.core.testing.TestEnvironment;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Sends one shard small commands that make large changes, in virtual time. */
class BacklogTest {
  private static final NodeConfig CONFIG = TestEnvironment.createConfig();
  private static final int VALUE_BYTES = 2 << 20;

  private TestEnvironment environment = new TestEnvironment(1);
  private FleetNode node;

  @BeforeEach
  void startNode() {
    environment.cellMethod = BacklogTest::writeZeros;
    node = new FleetNode(CONFIG, environment.services);
    environment.loop.awaitResult(node.start());
    environment.loop.runFor(Duration.ofSeconds(15));
  }

  @AfterEach
  void checkInvariants() {
    assertThat(environment.invariantViolations).isEmpty();
    assertThat(environment.store.objects.subMap("shards/", "shards0").values())
        .extracting(ByteString::size)
        .isNotEmpty()
        .allMatch(size -> size <= CONFIG.tuning().getMaxInlineBytes());
  }

  @Test
  void refusesBurstBeyondBudgetAndRecoversEveryAcknowledgedChange() {
    environment.store.handler =
        request ->
            request instanceof StoreRequest.Create create && create.key().startsWith("layers/")
                ? new StoreResult.Indeterminate("checkpoints are disabled")
                : environment.store.applyRequest(request);
    List<String> ids = listIdsOfOneShard(60);

    List<CellResponse> responses = writeCells(ids, VALUE_BYTES);

    long budgetBytes = CONFIG.getMaxUncheckpointedBytes();
    assertThat(responses.stream().filter(CellResponse::hasReply).count() * VALUE_BYTES)
        .isBetween(budgetBytes / 2, budgetBytes);
    assertThat(responses)
        .filteredOn(CellResponse::hasError)
        .extracting(response -> response.getError().getKind())
        .containsOnly(ErrorKind.OVERLOADED);
    assertThat(writeCells(List.of("small"), 1)).allMatch(CellResponse::hasReply);

    Map<String, ByteString> crashedBucket = environment.store.objects;
    environment = new TestEnvironment(2);
    environment.store.objects.putAll(crashedBucket);
    crashedBucket.clear();
    startNode();

    assertThat(readVersions(ids)).isEqualTo(getVersions(responses));
  }

  @Test
  void releasesShardWithLargeBacklogThroughLayer() {
    List<String> ids = listIdsOfOneShard(4);
    assertThat(writeCells(ids, VALUE_BYTES)).allMatch(CellResponse::hasReply);

    environment.loop.awaitResult(node.stop());

    checkInvariants();
    startNode();
    assertThat(readVersions(ids)).containsOnly(1L);
  }

  private static ExecutionResult writeZeros(CellRequest request) {
    int valueBytes = Integer.parseInt(request.getArgument().toStringUtf8());
    return new ExecutionResult.Returned(
        ByteString.EMPTY,
        request.getCommand()
            ? Map.of(
                request.getMethodBytes(), Optional.of(ByteString.copyFrom(new byte[valueBytes])))
            : Map.of());
  }

  private static List<String> listIdsOfOneShard(int cellCount) {
    return IntStream.iterate(0, index -> index + 1)
        .mapToObj(index -> "cell" + index)
        .filter(id -> new ShardId(0b1_0000).containsHash(CellId.computeHash("type", id)))
        .limit(cellCount)
        .toList();
  }

  private List<CellResponse> writeCells(List<String> ids, int valueBytes) {
    return sendRequests(ids, /* command= */ true, valueBytes);
  }

  private List<Long> readVersions(List<String> ids) {
    List<CellResponse> responses = sendRequests(ids, /* command= */ false, 0);
    assertThat(responses).allMatch(CellResponse::hasReply);
    return getVersions(responses);
  }

  /** A refusal has version 0, as does a cell that was never written. */
  private static List<Long> getVersions(List<CellResponse> responses) {
    return responses.stream().map(response -> response.getReply().getVersion()).toList();
  }

  private List<CellResponse> sendRequests(List<String> ids, boolean command, int valueBytes) {
    CellRequest.Builder request =
        CellRequest.newBuilder()
            .setType("type")
            .setMethod("writeZeros")
            .setCommand(command)
            .setArgument(ByteString.copyFromUtf8(Integer.toString(valueBytes)));
    return environment.loop.awaitResult(
        Futures.mapAll(ids, id -> node.handleClientRequest(request.setId(id).build())));
  }
}
