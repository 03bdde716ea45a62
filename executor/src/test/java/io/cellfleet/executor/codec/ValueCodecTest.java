package io.cellfleet.executor.codec;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatNoException;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import com.sun.management.ThreadMXBean;
import io.cellfleet.api.ElementKey;
import io.cellfleet.api.Range;
import java.lang.management.ManagementFactory;
import java.math.BigDecimal;
import java.time.Duration;
import java.time.Instant;
import java.time.LocalDate;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.UUID;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ValueCodecTest {
  enum Color {
    RED
  }

  record OldLine(@ElementKey long quantity, Optional<String> note) {}

  record OldOrder(OldLine first, List<OldLine> lines, Map<String, OldLine> linesBySku) {}

  record NewLine(
      @Range(min = 5) long quantity,
      int count,
      boolean gift,
      String label,
      List<String> tags,
      Optional<Color> color) {}

  record Scalars(
      double ratio,
      BigDecimal price,
      UUID id,
      Instant time,
      LocalDate date,
      Duration duration,
      Color color,
      boolean flag) {}

  record Labels(Map<String, List<String>> labels) {}

  private static ByteString toJson(String text) {
    return ByteString.copyFromUtf8(text.replace('\'', '"'));
  }

  private static String encodeValue(Object value, ByteString previousJson) {
    return new ValueCodec<>(value.getClass())
        .encodeValue(value, previousJson)
        .toStringUtf8()
        .replace('"', '\'');
  }

  @Test
  void readsAndWritesReleasedScalarFormat() {
    String json =
        "{'ratio':0.1,'price':1.10,'id':'00000000-0000-0001-0000-000000000002',"
            + "'time':'1970-01-01T00:00:00Z','date':'1970-01-01','duration':'PT1M',"
            + "'color':'RED','flag':true}";
    Scalars value =
        new Scalars(
            0.1,
            new BigDecimal("1.10"),
            new UUID(1, 2),
            Instant.EPOCH,
            LocalDate.EPOCH,
            Duration.ofMinutes(1),
            Color.RED,
            true);
    assertThat(encodeValue(value, null)).isEqualTo(json);
    assertThat(new ValueCodec<>(Scalars.class).decodeValue(toJson(json), "state")).isEqualTo(value);
  }

  @Test
  void readsAddedFieldsAsZeroValuesAndIgnoresRemovedFields() {
    assertThat(
            new ValueCodec<>(NewLine.class)
                .decodeValue(toJson("{'quantity':1,'removed':[{}]}"), "state"))
        .isEqualTo(new NewLine(1, 0, false, "", List.of(), Optional.empty()));
  }

  @Test
  void failsOnStoredValueOfAnotherType() {
    assertThatThrownBy(
            () -> new ValueCodec<>(OldLine.class).decodeValue(toJson("{'quantity':'x'}"), "lines"))
        .isInstanceOf(IllegalStateException.class)
        .hasMessageContainingAll("'lines'", "quantity: expected");
  }

  @Test
  void rewriteKeepsUnknownFieldsAndDropsClearedFields() {
    ByteString previous =
        toJson("{'quantity':1,'note':'n','tax':{'rates':[0.12345678901234567890]}}");
    assertThat(encodeValue(new OldLine(2, Optional.empty()), previous))
        .isEqualTo("{'quantity':2,'tax':{'rates':[0.12345678901234567890]}}");
  }

  @Test
  void rewriteKeepsUnknownFieldsOfNestedRecords() {
    ByteString previous =
        toJson(
            "{'first':{'quantity':1,'x':1},'lines':[{'quantity':1,'x':2},{'quantity':2,'x':3}],"
                + "'linesBySku':{'a':{'quantity':1,'x':4},'b':{'quantity':1,'x':5}}}");
    OldLine line = new OldLine(2, Optional.empty());
    OldLine added = new OldLine(3, Optional.empty());
    assertThat(encodeValue(new OldOrder(line, List.of(line, added), Map.of("b", line)), previous))
        .isEqualTo(
            "{'first':{'quantity':2,'x':1},'lines':[{'quantity':2,'x':3},{'quantity':3}],"
                + "'linesBySku':{'b':{'quantity':2,'x':5}}}");
  }

  @Test
  void refusesTwoNewElementsWithTheKeyOfOneStoredElement() {
    ByteString previous = toJson("{'first':{'quantity':1},'lines':[{'quantity':2,'x':3}]}");
    OldLine line = new OldLine(2, Optional.empty());
    StateMembers members = StoredMembers.NONE.forState("shop", "order", null);
    var state = RecordSources.forCommand().createView(ByteString.EMPTY, OldOrder.class, members);
    var order = new OldOrder(line, List.of(line, line), Map.of());
    var _ =
        ValueCodec.forState(OldOrder.class).encodeState(ByteString.EMPTY, order, previous, state);

    assertThatThrownBy(() -> state.getAmbiguityCheck().finishCommand((_, _) -> {}))
        .isInstanceOf(NewerStateException.class)
        .hasMessageContaining(".lines.x");
  }

  @Test
  void refusesValuesThatCouldNotBeReadBack() {
    assertThatThrownBy(() -> encodeValue(Double.NaN, null)).hasMessageContaining("finite");
    assertThatThrownBy(() -> encodeValue("\ud800", null)).hasMessageContaining("Unicode");
    assertThatThrownBy(() -> encodeValue(new BigDecimal("9".repeat(2000)), null))
        .hasMessageContaining("length");
    assertThatThrownBy(() -> encodeValue(new Labels(Map.of("k".repeat(60_000), List.of())), null))
        .hasMessageContaining("length");
    assertThatThrownBy(() -> encodeValue(new Labels(null), null))
        .hasMessageContaining("Labels.labels is null");
  }

  @ParameterizedTest
  @ValueSource(classes = {Scalars.class, OldOrder.class, NewLine.class, Labels.class})
  void samplesAreValidArguments(Class<?> type) {
    ArgumentCodec codec = ArgumentCodec.forJsonBody(type);
    Random random = new Random(1);
    for (int count = 0; count < 100; count++) {
      assertThat(codec.decodeArgument(codec.createSample(random))).isInstanceOf(type);
    }
  }

  @Test
  void changedListElementKeepsUnknownFieldsByItsKey() {
    record Line(long quantity, @ElementKey String sku, @ElementKey int size) {}
    record Lines(List<Line> lines) {}
    ByteString previous =
        toJson(
            "{'lines':[{'quantity':5,'sku':'a','size':1,'x':1},"
                + "{'quantity':1,'sku':'a','size':2,'x':2}]}");
    assertThat(encodeValue(new Lines(List.of(new Line(5, "a", 2), new Line(1, "c", 1))), previous))
        .isEqualTo(
            "{'lines':[{'quantity':5,'sku':'a','size':2,'x':2},"
                + "{'quantity':1,'sku':'c','size':1}]}");
  }

  @Test
  void refusesStateWhoseListElementsHaveNoKey() {
    record Lines(List<NewLine> lines) {}
    record Orders(Optional<Map<String, Lines>> orders) {}
    record Rows(List<List<OldLine>> rows) {}
    record Groups(List<Map<String, OldLine>> groups) {}
    record LinesBySku(Map<String, NewLine> lines, OldOrder order, Labels labels) {}
    assertThatThrownBy(() -> ValueCodec.forState(Orders.class))
        .hasMessageContainingAll("NewLine", "no @ElementKey");
    assertThatThrownBy(() -> ValueCodec.forState(Rows.class)).hasMessageContaining("wrap");
    assertThatThrownBy(() -> ValueCodec.forState(Groups.class)).hasMessageContaining("wrap");
    assertThatNoException().isThrownBy(() -> ValueCodec.forState(LinesBySku.class));
    assertThat(encodeValue(new Lines(List.of()), null)).isEqualTo("{'lines':[]}");
  }

  @ParameterizedTest
  @ValueSource(strings = {"1", "-1.50e3", "'a\\'é'", "''", "true", "null", "[1,{}]", "{'y':[]}"})
  void rewriteKeepsUnknownValueOfEachJsonType(String json) {
    ByteString previous = toJson("{'x':%s,'quantity':1,'z':%s}".formatted(json, json));
    assertThat(encodeValue(new OldLine(2, Optional.empty()), previous))
        .isEqualTo("{'quantity':2,'x':%s,'z':%s}".formatted(json, json));
  }

  /** The allocation of a call is limited, and includes that of its writes. */
  @ParameterizedTest
  @ValueSource(strings = {"", ",'x':1"})
  void overwriteAllocatesLittlePerPreviousElement(String unknownMember) {
    int elementCount = 20_000;
    String element = "{'quantity':1" + unknownMember + "}";
    ByteString previous =
        toJson(
            "{'first':{'quantity':1},'lines':[%s],'linesBySku':{%s}}"
                .formatted(
                    String.join(",", Collections.nCopies(elementCount, element)),
                    IntStream.range(0, elementCount)
                        .mapToObj(index -> "'" + index % 100 + "':" + element)
                        .collect(Collectors.joining(","))));
    var empty = new OldOrder(new OldLine(1, Optional.empty()), List.of(), Map.of());
    String expected = encodeValue(empty, null);
    var threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
    long startBytes = threads.getCurrentThreadAllocatedBytes();

    String actual = encodeValue(empty, previous);

    assertThat((threads.getCurrentThreadAllocatedBytes() - startBytes) / elementCount)
        .isLessThan(500);
    assertThat(actual).isEqualTo(expected);
  }

  /** Jackson's hash of a name only adds its groups of 4 bytes after the first three. */
  @Test
  void readsMapWhoseKeysHaveEqualHashes() {
    Map<String, List<String>> labels = new LinkedHashMap<>();
    for (int options = 0; options < 1 << 14; options++) {
      var key = new StringBuilder("addon-bundle");
      for (int bit = 0; bit < 14; bit++) {
        key.append((options >> bit & 1) == 0 ? "/off" : "/yes");
      }
      labels.put(key.toString(), List.of());
    }
    var codec = new ValueCodec<>(Labels.class);
    ByteString json = codec.encodeValue(new Labels(labels), null);

    assertThat(codec.decodeValue(json, "labels").labels().keySet()).isEqualTo(labels.keySet());
  }

  @Test
  void readingMapAllocatesLittlePerKey() {
    int keyCount = 15_000;
    var codec = new ValueCodec<>(Labels.class);
    Map<String, List<String>> labels =
        IntStream.range(0, keyCount)
            .boxed()
            .collect(Collectors.toMap(index -> index + "x".repeat(90), _ -> List.of()));
    ByteString json = codec.encodeValue(new Labels(labels), null);
    var threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
    long startBytes = threads.getCurrentThreadAllocatedBytes();

    Labels actual = codec.decodeValue(json, "labels");

    assertThat((threads.getCurrentThreadAllocatedBytes() - startBytes) / keyCount).isLessThan(2000);
    assertThat(actual.labels()).hasSize(keyCount);
  }

  /** Generators choose a binary floating-point type for a number, and for the format decimal. */
  @Test
  void describesDecimalWithATypeThatKeepsEveryDigit() {
    assertThat(new SchemaRegistry().describeType(BigDecimal.class))
        .containsEntry("type", "string")
        .doesNotContainKey("format");
  }

  @Test
  void encodesResultInTheRequestedFormat() {
    record Offer(BigDecimal price, double weight, Optional<String> note) {}
    var codec = new ValueCodec<>(Offer.class);
    var offer = new Offer(new BigDecimal("1.10"), 0.5, Optional.empty());

    assertThat(codec.encodeResult(offer, new ResultFormat(true, false), _ -> {}))
        .isEqualTo(toJson("{'price':'1.10','weight':0.5}"));
    assertThat(codec.encodeResult(offer, new ResultFormat(false, true), _ -> {}))
        .isEqualTo(toJson("{'price':1.10,'weight':0.5,'note':null}"));
  }

  record LargeFlags(List<Boolean> flags) {}

  /** The result budget cannot refuse what is allocated before the first part of the result. */
  @Test
  void copiesNoListBeforeTheFirstPartOfAResult() {
    int flagCount = 2_000_000;
    var result = new LargeFlags(Collections.nCopies(flagCount, true));
    var codec = new ValueCodec<>(LargeFlags.class);
    var threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
    var _ = codec.encodeResult(result, ResultFormat.DEFAULT, _ -> {});
    List<Long> allocatedBytes = new ArrayList<>();
    long startBytes = threads.getCurrentThreadAllocatedBytes();

    var _ =
        codec.encodeResult(
            result,
            ResultFormat.DEFAULT,
            _ -> allocatedBytes.add(threads.getCurrentThreadAllocatedBytes()));

    assertThat(allocatedBytes.getFirst() - startBytes).isLessThan(flagCount);
  }
}
