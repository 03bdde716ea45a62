package io.cellfleet.core.storage.state;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.ImmutableList;
import com.google.common.collect.Iterables;
import com.google.common.collect.Streams;
import com.google.common.primitives.Bytes;
import com.google.protobuf.ByteString;
import io.cellfleet.core.testing.TestBytes;
import java.util.HashMap;
import java.util.Iterator;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.UnaryOperator;
import java.util.random.RandomGenerator;

/** A {@link TreeMap} that a {@link Table} must agree with. */
final class TableModel {
  interface Scan {
    Iterator<Map.Entry<ByteString, ByteString>> scanFrom(ByteString fromKey);
  }

  final NavigableMap<ByteString, ByteString> entries =
      new TreeMap<>(ByteString.unsignedLexicographicalComparator());
  private final RandomGenerator random;

  TableModel(RandomGenerator random) {
    this.random = random;
  }

  /**
   * Short keys, so that some are empty, repeated, or prefixes of others. Only {@link #deleteCell}
   * writes the range tombstone.
   */
  ByteString generateKey() {
    ByteString key = TestBytes.generateBytes(random, random.nextInt(5));
    return key.equals(SystemKeys.RANGE_TOMBSTONE) ? generateKey() : key;
  }

  /** Writes {@code count} random keys, a few with values above the page size. */
  Map<ByteString, Optional<ByteString>> writeEntries(int count) {
    Map<ByteString, Optional<ByteString>> mutations = new HashMap<>();
    for (int index = 0; index < count; index++) {
      ByteString key = generateKey();
      ByteString value =
          TestBytes.generateBytes(random, random.nextInt(random.nextInt(30) == 0 ? 20_000 : 600));
      entries.put(key, value);
      mutations.put(key, Optional.of(value));
    }
    return mutations;
  }

  /** Writes up to {@code maxCount} keys, or deletes a random key and as many that follow it. */
  Map<ByteString, Optional<ByteString>> mutateEntries(int maxCount) {
    int count = random.nextInt(maxCount + 1);
    if (random.nextBoolean()) {
      return writeEntries(count);
    }
    ByteString firstKey = generateKey();
    Map<ByteString, Optional<ByteString>> deletions =
        new HashMap<>(Map.of(firstKey, Optional.empty()));
    entries.tailMap(firstKey).keySet().stream()
        .filter(key -> !key.equals(SystemKeys.RANGE_TOMBSTONE))
        .limit(count)
        .forEach(key -> deletions.put(key, Optional.empty()));
    deletions.keySet().forEach(entries::remove);
    return deletions;
  }

  /**
   * Writes the range tombstone, and then mutates up to {@code maxCount} keys on both sides of it.
   */
  Map<ByteString, Optional<ByteString>> deleteCell(int maxCount) {
    entries.tailMap(SystemKeys.RANGE_TOMBSTONE).clear();
    Map<ByteString, Optional<ByteString>> mutations = mutateEntries(maxCount);
    entries.put(SystemKeys.RANGE_TOMBSTONE, ByteString.EMPTY);
    mutations.put(SystemKeys.RANGE_TOMBSTONE, Optional.of(ByteString.EMPTY));
    return mutations;
  }

  static Table applyMutations(Table table, Map<ByteString, Optional<ByteString>> mutations) {
    return table.applyRun(encodeRun(mutations));
  }

  /** Returns a view into a larger array, as a parser that does not copy yields it. */
  static ByteString encodeRun(Map<ByteString, Optional<ByteString>> mutations) {
    byte[] run = SortedRun.encode(mutations);
    byte[] padding = new byte[mutations.size() % 3];
    return ByteString.copyFrom(Bytes.concat(padding, run, padding))
        .substring(padding.length, padding.length + run.length);
  }

  void assertReadsMatch(UnaryOperator<ByteString> readKey, Scan scan, Scan reverseScan) {
    assertScanMatches(scan, ByteString.EMPTY, Integer.MAX_VALUE);
    for (int index = 0; index < 20; index++) {
      ByteString key = generateKey();
      assertThat(Optional.ofNullable(readKey.apply(key)))
          .isEqualTo(Optional.ofNullable(entries.get(key)));
      assertScanMatches(scan, key, 3);
      assertReverseScanMatches(reverseScan, key, index == 0 ? Integer.MAX_VALUE : 3);
    }
  }

  void assertMatches(Table table) {
    assertReadsMatch(table::get, table::scanFrom, table::scanBefore);
    assertThat(table.getEncodedBytes()).isEqualTo(countBytes(entries));
    ByteString bound = generateKey();
    assertThat(table.countBytes(ByteString.EMPTY, bound))
        .isEqualTo(countBytes(entries.headMap(bound)));
  }

  private static long countBytes(Map<ByteString, ByteString> entries) {
    return entries.entrySet().stream()
        .mapToLong(
            entry -> SortedRun.HEADER_BYTES + entry.getKey().size() + entry.getValue().size())
        .sum();
  }

  private void assertReverseScanMatches(Scan scan, ByteString toKey, int limit) {
    assertThat(Streams.stream(scan.scanFrom(toKey)).limit(limit).toList())
        .isEqualTo(
            ImmutableList.copyOf(
                Iterables.limit(entries.headMap(toKey, false).descendingMap().entrySet(), limit)));
  }

  private void assertScanMatches(Scan scan, ByteString fromKey, int limit) {
    assertThat(Streams.stream(scan.scanFrom(fromKey)).limit(limit).toList())
        .isEqualTo(
            ImmutableList.copyOf(Iterables.limit(entries.tailMap(fromKey).entrySet(), limit)));
  }
}
