package io.cellfleet.core.storage.reader;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Range;
import com.google.protobuf.ByteString;
import io.cellfleet.core.FleetNode;
import io.cellfleet.core.base.config.Tuning;
import io.cellfleet.core.proto.BlockHandle;
import io.cellfleet.core.proto.CellRequest;
import io.cellfleet.core.proto.Layer;
import io.cellfleet.core.proto.Lease;
import io.cellfleet.core.proto.LogRecord;
import io.cellfleet.core.proto.RollUp;
import io.cellfleet.core.spi.ExecutionResult;
import io.cellfleet.core.spi.StoreResult;
import io.cellfleet.core.storage.bucket.Bucket;
import io.cellfleet.core.storage.bucket.CorruptObjectException;
import io.cellfleet.core.storage.bucket.Priority;
import io.cellfleet.core.storage.layer.LayerStore;
import io.cellfleet.core.storage.ownership.ShardId;
import io.cellfleet.core.storage.state.CellId;
import io.cellfleet.core.storage.state.CellState;
import io.cellfleet.core.testing.TestEnvironment;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

class BucketReaderTest {
  private static final int VALUE_BYTES = 1 << 20;

  private final TestEnvironment environment = new TestEnvironment(1);
  private long fetchedBytes;

  @Test
  void readsLargeChangesOnlyOfTheRequestedCell() {
    FleetNode node = environment.startNode(1L << 30, environment.services.executor());
    environment.cellMethod =
        request ->
            new ExecutionResult.Returned(
                ByteString.EMPTY, TestEnvironment.storeArgument(request).mutations());
    for (int index = 0; index < 20; index++) {
      writeValue(node, "other" + index, index);
    }
    for (int index = 0; index < 12; index++) {
      writeValue(node, "requested", index);
      environment.loop.runFor(Duration.ofMillis(1));
    }
    environment.loop.runFor(Duration.ofSeconds(5));
    environment.store.handler =
        request -> {
          StoreResult result = environment.store.applyRequest(request);
          if (result instanceof StoreResult.Found found) {
            fetchedBytes += found.body().size();
          }
          return result;
        };

    long hash = CellId.computeHash("type", "requested");
    var shard =
        new BucketReader(environment.scope, environment.createBucket())
            .readShard(ShardId.ROOT, Range.closedOpen(hash, hash + 1));
    environment.loop.runFor(Duration.ofSeconds(3));

    CellState state = shard.resultNow().cells().get(new CellId(hash, "type", "requested"));
    assertThat(state.version()).isEqualTo(12);
    assertThat(state.data().get(ByteString.copyFromUtf8("write")).byteAt(0)).isEqualTo((byte) 11);
    assertThat(fetchedBytes).isLessThan(13L * VALUE_BYTES);
  }

  /** A roll-up stays in its lease until checkpoints cover its last record. */
  @Test
  void reportsNoLargeChangeThatItsOwnerHasReleased() {
    Bucket bucket = environment.createBucket();
    Layer rollUp =
        environment.loop.awaitResult(
            new LayerStore(environment.scope, bucket, Tuning.DEFAULT.blockBytes())
                .writeUnindexed(
                    "records/owner/roll-up",
                    List.of(
                        buildReference(1, "records/owner/released"),
                        buildReference(2, "records/owner/lost")),
                    Priority.CHECKPOINT));
    Lease owner =
        Lease.newBuilder()
            .setBaseSequence(1)
            .addRollUps(RollUp.newBuilder().setLayer(rollUp).setLastSequence(2))
            .build();

    assertThat(
            environment.loop.awaitResult(
                new BucketReader(environment.scope, bucket).findDamagedRecords(owner)))
        .extracting(CorruptObjectException::getKey)
        .containsExactly("records/owner/lost");
  }

  private static LogRecord buildReference(long sequence, String key) {
    return LogRecord.newBuilder()
        .setSequence(sequence)
        .setReference(
            Layer.newBuilder()
                .setKey(key)
                .addBlocks(BlockHandle.newBuilder().setLength(VALUE_BYTES)))
        .build();
  }

  private void writeValue(FleetNode node, String id, int firstByte) {
    byte[] value = new byte[VALUE_BYTES];
    value[0] = (byte) firstByte;
    environment.scope.spawn(
        node.handleClientRequest(
            CellRequest.newBuilder()
                .setType("type")
                .setId(id)
                .setMethod("write")
                .setCommand(true)
                .setArgument(ByteString.copyFrom(value))
                .build()));
  }
}
