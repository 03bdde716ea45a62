package io.cellfleet.core.storage.layer;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.collect.Range;
import com.google.common.collect.Streams;
import io.cellfleet.core.proto.CellChange;
import io.cellfleet.core.proto.Layer;
import io.cellfleet.core.proto.LogRecord;
import io.cellfleet.core.spi.StoreRequest;
import io.cellfleet.core.storage.bucket.CorruptObjectException;
import io.cellfleet.core.storage.bucket.Priority;
import io.cellfleet.core.testing.TestBytes;
import io.cellfleet.core.testing.TestEnvironment;
import java.util.ArrayList;
import java.util.List;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.IntRange;
import net.jqwik.api.constraints.LongRange;
import net.jqwik.api.constraints.Size;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class LayerStoreTest {
  private static final String KEY = "layers/a";

  private TestEnvironment environment;
  private LayerStore layers;

  /** Hashes repeat, so the records of one hash can span several blocks. */
  @Property(seed = "1", tries = 500)
  void readsExactlyTheRecordsOfRangeWithAtMostOneRequest(
      @ForAll @Size(min = 1, max = 80) List<@LongRange(max = 40) Long> hashes,
      @ForAll @IntRange(min = 1, max = 200) int blockBytes,
      @ForAll @LongRange(max = 42) long startHash,
      @ForAll @LongRange(min = 1, max = 42) long hashCount) {
    List<LogRecord> records = buildRecords(hashes);
    Layer layer = writeLayer(records, blockBytes);
    Range<Long> range = Range.closedOpen(startHash, startHash + hashCount);
    List<Long> requestLengths = new ArrayList<>();
    environment.store.handler =
        request -> {
          requestLengths.add((long) ((StoreRequest.GetRange) request).length());
          return environment.store.applyRequest(request);
        };

    assertThat(readRange(layer, range))
        .isEqualTo(
            records.stream()
                .filter(record -> range.contains(record.getChange().getHash()))
                .toList());
    long expectedBytes = LayerStore.countBytes(layer, range);
    assertThat(requestLengths).isEqualTo(expectedBytes == 0 ? List.of() : List.of(expectedBytes));
  }

  @Property(seed = "1", tries = 200)
  void findsFirstHashFromAnyLowerBound(
      @ForAll @Size(min = 1, max = 80) List<@LongRange(max = 40) Long> hashes,
      @ForAll @IntRange(min = 1, max = 200) int blockBytes,
      @ForAll @LongRange(max = 42) long minHash) {
    Layer layer = writeLayer(buildRecords(hashes), blockBytes);

    assertThat(environment.loop.awaitResult(layers.findFirstHash(layer, minHash, Priority.RESTORE)))
        .isEqualTo(hashes.stream().filter(hash -> hash >= minHash).min(Long::compare));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void confinesDamageToItsBlock(boolean truncate) {
    List<LogRecord> records = buildRecords(List.of(1L, 2L));
    Layer layer = writeLayer(records, 1);
    environment.store.objects.compute(
        KEY,
        (_, body) ->
            truncate
                ? body.substring(0, body.size() - 1)
                : TestBytes.flipBit(body, body.size() * Byte.SIZE - 1));

    assertThat(readRange(layer, Range.closedOpen(1L, 2L))).containsExactly(records.getFirst());
    assertThatThrownBy(() -> readRange(layer, Range.closedOpen(2L, 3L)))
        .cause()
        .isInstanceOf(CorruptObjectException.class)
        .hasMessageContaining(KEY);
  }

  private static List<LogRecord> buildRecords(List<Long> hashes) {
    return Streams.mapWithIndex(
            hashes.stream().sorted(),
            (hash, index) ->
                LogRecord.newBuilder()
                    .setSequence(index)
                    .setChange(CellChange.newBuilder().setHash(hash))
                    .build())
        .toList();
  }

  private Layer writeLayer(List<LogRecord> records, int blockBytes) {
    environment = new TestEnvironment(1);
    layers = new LayerStore(environment.scope, environment.createBucket(), blockBytes);
    return environment.loop.awaitResult(layers.writeIndexed(KEY, records, Priority.CHECKPOINT));
  }

  private List<LogRecord> readRange(Layer layer, Range<Long> range) {
    return environment.loop.awaitResult(layers.readRange(layer, range, Priority.RESTORE));
  }
}
