package io.cellfleet.core.shard.checkpoint;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Lists;
import com.google.common.collect.Multiset;
import com.google.protobuf.ByteString;
import io.cellfleet.core.base.time.ExpiryHorizon;
import io.cellfleet.core.proto.CellChange;
import io.cellfleet.core.proto.ErrorKind;
import io.cellfleet.core.proto.Layer;
import io.cellfleet.core.proto.OwnershipRecord;
import io.cellfleet.core.spi.StoreRequest;
import io.cellfleet.core.storage.layer.Layers;
import io.cellfleet.core.storage.ownership.OwnershipStore;
import io.cellfleet.core.storage.settings.SettingsStore;
import io.cellfleet.core.storage.state.CellId;
import io.cellfleet.core.testing.LargeShard;
import io.cellfleet.core.testing.TestBytes;
import io.cellfleet.core.testing.TestEnvironment;
import io.cellfleet.core.testing.TestFleet;
import io.cellfleet.core.testing.TestFleet.TestNode;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class CompactionTest {
  private static final long SHARD_BYTES = (long) LargeShard.CELL_COUNT * LargeShard.CELL_BYTES;

  @Test
  void flushesWhileNoLayerCanBeReadAndMergesAfterwards() {
    var shard = new LargeShard(/* postponesFinalization= */ false);
    shard.owner.delayStoreRequests(
        Duration.ofMinutes(10),
        request ->
            request instanceof StoreRequest.GetRange read && read.key().startsWith("layers/"));
    long checkpointCount = shard.owner.getCounter("checkpoints");

    for (int round = 0; round < 12; round++) {
      shard.writeCells(shard.ids.subList(0, 50));
    }

    assertThat(shard.owner.getCounter("checkpoints")).isGreaterThanOrEqualTo(checkpointCount + 12);
    shard.owner.store = shard.store;
    shard.fleet.runSeconds(12 * 60);
    assertThat(Layers.listRuns(shard.listLayers())).hasSizeLessThan(6);
    assertThat(shard.store.objects.subMap("layers/", "layers0").keySet())
        .containsExactlyInAnyOrderElementsOf(Lists.transform(shard.listLayers(), Layer::getKey));
    shard.restartAndCheckCells(List.of());
  }

  @Test
  void erasesDeletedCellWithoutRewritingItsShard() {
    var shard = new LargeShard(/* postponesFinalization= */ false);
    String id = shard.ids.getFirst();
    shard.writeCells(List.of(id));
    shard.fleet.runSeconds(60);
    shard.writtenLayerBytes = 0;

    shard.deleteCell(id);
    shard.fleet.runSeconds(10 * 60);

    assertThat(LargeShard.containsSecret(shard.store, id)).isFalse();
    assertThat(shard.writtenLayerBytes).isLessThan(SHARD_BYTES / 5);
    shard.restartAndCheckCells(List.of(id));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void erasesMoreCellsThanRecordCanList(boolean postponesFinalization) {
    var shard = new LargeShard(postponesFinalization);
    List<String> deletedIds = shard.ids.subList(0, 300);

    deletedIds.forEach(shard::deleteCell);
    shard.fleet.runSeconds(10 * 60);

    assertThat(List.of(deletedIds.getFirst(), deletedIds.get(150), deletedIds.getLast()))
        .noneMatch(id -> LargeShard.containsSecret(shard.store, id));
    assertThat(Layers.sumBytes(shard.listLayers()))
        .isLessThan(341L * (LargeShard.CELL_BYTES + 300));
    shard.restartAndCheckCells(deletedIds);
  }

  @ParameterizedTest
  @ValueSource(ints = {30, 300})
  void erasesCellsOutsideDamagedFileAndTheOthersAfterItsRepair(int deletionCount) {
    var shard = new LargeShard(/* postponesFinalization= */ false);
    List<String> deletedIds = shard.ids.subList(0, deletionCount);
    deletedIds.forEach(shard::deleteCell);
    long hash = CellId.computeHash("type", deletedIds.getFirst());
    Layer file =
        shard.listLayers().stream()
            .filter(layer -> Layers.getHashes(layer).contains(hash))
            .findFirst()
            .orElseThrow();
    ByteString intact = shard.store.objects.get(file.getKey());
    shard.store.objects.put(file.getKey(), TestBytes.flipBit(intact, 1_000));
    List<String> otherIds =
        deletedIds.stream()
            .filter(id -> !Layers.getHashes(file).contains(CellId.computeHash("type", id)))
            .toList();

    shard.fleet.runSeconds(10 * 60);

    assertThat(otherIds).hasSizeGreaterThan(deletionCount / 2);
    assertThat(shard.listStoredSecrets()).doesNotContainAnyElementsOf(otherIds);
    assertThat(shard.listLayers()).contains(file);
    assertThat(shard.owner.getCounter("layer_purges")).isBetween(1L, 2L);
    shard.store.objects.put(file.getKey(), intact);
    shard.fleet.runSeconds(60);
    assertThat(shard.listStoredSecrets()).doesNotContainAnyElementsOf(deletedIds);
    shard.restartAndCheckCells(deletedIds);
  }

  @Test
  void refusesCommandsOfShardWhileItsMergesLag() {
    var fleet = new TestFleet();
    fleet.cellMethod = TestFleet::writeZeros;
    TestNode node = fleet.startNode("owner");
    fleet.runSeconds(15);
    var readsResumed = new CompletableFuture<Void>();
    node.store =
        (request, pool, timeout) ->
            (request instanceof StoreRequest.GetRange read && read.key().startsWith("layers/")
                    ? readsResumed
                    : completedFuture(null))
                .thenCompose(_ -> fleet.environment.store.send(request, pool, timeout));
    String id = LargeShard.listIds(1).getFirst();
    int writeCount = 0;
    while (writeCount < 300 && node.sendRequest(TestFleet.buildWrite(id, 1 << 20)).hasReply()) {
      writeCount++;
      fleet.runSeconds(2);
    }

    assertThat(fleet.environment.store.objects.subMap("layers/", "layers0"))
        .hasSizeBetween(128, 129);
    assertThat(node.sendRequest(TestFleet.buildWrite(id, 1)).getError().getKind())
        .isEqualTo(ErrorKind.OVERLOADED);
    assertThat(node.sendRequest(TestFleet.buildQuery(id)).hasReply()).isTrue();
    assertThat(node.sendRequest(TestFleet.buildWrite("other shard", 1)).hasReply()).isTrue();
    readsResumed.complete(null);
    fleet.runSeconds(10);
    assertThat(node.sendRequest(TestFleet.buildWrite(id, 1)).getReply().getVersion())
        .isEqualTo(writeCount + 1);
  }

  @Test
  void purgesOncePerErasurePeriod() {
    var shard = new LargeShard(/* postponesFinalization= */ false);
    var environment = shard.fleet.environment;
    environment.loop.awaitResult(
        new SettingsStore(environment.scope, environment.createBucket())
            .updateSettings(settings -> settings.setErasurePeriodSeconds(30 * 60)));
    List<String> deletedIds = shard.ids.subList(0, 5);

    for (int index = 0; index < 10; index++) {
      if (index < deletedIds.size()) {
        shard.deleteCell(deletedIds.get(index));
      }
      shard.fleet.runSeconds(5 * 60);
      if (index >= 5) {
        assertThat(LargeShard.containsSecret(shard.store, deletedIds.get(index - 5))).isFalse();
      }
    }

    assertThat(shard.owner.getCounter("layer_purges")).isBetween(1L, 2L);
  }

  @Test
  void spreadsPurgesOfShardsOverThePeriodAtEndsOfEpochs() {
    var environment = new TestEnvironment(1);
    var horizon = new ExpiryHorizon(environment.scope, environment.storeClock, _ -> {});
    List<CellChange> deletion =
        List.of(CellChange.newBuilder().setRenewsDeletedRecord(true).build());
    Multiset<Long> shardsByMinute = HashMultiset.create();

    for (long bits = 1_024; bits < 2_048; bits++) {
      OwnershipRecord.Builder record = OwnershipRecord.newBuilder().setShard(bits);
      PurgeSchedule.addDates(record, deletion, horizon);
      assertThat(record.getPurgeDatesSeconds(0) % 30).isZero();
      shardsByMinute.add((record.getPurgeDatesSeconds(0) - horizon.getStampSeconds() - 1) / 60);
    }

    assertThat(shardsByMinute.elementSet()).containsExactlyInAnyOrder(0L, 1L, 2L, 3L, 4L);
    assertThat(shardsByMinute.entrySet()).allMatch(minute -> minute.getCount() < 1_024 / 4);
  }

  @Test
  void splitRewritesOnlyFilesThatSpanBothChildren() {
    var shard = new LargeShard(/* postponesFinalization= */ false);
    List<Layer> before = shard.listLayers();
    long middleHash = LargeShard.SHARD.getChildren().getLast().getStartHash();
    List<Layer> movable =
        before.stream().filter(layer -> !Layers.getHashes(layer).contains(middleHash)).toList();

    shard.fleet.startNode("peer");
    shard.fleet.runSeconds(90);

    assertThat(shard.store.objects).containsKey(OwnershipStore.getKey(LargeShard.SHARD) + "0");
    assertThat(movable).hasSizeGreaterThan(3);
    assertThat(shard.listLayers()).containsAll(movable).doesNotHaveDuplicates();
    shard.fleet.runSeconds(10 * 60);
    shard.restartAndCheckCells(List.of());
  }

  @Test
  void convertsLayersOfFormat1OnlyAfterFinalization() {
    var shard = new LargeShard(/* postponesFinalization= */ true);
    assertThat(shard.listLayers()).isNotEmpty().noneMatch(Layers::isCellFile);

    shard.owner.stop();
    shard.fleet.environment.postponesFinalization = false;
    shard.owner = shard.fleet.startNode("next");
    for (int minute = 0; minute < 13; minute++) {
      shard.writeCells(shard.ids.subList(minute, minute + 1));
      shard.fleet.runSeconds(60);
    }

    assertThat(shard.listLayers()).isNotEmpty().allMatch(Layers::isCellFile);
    shard.restartAndCheckCells(List.of());
  }
}
