package io.cellfleet.core.storage.layer;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import com.google.common.collect.Range;
import com.google.common.collect.RangeSet;
import com.google.protobuf.ByteString;
import io.cellfleet.core.proto.CellChange;
import io.cellfleet.core.proto.Layer;
import io.cellfleet.core.proto.LogRecord;
import io.cellfleet.core.proto.OwnershipRecord;
import io.cellfleet.core.spi.StoreRequest;
import io.cellfleet.core.spi.StoreResult;
import io.cellfleet.core.storage.bucket.CorruptObjectException;
import io.cellfleet.core.storage.bucket.Priority;
import io.cellfleet.core.storage.ownership.ShardId;
import io.cellfleet.core.storage.state.CellId;
import io.cellfleet.core.testing.TestBytes;
import io.cellfleet.core.testing.TestEnvironment;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class CellFileTest {
  private static final int BLOCK_BYTES = 16 << 10;
  private static final OwnershipRecord FORMAT_2 =
      OwnershipRecord.newBuilder().setFormatVersion(2).build();

  private final TestEnvironment environment = new TestEnvironment(1);
  private final List<StoreRequest> reads = new ArrayList<>();

  /** Has no index in its cache. */
  private final LayerStore reader = createStore();

  @Test
  void readsNothingForAbsentCellAndOneBlockForStoredCell() {
    List<CellChange> cells = buildCells(2_000);
    Layer file = writeFile(cells);
    environment.loop.awaitResult(reader.openLayer(file, Priority.RESTORE));
    assertThat(reads).hasSize(1);

    for (int index = 0; index < 1_000; index++) {
      assertThat(readRange(file, Layers.toRange(CellId.computeHash("type", "new" + index))))
          .isEmpty();
    }
    assertThat(reads).hasSize(1);

    for (CellChange cell : cells) {
      assertThat(readRange(file, Layers.toRange(cell.getHash()))).containsExactly(cell);
    }
    assertThat(reads.subList(1, reads.size()))
        .hasSameSizeAs(cells)
        .allMatch(read -> ((StoreRequest.GetRange) read).length() < 2 * BLOCK_BYTES);
  }

  @Test
  void readsWholeFileAndItsIndexWithOneRequest() {
    List<CellChange> cells = buildCells(2_000);
    Layer file = writeFile(cells);

    assertThat(readRange(file, ShardId.ROOT.getHashRange())).isEqualTo(cells);

    assertThat(reader.mayContain(List.of(file), cells.get(7).getHash())).isTrue();
    assertThat(reader.mayContain(List.of(file), cells.get(7).getHash() + 1)).isFalse();
    assertThat(reads).hasSize(1);
    assertThat(file.getSerializedSize()).isLessThan(100);
  }

  @Test
  void readsOnePageOfLargeCellOrJoinsAllPages() {
    Map<ByteString, Optional<ByteString>> entries = new HashMap<>();
    for (int index = 100; index < 1_000; index++) {
      entries.put(ByteString.copyFromUtf8("key" + index), Optional.of(createValue()));
    }
    CellChange large = buildCell("large", entries);
    Layer file = writeFile(List.of(large));

    for (String key : List.of("", "key100", "key555", "key999", "z")) {
      CellChange page =
          Iterables.getOnlyElement(
              environment.loop.awaitResult(
                  reader.readPage(
                      file, CellId.of(large), ByteString.copyFromUtf8(key), Priority.RESTORE)));
      assertThat(page.getData().size()).isLessThanOrEqualTo(BLOCK_BYTES);
      assertThat(page.getData().toStringUtf8()).contains(key.startsWith("key") ? key : "key");
    }
    assertThat(Iterables.getOnlyElement(readRange(file, Layers.toRange(large.getHash()))).getData())
        .isEqualTo(large.getData());
  }

  @Test
  void readsPageOfOftenOverwrittenValueInBatches() {
    ByteString key = ByteString.copyFromUtf8("key");
    List<Layer> files = new ArrayList<>();
    CellChange change = CellChange.getDefaultInstance();
    for (int version = 1; version <= 12; version++) {
      byte[] value = new byte[3 << 20];
      value[0] = (byte) version;
      change =
          buildCell("cell", Map.of(key, Optional.of(ByteString.copyFrom(value)))).toBuilder()
              .setPreviousVersion(version - 1)
              .setVersion(version)
              .build();
      files.add(writeFile(List.of(change)));
      environment.loop.awaitResult(reader.openLayer(files.getLast(), Priority.RESTORE));
    }
    // The first file does not become readable in the first second.
    Set<String> readKeys = new HashSet<>();
    environment.store.handler =
        request -> {
          String readKey = ((StoreRequest.GetRange) request).key();
          readKeys.add(readKey);
          return readKey.equals(files.getFirst().getKey())
              ? new StoreResult.Throttled()
              : environment.store.applyRequest(request);
        };

    var page =
        new ShardContent(files, List.of())
            .readMergedPage(environment.scope, reader, CellId.of(change), key, 0, Priority.RESTORE);

    environment.loop.runFor(Duration.ofSeconds(1));
    assertThat(readKeys).hasSize(2);

    environment.store.handler = environment.store::applyRequest;
    assertThat(environment.loop.awaitResult(page).orElseThrow().getData())
        .isEqualTo(change.getData());
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void failsInsteadOfMissingCellIfIndexIsDamaged(boolean truncate) {
    List<CellChange> cells = buildCells(2_000);
    Layer file = writeFile(cells);
    environment.store.objects.compute(
        file.getKey(),
        (_, body) ->
            truncate
                ? body.substring(0, body.size() - 1)
                : TestBytes.flipBit(body, body.size() * Byte.SIZE - 200));

    assertThatThrownBy(() -> readRange(file, Layers.toRange(cells.get(7).getHash())))
        .cause()
        .isInstanceOf(CorruptObjectException.class)
        .hasMessageContaining(file.getKey());
    assertThat(reader.mayContain(List.of(file), cells.get(7).getHash())).isTrue();
  }

  @Test
  void salvagesIntactCellsAndReportsHashOfEveryOther() {
    Map<ByteString, Optional<ByteString>> entries = new HashMap<>();
    for (int index = 100; index < 400; index++) {
      entries.put(ByteString.copyFromUtf8("key" + index), Optional.of(createValue()));
    }
    List<CellChange> cells = new ArrayList<>(buildCells(500));
    cells.add(buildCell("large", entries));
    cells.add(buildCell("CLF\1 is no frame", Map.of()));
    cells.sort(Comparator.comparing(CellId::of));
    Layer file = writeFile(cells);
    ByteString intact = requireNonNull(environment.store.objects.get(file.getKey()));
    assertThat(LayerSalvage.scanObject(file.getKey(), intact).findLostHashes(file).asRanges())
        .isEmpty();

    for (int offset = 0; offset < intact.size(); offset += 3_001) {
      ByteString flipped = TestBytes.flipBit(intact, offset * Byte.SIZE);
      for (ByteString body : List.of(flipped, intact.substring(0, offset))) {
        environment.store.objects.put(file.getKey(), body);
        LayerSalvage salvage = LayerSalvage.scanObject(file.getKey(), body);
        RangeSet<Long> lostHashes = salvage.findLostHashes(file);
        Map<CellId, ByteString> salvaged =
            readRange(salvage.layer(), ShardId.ROOT.getHashRange()).stream()
                .collect(Collectors.toMap(CellId::of, CellChange::getData));

        assertThat(cells)
            .allMatch(cell ->
                salvaged.containsKey(CellId.of(cell))
                    ? cell.getData().equals(salvaged.get(CellId.of(cell)))
                    : lostHashes.contains(cell.getHash()));
        if (body.equals(flipped)) {
          assertThat(cells)
              .filteredOn(cell -> lostHashes.contains(cell.getHash()))
              .hasSizeLessThan(60);
        }
      }
    }
  }

  private LayerStore createStore() {
    return new LayerStore(environment.scope, environment.createBucket(), BLOCK_BYTES);
  }

  private Layer writeFile(List<CellChange> cells) {
    List<Layer> files =
        environment.loop.awaitResult(
            createStore().writeCheckpoint(FORMAT_2, 1, cells, Priority.CHECKPOINT));
    environment.store.handler =
        request -> {
          reads.add(request);
          return environment.store.applyRequest(request);
        };
    return Iterables.getOnlyElement(files);
  }

  private List<CellChange> readRange(Layer file, Range<Long> hashes) {
    return Lists.transform(
        environment.loop.awaitResult(reader.readRange(file, hashes, Priority.RESTORE)),
        LogRecord::getChange);
  }

  private static List<CellChange> buildCells(int cellCount) {
    return IntStream.range(0, cellCount)
        .mapToObj(index ->
            buildCell(
                "cell" + index, Map.of(ByteString.copyFromUtf8("key"), Optional.of(createValue()))))
        .sorted(Comparator.comparing(CellId::of))
        .toList();
  }

  private static ByteString createValue() {
    return ByteString.copyFrom(new byte[300]);
  }

  private static CellChange buildCell(String id, Map<ByteString, Optional<ByteString>> entries) {
    ByteBuffer run =
        ByteBuffer.allocate(
            entries.values().stream().mapToInt(value -> 100 + value.orElseThrow().size()).sum());
    entries.entrySet().stream()
        .sorted(Map.Entry.comparingByKey(ByteString.unsignedLexicographicalComparator()))
        .forEach(entry -> {
          ByteString value = entry.getValue().orElseThrow();
          run.putInt(entry.getKey().size()).putInt(value.size());
          entry.getKey().concat(value).copyTo(run);
        });
    return CellChange.newBuilder()
        .setType("type")
        .setId(id)
        .setHash(CellId.computeHash("type", id))
        .setVersion(1)
        .setData(ByteString.copyFrom(run.flip()))
        .build();
  }
}
