package io.cellfleet.executor;

import static org.assertj.core.api.Assertions.assertThat;

import io.cellfleet.api.Cell;
import io.cellfleet.api.CellContext;
import io.cellfleet.api.Command;
import io.cellfleet.api.StoredMap;
import io.cellfleet.api.StoredValue;
import io.cellfleet.core.proto.CellRequest;
import io.cellfleet.core.storage.state.Transaction;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.Random;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class TransactionTest {
  private static Transaction beginTransaction(MemoryState state) {
    Transaction transaction = new Transaction(state);
    transaction.allowWrites();
    return transaction;
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3})
  void mapMatchesTreeMapAcrossCommitsAndRollbacks(long seed) {
    Random random = new Random(seed);
    long[] keys = {Long.MIN_VALUE, -256, -1, 0, 1, 127, 128, 255, 256, 1L << 32, Long.MAX_VALUE};
    MemoryState state = MemoryState.EMPTY;
    NavigableMap<Long, Integer> committed = new TreeMap<>();
    for (int round = 0; round < 200; round++) {
      Transaction transaction = beginTransaction(state);
      CellContext context = createContext(transaction);
      context.openValue("map", Integer.class, 0).set(round);
      context.openMap("map2", Long.class, Integer.class).put(0L, round);
      StoredMap<Long, Integer> map = context.openMap("map", Long.class, Integer.class);
      NavigableMap<Long, Integer> expected = new TreeMap<>(committed);
      for (int step = 0; step < 8; step++) {
        long key = keys[random.nextInt(keys.length)];
        int limit = random.nextInt(keys.length);
        assertThat(map.get(key)).isEqualTo(Optional.ofNullable(expected.get(key)));
        assertThat(map.size()).isEqualTo(expected.size());
        assertThat(map.scanFirst(limit)).isEqualTo(listEntries(expected, limit));
        assertThat(map.scanFrom(key, limit)).isEqualTo(listEntries(expected.tailMap(key), limit));
        assertThat(map.scanRange(-1L, key, limit))
            .isEqualTo(listEntries(expected.subMap(-1L, Math.max(-1, key)), limit));
        if (random.nextBoolean()) {
          expected.put(key, random.nextInt());
          map.put(key, expected.get(key));
        } else {
          assertThat(map.remove(key)).isEqualTo(expected.remove(key) != null);
        }
      }
      if (random.nextBoolean()) {
        state = state.applyMutations(transaction.takeMutations());
        committed = expected;
      }
    }
  }

  private static List<StoredMap.Entry<Long, Integer>> listEntries(
      Map<Long, Integer> map, int limit) {
    return map.entrySet().stream()
        .limit(limit)
        .map(entry -> new StoredMap.Entry<>(entry.getKey(), entry.getValue()))
        .toList();
  }

  @Test
  void writesReleasedKeyFormat() {
    Transaction transaction = beginTransaction(MemoryState.EMPTY);
    CellContext context = createContext(transaction);
    context.openValue("a", String.class, "").set("x");
    context.openMap("b", String.class, Boolean.class).put("k", true);
    context.openMap("c", Long.class, Long.class).put(Long.MIN_VALUE + 1, 7L);

    Map<String, String> stored = new HashMap<>();
    transaction
        .takeMutations()
        .forEach(
            (key, value) -> stored.put(key.toStringUtf8(), value.orElseThrow().toStringUtf8()));

    assertThat(stored)
        .isEqualTo(
            Map.of(
                "a\0v",
                "\"x\"",
                "b\0sk",
                "true",
                "b\0S",
                "1",
                "c\0l\0\0\0\0\0\0\0\1",
                "7",
                "c\0L",
                "1"));
  }

  @Test
  void overwritesDoNotCountTowardsBufferLimit() {
    StoredValue<String> value =
        createContext(beginTransaction(MemoryState.EMPTY)).openValue("a", String.class, "default");
    for (int count = 0; count < 70; count++) {
      value.set("x".repeat(1 << 20));
    }
    value.clear();
    assertThat(value.get()).isEqualTo("default");
  }

  @Cell("empty")
  record EmptyCell(CellContext context) {
    @Command
    public void doNothing() {}
  }

  private static CellContext createContext(Transaction transaction) {
    return new TransactionContext(
        Application.fromClasses(List.of(EmptyCell.class)),
        new SchemaGuard(),
        CellRequest.newBuilder().setType("empty").build(),
        transaction,
        new StateAccessMeter());
  }
}
