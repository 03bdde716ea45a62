package io.cellfleet.core.state;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.ImmutableList;
import com.google.common.collect.Iterables;
import com.google.common.collect.Streams;
import com.google.protobuf.ByteString;
import io.cellfleet.core.testing.TestBytes;
import java.util.HashMap;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;
import java.util.random.RandomGenerator;

/** A {@link TreeMap} that a {@link Table} must agree with. */
final class TableModel {
  final NavigableMap<ByteString, ByteString> entries =
      new TreeMap<>(ByteString.unsignedLexicographicalComparator());
  private final RandomGenerator random;

  TableModel(RandomGenerator random) {
    this.random = random;
  }

  /** Short keys, so that some are empty, repeated, or prefixes of others. */
  ByteString generateKey() {
    ByteString key = TestBytes.generateBytes(random, random.nextInt(5));
    return SystemKeys.isSystemKey(key) ? ByteString.copyFromUtf8("k").concat(key) : key;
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
        .limit(count)
        .forEach(key -> deletions.put(key, Optional.empty()));
    deletions.keySet().forEach(entries::remove);
    return deletions;
  }

  void assertMatches(Table table) {
    assertScanMatches(table, ByteString.EMPTY, Integer.MAX_VALUE);
    for (int index = 0; index < 20; index++) {
      ByteString key = generateKey();
      assertThat(Optional.ofNullable(table.get(key)))
          .isEqualTo(Optional.ofNullable(entries.get(key)));
      assertScanMatches(table, key, 3);
    }
    assertThat(table.getEncodedBytes())
        .isEqualTo(
            entries.entrySet().stream()
                .mapToLong(entry ->
                    SortedRun.HEADER_BYTES + entry.getKey().size() + entry.getValue().size())
                .sum());
  }

  private void assertScanMatches(Table table, ByteString fromKey, int limit) {
    assertThat(Streams.stream(table.scanFrom(fromKey)).limit(limit).toList())
        .isEqualTo(
            ImmutableList.copyOf(Iterables.limit(entries.tailMap(fromKey).entrySet(), limit)));
  }
}
