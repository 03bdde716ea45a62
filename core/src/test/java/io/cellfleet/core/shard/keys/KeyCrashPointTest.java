package io.cellfleet.core.shard.keys;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Lists;
import com.google.protobuf.ByteString;
import io.cellfleet.core.base.async.Counters;
import io.cellfleet.core.base.async.Futures;
import io.cellfleet.core.base.time.StoreClock;
import io.cellfleet.core.operations.backup.Backup;
import io.cellfleet.core.proto.CellRequest;
import io.cellfleet.core.proto.CellResponse;
import io.cellfleet.core.proto.ErrorKind;
import io.cellfleet.core.proto.OwnershipRecord;
import io.cellfleet.core.spi.StoreRequest;
import io.cellfleet.core.storage.bucket.Bucket;
import io.cellfleet.core.storage.bucket.Frames;
import io.cellfleet.core.storage.keyfile.KeyFileFormat;
import io.cellfleet.core.testing.InMemoryStore;
import io.cellfleet.core.testing.TestEnvironment;
import io.cellfleet.core.testing.TestFleet;
import io.cellfleet.core.testing.TestFleet.TestNode;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** The whole fleet crashes at a given write, while it splits and moves shards with key files. */
class KeyCrashPointTest {
  /** The write of an ownership record with key files, after which both nodes are killed. */
  enum CrashPoint {
    PENDING_SPLIT,
    FIRST_CHILD,
    HANDOFF
  }

  private static final int BATCH_KEY_COUNT = 1_100;
  private static final int FILE_COUNT = 2;
  private static final long REPLY_EXPIRY_SECONDS = 240;

  private final TestFleet fleet = new TestFleet();
  private final TestEnvironment environment = fleet.environment;
  private final List<Integer> acknowledgedIndexes = new ArrayList<>();
  private boolean hasCrashed;

  @ParameterizedTest
  @EnumSource
  void fleetAndItsBackupRememberEveryAcknowledgedKey(CrashPoint crashPoint) {
    TestNode first = fleet.startNode("first");
    for (int file = 0; file < FILE_COUNT; file++) {
      environment.loop.awaitResult(sendBatch(first, file));
      fleet.runSeconds(file < FILE_COUNT - 1 ? 40 : 0);
    }
    assertThat(environment.store.objects.keySet())
        .anyMatch(key -> key.startsWith(KeyFileFormat.PREFIX));
    TestNode second = fleet.createNode("second", 1L << 30);
    environment.store.handler =
        request -> {
          if (!hasCrashed && isCrashPoint(request, crashPoint)) {
            hasCrashed = true;
            first.kill();
            second.kill();
          }
          return environment.store.applyRequest(request);
        };
    second.startFor(Duration.ofSeconds(1));
    if (crashPoint == CrashPoint.HANDOFF) {
      var _ = first.node.stop();
    }
    for (int batch = FILE_COUNT; !hasCrashed; batch++) {
      var _ = sendBatch(second, batch);
      fleet.runSeconds(2);
      assertThat(batch).isLessThan(100);
    }
    assertThat(acknowledgedIndexes).hasSizeGreaterThanOrEqualTo(FILE_COUNT * BATCH_KEY_COUNT);
    fleet.runSeconds(10);
    InMemoryStore copy = takeBackup();

    assertRememberedAfterRestart();
    environment.store.objects.clear();
    environment.store.objects.putAll(copy.objects);
    assertRememberedAfterRestart();
    assertThat(environment.invariantViolations).isEmpty();
  }

  private void assertRememberedAfterRestart() {
    TestNode node = fleet.startNode("restarted");
    fleet.runSeconds(REPLY_EXPIRY_SECONDS);
    for (List<Integer> indexes : Lists.partition(acknowledgedIndexes, 500)) {
      List<CellResponse> responses =
          environment.loop.awaitResult(
              Futures.mapAll(indexes, index -> node.node.handleClientRequest(buildCommand(index))));
      assertThat(responses)
          .extracting(CellResponse::getError)
          .allMatch(error -> error.getKind() == ErrorKind.OUTCOME_EXPIRED && error.getApplied());
    }
    node.kill();
    fleet.runSeconds(10);
  }

  private InMemoryStore takeBackup() {
    var target = new InMemoryStore(environment.loop, environment.random);
    environment.loop.awaitResult(
        new Backup(
                environment.scope,
                environment.createBucket(),
                new Bucket(
                    environment.scope, target, new StoreClock(environment.scope), new Counters()),
                Backup.DEFAULT_BYTES_PER_SECOND,
                _ -> {})
            .copyFleet());
    return target;
  }

  private CompletableFuture<Void> sendBatch(TestNode node, int batch) {
    return Futures.runAll(
        IntStream.range(batch * BATCH_KEY_COUNT, (batch + 1) * BATCH_KEY_COUNT).boxed().toList(),
        index ->
            node.node
                .handleClientRequest(buildCommand(index))
                .thenAccept(response -> {
                  if (response.hasReply()) {
                    acknowledgedIndexes.add(index);
                  }
                }));
  }

  /** One cell gets enough keys for a file in each batch, and the others are in all shards. */
  private static CellRequest buildCommand(int index) {
    return TestFleet.buildCommand(index % 20 == 0 ? "cell" + index : "hot")
        .setIdempotencyKey("key" + index)
        .build();
  }

  private static boolean isCrashPoint(StoreRequest request, CrashPoint crashPoint) {
    OwnershipRecord record =
        switch (request) {
          case StoreRequest.Create create -> decodeRecord(create.key(), create.body());
          case StoreRequest.Replace replace -> decodeRecord(replace.key(), replace.body());
          default -> OwnershipRecord.getDefaultInstance();
        };
    return switch (crashPoint) {
      case PENDING_SPLIT -> record.getChildrenList().stream().anyMatch(KeyCrashPointTest::hasRuns);
      case FIRST_CHILD -> hasRuns(record) && request instanceof StoreRequest.Create;
      case HANDOFF -> hasRuns(record) && record.getMovesCount() > 0;
    };
  }

  private static OwnershipRecord decodeRecord(String key, ByteString body) {
    return key.startsWith("shards/")
        ? Frames.decode(key, body, OwnershipRecord.parser())
        : OwnershipRecord.getDefaultInstance();
  }

  private static boolean hasRuns(OwnershipRecord record) {
    return record.getKeys().getRunsCount() > 0;
  }
}
