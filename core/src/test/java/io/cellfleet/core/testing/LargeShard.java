package io.cellfleet.core.testing;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Lists;
import com.google.protobuf.ByteString;
import io.cellfleet.core.base.async.Futures;
import io.cellfleet.core.proto.CellRequest;
import io.cellfleet.core.proto.CellResponse;
import io.cellfleet.core.proto.Layer;
import io.cellfleet.core.proto.OwnershipRecord;
import io.cellfleet.core.spi.ExecutionResult;
import io.cellfleet.core.spi.StateSnapshot;
import io.cellfleet.core.spi.StoreRequest;
import io.cellfleet.core.storage.bucket.Frames;
import io.cellfleet.core.storage.ownership.ShardId;
import io.cellfleet.core.storage.state.CellId;
import io.cellfleet.core.storage.state.Transaction;
import io.cellfleet.core.testing.TestFleet.TestNode;
import java.nio.charset.StandardCharsets;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.regex.Pattern;
import java.util.stream.IntStream;

/** A node with one shard that has several files of cells, and the store's traffic for layers. */
public final class LargeShard {
  public static final int CELL_BYTES = 24 << 10;
  public static final int CELL_COUNT = 640;

  /** One of the 16 shards of a single node. */
  public static final ShardId SHARD = new ShardId(0b10110);

  public final TestFleet fleet = new TestFleet();
  public final InMemoryStore store = fleet.environment.store;
  public final List<String> ids = listIds(CELL_COUNT);
  public TestNode owner;
  public long writtenLayerBytes;

  public LargeShard(boolean postponesFinalization) {
    fleet.environment.postponesFinalization = postponesFinalization;
    fleet.cellMethod = LargeShard::runMethod;
    store.handler =
        request -> {
          if (request instanceof StoreRequest.Create(String key, ByteString body)
              && key.startsWith("layers/")) {
            writtenLayerBytes += body.size();
          }
          return store.applyRequest(request);
        };
    owner = fleet.startNode("owner");
    fleet.runSeconds(15);
    Lists.partition(ids, 80).forEach(this::writeCells);
    fleet.runSeconds(100);
  }

  /** Returns the ids of cells in {@link #SHARD}. */
  public static List<String> listIds(int cellCount) {
    return IntStream.iterate(0, index -> index + 1)
        .mapToObj(index -> "cell" + index)
        .filter(id -> SHARD.containsHash(CellId.computeHash("type", id)))
        .limit(cellCount)
        .toList();
  }

  /** Stores the text of {@link #formatSecret} in each cell, at the same time. */
  public void writeCells(List<String> cellIds) {
    List<CellResponse> responses =
        fleet.environment.loop.awaitResult(
            Futures.mapAll(
                cellIds, id -> owner.node.handleClientRequest(TestFleet.buildCommand(id).build())));
    assertThat(responses).allMatch(CellResponse::hasReply);
    fleet.runSeconds(1);
  }

  public void deleteCell(String id) {
    assertThat(owner.sendRequest(TestFleet.buildCommand(id).setMethod("delete")).hasReply())
        .isTrue();
  }

  public static boolean containsSecret(InMemoryStore bucket, String id) {
    return bucket.objects.values().stream()
        .anyMatch(body -> body.toString(StandardCharsets.ISO_8859_1).contains(formatSecret(id)));
  }

  /** Returns the ids of the cells whose text is in the bucket. */
  public List<String> listStoredSecrets() {
    Pattern secret = Pattern.compile(formatSecret("(\\w+)"));
    return store.objects.values().stream()
        .flatMap(body -> secret.matcher(body.toString(StandardCharsets.ISO_8859_1)).results())
        .map(match -> match.group(1))
        .toList();
  }

  /** Returns the layers of all leaves. */
  public List<Layer> listLayers() {
    return store.objects.subMap("shards/", "shards0").entrySet().stream()
        .map(entry -> Frames.decode(entry.getKey(), entry.getValue(), OwnershipRecord.parser()))
        .flatMap(record -> record.getLayersList().stream())
        .toList();
  }

  /** Checks that, by {@code reader}, exactly {@code deletedIds} have lost their state. */
  public void checkCells(TestFleet readerFleet, TestNode reader, Collection<String> deletedIds) {
    readerFleet.cellMethod = LargeShard::runMethod;
    List<CellResponse> responses =
        readerFleet.environment.loop.awaitResult(
            Futures.mapAll(
                ids, id -> reader.node.handleClientRequest(TestFleet.buildQuery(id).build())));
    assertThat(responses)
        .extracting(response ->
            response.hasReply()
                ? response.getReply().getBody().toStringUtf8()
                : response.toString())
        .isEqualTo(Lists.transform(ids, id -> deletedIds.contains(id) ? "" : formatSecret(id)));
    assertThat(readerFleet.environment.invariantViolations).isEmpty();
  }

  /** Crashes the owner, and runs {@link #checkCells} on a new node. */
  public void restartAndCheckCells(Collection<String> deletedIds) {
    owner.kill();
    owner = fleet.startNode("successor");
    fleet.runSeconds(15);
    checkCells(fleet, owner, deletedIds);
  }

  private static String formatSecret(String id) {
    return "secret of " + id + ";";
  }

  private static ExecutionResult runMethod(CellRequest request, StateSnapshot state) {
    ByteString key = ByteString.copyFromUtf8("key");
    ByteString secret = ByteString.copyFromUtf8(formatSecret(request.getId()));
    if (!request.getCommand()) {
      var entries = state.scanFrom(key);
      return new ExecutionResult.Returned(
          entries.hasNext()
              ? entries.next().getValue().substring(0, secret.size())
              : ByteString.EMPTY,
          Map.of());
    }
    if (request.getMethod().equals("delete")) {
      var transaction = new Transaction(state);
      transaction.allowWrites();
      transaction.deleteCell();
      return new ExecutionResult.Returned(ByteString.EMPTY, transaction.takeMutations());
    }
    return new ExecutionResult.Returned(
        ByteString.EMPTY,
        Map.of(key, Optional.of(secret.concat(ByteString.copyFrom(new byte[CELL_BYTES])))));
  }
}
