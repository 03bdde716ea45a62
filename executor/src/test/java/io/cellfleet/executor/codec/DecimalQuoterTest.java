package io.cellfleet.executor.codec;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import java.math.BigDecimal;
import java.util.List;
import java.util.Map;
import java.util.Optional;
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
        "{'total':{'total':1},'lines':3,'taxes':{'a':'b'}}"
      })
  void quotesOnlyDecimals(String template) {
    String json = template.replace('\'', '"');

    ByteString quoted =
        DecimalQuoter.findQuoter(Invoice.class)
            .orElseThrow()
            .quoteDecimals(ByteString.copyFromUtf8(json.replace("`", "")));

    assertThat(quoted.toStringUtf8()).isEqualTo(json.replace('`', '"'));
  }

  @Test
  void typeWithoutDecimalHasNoQuoter() {
    assertThat(DecimalQuoter.findQuoter(Count.class)).isEmpty();
  }
}
