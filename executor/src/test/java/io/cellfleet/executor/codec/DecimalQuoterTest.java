package io.cellfleet.executor.codec;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import com.sun.management.ThreadMXBean;
import java.lang.management.ManagementFactory;
import java.math.BigDecimal;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class DecimalQuoterTest {
  record Line(String name, long count, double weight, Optional<BigDecimal> price) {}

  record Invoice(BigDecimal total, List<Line> lines, Map<String, List<BigDecimal>> taxes) {}

  record Count(long count, List<Double> weights) {}

  /** A backquote marks where a quote is expected. The last two come from another version. */
  @ParameterizedTest
  @ValueSource(
      strings = {
        "{'total':`12345678901234567890.10`,'lines':[],'taxes':{}}",
        "{'lines':[{'name':'é😀\\':1','count':2,'weight':0.5,'price':`-1E+3`},{'count':1}],'total':`0`}",
        "{'taxes':{'total':[`1.0`,`-2E-7`],'thé':[]}}",
        "{'other':{'total':1.5},'total':`7`}",
        "{'total':{'total':1},'lines':3,'taxes':{'a':'b','c':['n/a']}}"
      })
  void convertsOnlyDecimals(String template) {
    String json = template.replace('\'', '"');

    var numbers = ByteString.copyFromUtf8(json.replace("`", ""));
    var strings = ByteString.copyFromUtf8(json.replace('`', '"'));
    DecimalQuoter quoter = DecimalQuoter.findQuoter(Invoice.class).orElseThrow();

    assertThat(quoter.quoteDecimals(numbers).toStringUtf8()).isEqualTo(strings.toStringUtf8());
    assertThat(quoter.quoteDecimals(strings)).isEqualTo(strings);
    assertThat(quoter.unquoteDecimals(strings).toStringUtf8()).isEqualTo(numbers.toStringUtf8());
  }

  @Test
  void typeWithoutDecimalHasNoQuoter() {
    assertThat(DecimalQuoter.findQuoter(Count.class)).isEmpty();
  }

  record Series(Map<String, BigDecimal> prices, List<BigDecimal> history, String note) {}

  @Test
  void quotesDecimalsAcrossTheBuffersOfALargeResult() {
    List<String> formats =
        List.of("<%d>", "<-%d.50>", "<0.%d>", "<-0.0%d>", "<1.%dE+7>", "<%dE-12>");
    var random = new Random(1);
    Supplier<String> decimals =
        () ->
            formats
                .get(random.nextInt(formats.size()))
                .formatted(random.nextInt(1 << random.nextInt(20)));
    String template =
        "{\"prices\":{%s},\"history\":[%s],\"note\":\"1\"}"
            .formatted(
                IntStream.range(0, 200_000)
                    .mapToObj(index -> "\"é" + index + "\":" + decimals.get())
                    .collect(joining(",")),
                Stream.generate(decimals).limit(400_000).collect(joining(",")));

    ByteString quoted = quoteSeries(ByteString.copyFromUtf8(template.replaceAll("[<>]", "")));

    assertThat(quoted).isEqualTo(ByteString.copyFromUtf8(template.replaceAll("[<>]", "\"")));
  }

  /** No budget covers what an I/O thread allocates in addition to the response. */
  @Test
  void copiesALargeResultOnce() {
    var json =
        ByteString.copyFromUtf8(
            "{\"note\":\"%s\",\"prices\":{\"a\":1}}".formatted("x".repeat(16 << 20)));
    var threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
    var _ = quoteSeries(json);
    long startBytes = threads.getCurrentThreadAllocatedBytes();

    assertThat(quoteSeries(json).size()).isEqualTo(json.size() + 2);

    assertThat(threads.getCurrentThreadAllocatedBytes() - startBytes)
        .isLessThan(json.size() * 5L / 4);
  }

  private static ByteString quoteSeries(ByteString json) {
    return DecimalQuoter.findQuoter(Series.class).orElseThrow().quoteDecimals(json);
  }
}
