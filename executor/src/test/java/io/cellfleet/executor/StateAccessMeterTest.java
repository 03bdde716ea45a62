package io.cellfleet.executor;

import static java.util.stream.Collectors.toMap;
import static org.assertj.core.api.Assertions.assertThat;

import com.sun.management.ThreadMXBean;
import io.cellfleet.api.Cell;
import io.cellfleet.api.CellContext;
import io.cellfleet.api.Command;
import io.cellfleet.api.ElementKey;
import io.cellfleet.api.StoredMap;
import io.cellfleet.api.StoredValue;
import java.lang.management.ManagementFactory;
import java.lang.ref.Reference;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicReference;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class StateAccessMeterTest {
  private static final int ACCESS_COUNT = 200;
  private static final String TEXT = "x".repeat(200_000);
  private static final long LIMIT_BYTES = 16 << 20;

  /** A read of {@link #TEXT} counts with its parser's buffers, at 5 bytes per character. */
  private static final long LARGE_READ_LIMIT_BYTES = 11L * ACCESS_COUNT * TEXT.length() / 2;

  /** Keeps the JIT compiler from eliminating an allocation. */
  private static final AtomicReference<byte[]> GARBAGE = new AtomicReference<>();

  /** Each method makes the runtime allocate more than the limit, and allocates little itself. */
  @Cell("text")
  public record TextCell(CellContext context) {
    @Command
    public void rewriteValue() throws InterruptedException {
      StoredValue<String> value = context.openValue("value", String.class, "");
      repeatAccess(1, () -> value.set(TEXT));
    }

    @Command
    public void rewriteEntry() throws InterruptedException {
      StoredMap<Long, String> map = openMap("");
      repeatAccess(1, () -> map.put(1L, TEXT));
    }

    @Command
    public void updateSmallEntry() throws InterruptedException {
      StoredMap<Long, String> map = openMap("small");
      repeatAccess(500, () -> map.put(1L, map.get(1L).orElseThrow()));
    }

    @Command
    public void scanSmallEntries() throws InterruptedException {
      StoredMap<Long, String> map = openMap("small");
      repeatAccess(500, () -> map.scanFirst(1));
    }

    @Command
    public void readAndRewriteValue() throws InterruptedException {
      StoredValue<String> value = context.openValue("value", String.class, TEXT);
      repeatAccess(1, () -> value.set(value.get()));
    }

    @Command
    public void readAndRewriteEntry() throws InterruptedException {
      StoredMap<Long, String> map = openMap(TEXT);
      repeatAccess(1, () -> map.put(1L, map.get(1L).orElseThrow()));
    }

    @Command
    public void scanEntries() throws InterruptedException {
      StoredMap<Long, String> map = openMap(TEXT);
      repeatAccess(1, () -> map.scanFirst(1));
    }

    record Rows(List<List<Integer>> rows) {}

    record Count(int count) {}

    record Instants(Optional<Map<String, Instant>> byName) {}

    @Command
    public void storeRows(Count size) {
      openRows().set(new Rows(Collections.nCopies(size.count(), List.of(1, 2))));
    }

    @Command
    public void storeInstants(Count size) {
      Map<String, Instant> byName =
          IntStream.range(0, size.count())
              .boxed()
              .collect(toMap(String::valueOf, _ -> Instant.EPOCH));
      context
          .openMap("instants", Long.class, Instants.class)
          .put(1L, new Instants(Optional.of(byName)));
    }

    /** Sleeps so that the watchdog observes the call before and after its read. */
    @Command
    public Count readRows() throws InterruptedException {
      Thread.sleep(Watchdog.TICK_INTERVAL.multipliedBy(5));
      var size = new Count(openRows().get().rows().size());
      Thread.sleep(Duration.ofSeconds(10));
      return size;
    }

    /** Its constructor makes 64 KiB of garbage, and lets the watchdog observe a read. */
    record Address(@ElementKey long id) {
      Address {
        GARBAGE.set(new byte[64 << 10]);
        LockSupport.parkNanos(Duration.ofMillis(1).toNanos());
      }
    }

    record Addresses(List<Address> addresses) {}

    @Command
    public void storeAddresses(Count size) {
      openAddresses().set(new Addresses(Collections.nCopies(size.count(), new Address(1))));
    }

    @Command
    public Count readAddresses() {
      return new Count(openAddresses().get().addresses().size());
    }

    /** Its constructor makes 1 KiB of garbage for each element. */
    record CheckedRows(List<Integer> rows) {
      CheckedRows {
        rows.forEach(_ -> GARBAGE.set(new byte[1024]));
      }
    }

    /** The constructor sees an empty list, so that the command itself allocates little. */
    @Command
    public void storeCheckedRows(Count size) {
      var value = new CheckedRows(new ArrayList<>());
      value.rows().addAll(Collections.nCopies(size.count(), 1));
      context.openValue("checkedRows", CheckedRows.class, new CheckedRows(List.of())).set(value);
    }

    record Series(long step) {}

    /** Its constructor makes up to 1 GiB of garbage, and lets the watchdog observe that. */
    record CheckedSeries(long step) {
      CheckedSeries {
        for (int count = 0; step == 0 && count < 1024; count++) {
          GARBAGE.set(new byte[1 << 20]);
          LockSupport.parkNanos(Duration.ofMillis(5).toNanos());
        }
      }
    }

    @Command
    public void storeSeries() {
      context.openValue("series", Series.class, new Series(1)).set(new Series(0));
    }

    @Command
    public CheckedSeries readSeries() {
      return context.openValue("series", CheckedSeries.class, new CheckedSeries(1)).get();
    }

    private StoredValue<Addresses> openAddresses() {
      return context.openValue("addresses", Addresses.class, new Addresses(List.of()));
    }

    private StoredValue<Rows> openRows() {
      return context.openValue("rows", Rows.class, new Rows(List.of()));
    }

    @Command
    public void retainValues() throws InterruptedException {
      StoredValue<String> value = context.openValue("value", String.class, "");
      value.set(TEXT);
      retainReads(value::get);
    }

    @Command
    public void retainEntries() throws InterruptedException {
      StoredMap<Long, String> map = openMap(TEXT);
      retainReads(() -> map.get(1L));
    }

    @Command
    public void retainScans() throws InterruptedException {
      StoredMap<Long, String> map = openMap(TEXT);
      retainReads(() -> map.scanFirst(1));
    }

    private StoredMap<Long, String> openMap(String initialEntry) {
      StoredMap<Long, String> map = context.openMap("map", Long.class, String.class);
      map.put(1L, initialEntry);
      return map;
    }

    /** Retains 40 MB, and then waits for the watchdog. */
    private static void retainReads(Supplier<Object> read) throws InterruptedException {
      List<Object> values = Stream.generate(read).limit(ACCESS_COUNT).toList();
      try {
        Thread.sleep(Duration.ofSeconds(10));
      } finally {
        Reference.reachabilityFence(values);
      }
    }

    /** Sleeps so that the watchdog observes the call between its batches of accesses. */
    private static void repeatAccess(int batchSize, Runnable access) throws InterruptedException {
      for (int count = 0; count < ACCESS_COUNT * batchSize; count++) {
        access.run();
        if (count % batchSize == 0) {
          Thread.sleep(1);
        }
      }
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"rewriteValue", "rewriteEntry", "updateSmallEntry", "scanSmallEntries"})
  void allocationOfTheRuntimeDoesNotCountTowardsTheLimit(String method) {
    assertThat(callMethod(method, LIMIT_BYTES)).isEqualTo("{}");
  }

  @ParameterizedTest
  @ValueSource(strings = {"retainValues", "retainEntries", "retainScans"})
  void decodedValuesCountTowardsTheLimit(String method) {
    assertThat(callMethod(method, LIMIT_BYTES)).contains("cell_memory_exceeded");
  }

  @ParameterizedTest
  @ValueSource(strings = {"readAndRewriteValue", "readAndRewriteEntry", "scanEntries"})
  void largeReadsBelowTheLimitSucceed(String method) {
    assertThat(callMethod(method, LARGE_READ_LIMIT_BYTES)).isEqualTo("{}");
  }

  @Test
  void valueCountsWhileItIsDecoded() {
    var meter = new StateAccessMeter();
    var threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
    long initialBytes = threads.getCurrentThreadAllocatedBytes();
    Supplier<Long> decoder =
        () -> {
          byte[] incompleteValue = new byte[1 << 20];
          try {
            return meter.computeCountedBytes(
                threads.getCurrentThreadAllocatedBytes(), initialBytes);
          } finally {
            Reference.reachabilityFence(incompleteValue);
          }
        };

    long firstBytes = meter.measureAccess(() -> meter.measureDecoding(1 << 20, true, decoder));
    long secondBytes = meter.measureAccess(() -> meter.measureDecoding(1 << 20, true, decoder));

    assertThat(firstBytes).isBetween(1L << 20, 3L << 19);
    assertThat(secondBytes).isBetween(2L << 20, 5L << 19);
  }

  @Test
  void acceptsOnlyValueThatOneCallCanRead() {
    try (TestHost host = createHost(LIMIT_BYTES)) {
      assertThat(host.callMethod("text/1/storeRows", "{'count':50000}")).isEqualTo("{}");

      assertThat(host.callMethod("text/1/storeRows", "{'count':400000}"))
          .contains("cell_value_too_large", "'rows'");

      assertThat(host.callMethod("text/1/readRows", "")).isEqualTo("{'count':50000}");
    }
  }

  @Test
  void readsAcceptedValueWhoseConstructorsMakeMoreGarbageThanTheLimit() {
    try (TestHost host = createHost(LIMIT_BYTES)) {
      assertThat(host.callMethod("text/1/storeAddresses", "{'count':600}")).isEqualTo("{}");

      assertThat(host.callMethod("text/1/storeAddresses", "{'count':10000}"))
          .contains("cell_value_too_large", "'addresses'");

      assertThat(host.callMethod("text/1/readAddresses", "")).isEqualTo("{'count':600}");
    }
  }

  @Test
  void refusesValueWhoseOutermostConstructorExceedsTheLimit() {
    try (TestHost host = createHost(LIMIT_BYTES)) {
      assertThat(host.callMethod("text/1/storeCheckedRows", "{'count':8000}")).isEqualTo("{}");

      assertThat(host.callMethod("text/1/storeCheckedRows", "{'count':14500}"))
          .contains("cell_value_too_large", "'checkedRows'");
    }
  }

  @Test
  void stopsOneConstructorThatExceedsTheLimitInASmallValue() {
    try (TestHost host = createHost(LIMIT_BYTES)) {
      assertThat(host.callMethod("text/1/storeSeries", "")).isEqualTo("{}");

      assertThat(host.callMethod("text/1/readSeries", "")).contains("cell_memory_exceeded");
    }
  }

  @Test
  void refusesMapEntryThatNoCallCanRead() {
    try (TestHost host = createHost(LIMIT_BYTES)) {
      assertThat(host.callMethod("text/1/storeInstants", "{'count':1000}")).isEqualTo("{}");

      assertThat(host.callMethod("text/1/storeInstants", "{'count':60000}"))
          .contains("cell_value_too_large", "'instants'");
    }
  }

  private static String callMethod(String method, long limitBytes) {
    try (TestHost host = createHost(limitBytes)) {
      return host.callMethod("text/1/" + method, "");
    }
  }

  private static TestHost createHost(long limitBytes) {
    Duration timeout = Duration.ofMinutes(1);
    return new TestHost(
        Application.fromClasses(List.of(TextCell.class)),
        new ExecutionLimits(timeout, timeout, timeout, limitBytes, 1));
  }
}
