package io.cellfleet.core.shard.checkpoint;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.cellfleet.core.base.config.Tuning;
import io.cellfleet.core.base.time.ExpiryHorizon;
import io.cellfleet.core.proto.CellChange;
import io.cellfleet.core.proto.CellRequest;
import io.cellfleet.core.proto.Layer;
import io.cellfleet.core.proto.LogRecord;
import io.cellfleet.core.proto.OwnershipRecord;
import io.cellfleet.core.shard.memory.MemoryBudget;
import io.cellfleet.core.shard.ownership.OwnedShards;
import io.cellfleet.core.spi.ExecutionResult;
import io.cellfleet.core.spi.StoreRequest;
import io.cellfleet.core.spi.StoreResult;
import io.cellfleet.core.storage.bucket.Bucket;
import io.cellfleet.core.storage.bucket.Priority;
import io.cellfleet.core.storage.layer.LayerStore;
import io.cellfleet.core.storage.layer.LogRecords;
import io.cellfleet.core.storage.ownership.LayerKeys;
import io.cellfleet.core.storage.ownership.OwnershipStore;
import io.cellfleet.core.storage.ownership.ShardId;
import io.cellfleet.core.storage.ownership.ShardOwner;
import io.cellfleet.core.storage.state.CellId;
import io.cellfleet.core.storage.state.CellState;
import io.cellfleet.core.storage.state.Transaction;
import io.cellfleet.core.testing.TestEnvironment;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class TransferBuilderTest {
  private static final OwnershipRecord RECORD =
      OwnershipRecord.newBuilder().setShard(ShardId.ROOT.bits()).setGeneration(7).build();

  private final TestEnvironment environment = new TestEnvironment(1);
  private final Bucket bucket = environment.createBucket();
  private final LayerStore layers =
      new LayerStore(environment.scope, bucket, Tuning.DEFAULT.blockBytes());
  private final Map<String, CellState> states = new HashMap<>();
  private boolean backlogFull;
  private long commandDateSeconds;

  @Test
  void inlinesSmallChangesWithoutStoreRequest() {
    var transfer = startTransfer(List.of(writeValue("a", 10), writeValue("a", 10)));
    environment.loop.runFor(Duration.ZERO);

    assertThat(transfer.resultNow().getInlineChangesList())
        .extracting(CellChange::getVersion)
        .containsExactly(2L);
  }

  @Test
  void spillsSmallChangesUnderReplacedGenerationWhileBacklogIsFull() {
    backlogFull = true;

    var transfer = environment.loop.awaitResult(startTransfer(List.of(writeValue("a", 10))));

    assertThat(transfer.getInlineChangesList()).isEmpty();
    String key = transfer.getLayers(0).getKey();
    assertThat(LayerKeys.isFromEarlierGeneration(key, ShardId.ROOT, 7)).isFalse();
    assertThat(LayerKeys.isFromEarlierGeneration(key, ShardId.ROOT, 8)).isTrue();
  }

  @Test
  void schedulesPurgeOfSpilledDeletion() {
    backlogFull = true;

    var transfer =
        environment.loop.awaitResult(
            startTransfer(List.of(changeCell("a", Transaction::deleteCell))));

    assertThat(transfer.getPurgeDatesSecondsList()).isNotEmpty();
  }

  @Test
  void futureRecordDoesNotPostponePurgeOfEarlierRecords() {
    long nowSeconds = environment.storeClock.getDateSeconds();
    commandDateSeconds = nowSeconds + 3_000;
    LogRecord first = writeValue("a", 10);
    commandDateSeconds = nowSeconds + 90_000;
    LogRecord second = writeValue("a", 10);
    commandDateSeconds = nowSeconds;
    LogRecord deletion = changeCell("a", Transaction::deleteCell);

    var transfer = environment.loop.awaitResult(startTransfer(List.of(first, second, deletion)));

    long offsetSeconds = 180; // The offset of this shard's periods.
    long periodEndSeconds =
        (Math.floorDiv(nowSeconds - offsetSeconds, 300) + 1) * 300 + offsetSeconds;
    assertThat(transfer.getPurgeDatesSecondsList())
        .containsExactly(periodEndSeconds, periodEndSeconds + 3_000, periodEndSeconds + 90_000);
  }

  @Test
  void readsOneBatchAtATimeAndSpillsEachCellOnce() {
    List<LogRecord> references =
        IntStream.range(0, 64)
            .mapToObj(
                index -> storeRecord("records/" + index, writeValue("cell" + index % 32, 1 << 20)))
            .toList();
    Map<String, Integer> requestedLengths = new HashMap<>();
    environment.store.handler =
        request -> {
          var read = (StoreRequest.GetRange) request;
          requestedLengths.put(read.key(), read.length());
          return new StoreResult.Indeterminate("reads are disabled");
        };

    var pending = startTransfer(references);
    environment.loop.runFor(Duration.ofSeconds(5));

    assertThat(requestedLengths.values().stream().mapToLong(Integer::longValue).sum())
        .isBetween(1L, Tuning.DEFAULT.getMergeBatchBytes());
    environment.store.handler = environment.store::applyRequest;
    List<Layer> spilled = environment.loop.awaitResult(pending).getLayersList();
    assertThat(spilled)
        .hasSizeGreaterThan(1)
        .flatExtracting(
            layer -> environment.loop.awaitResult(layers.readAll(layer, Priority.RESTORE)))
        .extracting(record -> record.getChange().getVersion())
        .hasSize(32)
        .containsOnly(2L);
  }

  private CompletableFuture<OwnershipRecord.Builder> startTransfer(List<LogRecord> records) {
    var shards = new OwnedShards("owner", new OwnershipStore(environment.scope, bucket), _ -> {});
    var horizon = new ExpiryHorizon(environment.scope, environment.storeClock, _ -> {});
    return new TransferBuilder(
            environment.scope,
            Tuning.DEFAULT,
            layers,
            horizon,
            new MemoryBudget(environment.scope, 1L << 30, /* bufferBytes= */ 24 << 20, shards),
            (_, _) -> CompletableFuture.completedFuture(null),
            () -> backlogFull)
        .buildTransfer(RECORD, new ShardOwner.Assigned("owner"), records, /* mayBeServed= */ false);
  }

  private LogRecord writeValue(String id, int valueBytes) {
    return changeCell(
        id,
        transaction ->
            transaction.writeKey(
                ByteString.copyFromUtf8("key"), ByteString.copyFrom(new byte[valueBytes])));
  }

  private LogRecord changeCell(String id, Consumer<Transaction> command) {
    CellState state = states.getOrDefault(id, CellState.EMPTY);
    var transaction = new Transaction(state.data());
    transaction.allowWrites();
    command.accept(transaction);
    var result = new ExecutionResult.Returned(ByteString.EMPTY, transaction.takeMutations());
    CellChange change =
        state.createChange(
            new CellId(CellId.computeHash("type", id), "type", id),
            CellRequest.getDefaultInstance(),
            result,
            commandDateSeconds);
    states.put(id, state.applyChange(change));
    return LogRecords.wrapChange(change);
  }

  private LogRecord storeRecord(String key, LogRecord record) {
    Layer stored =
        environment.loop.awaitResult(layers.writeUnindexed(key, List.of(record), Priority.RESTORE));
    return LogRecord.newBuilder().setReference(stored).build();
  }
}
