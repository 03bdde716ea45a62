package io.cellfleet.executor;

import static java.util.Collections.nCopies;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import com.sun.management.ThreadMXBean;
import io.cellfleet.api.ElementKey;
import io.cellfleet.api.StoredAs;
import io.cellfleet.core.proto.ApplicationSchema;
import io.cellfleet.core.proto.RecordedSchema;
import io.cellfleet.executor.codec.RecordSources;
import io.cellfleet.executor.codec.StoredMembers;
import io.cellfleet.executor.codec.ValueCodec;
import java.lang.management.ManagementFactory;
import java.util.List;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** All that a read allocates while it decodes counts towards the call's allocation limit. */
class UnknownMemberAllocationTest {
  private static final ThreadMXBean THREADS = (ThreadMXBean) ManagementFactory.getThreadMXBean();
  private static final int SALE_COUNT = 40_000;
  private static final ByteString KEY = ByteString.copyFromUtf8("key");
  private static final StoredMembers MEMBERS =
      new StoredMembers(
          ApplicationSchema.newBuilder().addReplacedPaths("shop.sales.items.buyer").build(),
          RecordedSchema.getDefaultInstance());

  record Sale(@ElementKey String sku, long quantity) {}

  record Sales(List<Sale> items) {}

  record FullSale(@ElementKey String sku, long quantity, long buyer) {}

  record FullSales(List<FullSale> items) {}

  @ParameterizedTest
  @ValueSource(ints = {100, SALE_COUNT})
  void removedFieldDoesNotRaiseTheAllocationOfARead(int keyCount) {
    ByteString json = encodeSales(keyCount);
    long fullBytes = measureRead(json, FullSales.class);

    assertThat(measureRead(json, Sales.class)).isLessThan(fullBytes * 3 / 2);
  }

  @ParameterizedTest
  @ValueSource(strings = {"readOtherState", "writeOtherState", "readSameState"})
  void secondAccessDoesNotIndexALargeList(String access) {
    ByteString json = encodeSales(100);
    long readBytes = measureRead(json, Sales.class);
    var meter = new StateAccessMeter();
    var sources = RecordSources.forCommand();
    RecordSources.StateView sales = createView(sources, "sales", Sales.class);
    RecordSources.StateView other = createView(sources, "other", Sales.class);
    ValueCodec<Sales> codec = ValueCodec.forState(Sales.class);
    var _ = meter.decodeState(codec, KEY, json, "sales", sales);
    long startBytes = THREADS.getCurrentThreadAllocatedBytes();

    var _ =
        switch (access) {
          case "readOtherState" -> meter.decodeState(codec, KEY, json, "other", other);
          case "writeOtherState" ->
              codec.encodeState(KEY, new Sales(List.of(new Sale("a", 1))), null, other);
          default -> meter.decodeState(codec, KEY, json, "sales", sales);
        };

    assertThat(THREADS.getCurrentThreadAllocatedBytes() - startBytes)
        .isLessThan(access.startsWith("read") ? readBytes * 3 / 2 : readBytes / 2);
  }

  @ParameterizedTest
  @ValueSource(ints = {100, SALE_COUNT})
  void removedFieldDoesNotMultiplyTheAllocationOfARewrite(int keyCount) {
    ByteString json = encodeSales(keyCount);
    long fullBytes = measureRewrite(json, FullSales.class, FullSales::items, FullSales::new);

    assertThat(measureRewrite(json, Sales.class, Sales::items, Sales::new))
        .isLessThan(2 * fullBytes);
  }

  private static <T, E> long measureRewrite(
      ByteString json, Class<T> type, Function<T, List<E>> getter, Function<List<E>, T> factory) {
    ValueCodec<T> codec = ValueCodec.forState(type);
    RecordSources.StateView sources = createView(RecordSources.forCommand(), "sales", type);
    long startBytes = THREADS.getCurrentThreadAllocatedBytes();
    T value = new StateAccessMeter().decodeState(codec, KEY, json, "sales", sources);
    var _ = codec.encodeState(KEY, factory.apply(getter.apply(value)), json, sources);
    return THREADS.getCurrentThreadAllocatedBytes() - startBytes;
  }

  private static RecordSources.StateView createView(
      RecordSources sources, String stateName, Class<?> type) {
    return sources.createView(
        ByteString.copyFromUtf8(stateName), type, MEMBERS.forState("shop", stateName, null));
  }

  private static ByteString encodeSales(int keyCount) {
    List<FullSale> items =
        IntStream.range(0, SALE_COUNT)
            .mapToObj(index -> new FullSale("s" + index % keyCount, 1, index))
            .toList();
    return ValueCodec.forState(FullSales.class).encodeValue(new FullSales(items), null);
  }

  private static final String NAME_PART = "abcdefghijklmnopqrstuvwxyzABCDEFGHIJKLMNOPQRSTUVWX";
  private static final String NAME_HALF =
      NAME_PART + NAME_PART + NAME_PART + NAME_PART + NAME_PART + NAME_PART + NAME_PART + NAME_PART;
  private static final String LONG_NAME = NAME_HALF + NAME_HALF;

  /** A copy of the name would be several times larger than all else that a read allocates. */
  record Flag(@ElementKey @StoredAs(LONG_NAME) boolean value) {}

  record Flags(List<Flag> items) {}

  @Test
  void readCopiesNoDeclaredMemberName() {
    int flagCount = 10_000;
    ByteString json =
        ValueCodec.forState(Flags.class)
            .encodeValue(new Flags(nCopies(flagCount, new Flag(true))), null);

    // The parser has one copy of the document.
    long objectBytes = measureRead(json, Flags.class) - json.size();

    assertThat(objectBytes / flagCount).isLessThan(LONG_NAME.length());
  }

  private static long measureRead(ByteString json, Class<?> type) {
    ValueCodec<?> codec = ValueCodec.forState(type);
    RecordSources.StateView sources = createView(RecordSources.forCommand(), "sales", type);
    long startBytes = THREADS.getCurrentThreadAllocatedBytes();
    var _ = new StateAccessMeter().decodeState(codec, KEY, json, "sales", sources);
    return THREADS.getCurrentThreadAllocatedBytes() - startBytes;
  }
}
