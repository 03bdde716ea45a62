package io.cellfleet.executor.codec;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import io.cellfleet.api.InvalidArgumentException;
import java.math.BigDecimal;
import java.nio.charset.Charset;
import java.time.Duration;
import java.time.Instant;
import java.time.LocalDate;
import java.util.Map;
import java.util.Optional;
import java.util.UUID;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** An argument reaches cell code with the value that the client sent, or not at all. */
class ArgumentCodecTest {
  record Scalars(
      Optional<String> text,
      Optional<Boolean> flag,
      Optional<Integer> count,
      Optional<Long> total,
      Optional<Double> ratio,
      Optional<BigDecimal> price,
      Optional<UUID> id,
      Optional<Instant> time,
      Optional<LocalDate> date,
      Optional<Duration> duration) {}

  record Counts(Map<String, Integer> counts) {}

  private static final ArgumentCodec QUERY = ArgumentCodec.forQueryString(Scalars.class);
  private static final ArgumentCodec BODY = ArgumentCodec.forJsonBody(Scalars.class);
  private static final ArgumentCodec MAP_BODY = ArgumentCodec.forJsonBody(Counts.class);

  @ParameterizedTest
  @ValueSource(
      strings = {
        "text=caf%E9",
        "text=café",
        "text=%C0%AF",
        "text=%ED%A0%80",
        "text=%",
        "text=%4",
        "text=%zz",
        "text=%+1",
        "text=%-0",
        "text=a&text=a",
        "flag=yes",
        "flag",
        "count=2147483648",
        "count=1.5",
        "count=1e2",
        "count=0x10",
        "count=",
        "total=9223372036854775808",
        "ratio=7d",
        "ratio=7f",
        "ratio=0x1p3",
        "ratio=NaN",
        "ratio=1e999",
        "ratio=1e-999",
        "ratio=1,5",
        "price=1,000",
        "price=1e1001",
        "id=1-2-3-4-5",
        "id=12345678-1234-1234-1234-12345678901",
        "id=912345678-1234-1234-1234-12345678901",
        "id=%2B2345678-1234-1234-1234-123456789012",
        "time=2016-12-31T23:59:60Z",
        "time=2027-02-30T09:30:00Z",
        "time=2027-02-30T09:30Z",
        "time=2027-03-04T09:30",
        "time=2027-03-04T09:30+1",
        "time=2027-03-04T09:30:00.1234567891Z",
        "date=2027-02-30",
        "date=27-03-04",
        "duration=P1M",
        "duration=PT0.1234567891S",
        "duration=P999999999999999999D"
      })
  void refusesMalformedQueryParameter(String query) {
    assertRefused(QUERY, encodeBytes(query));
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "{'text':'café'}",
        "{'text':'\300\257'}",
        "{'text':'\355\240\275\355\270\200'}",
        "{'text':'\364\220\200\200'}",
        "{'text':'\\ud800'}",
        "{'text':'\\u00g1'}",
        "{'text':1}",
        "{'text':null,'text':'a'}",
        "{'count':1.0}",
        "{'count':'1'}",
        "{'count':010}",
        "{'count':4294967297}",
        "{'ratio':1e-999}",
        "{'price':''}",
        "{'price':'19,90'}",
        "{'flag':1}",
        "{}{}",
        "null"
      })
  void refusesMalformedBody(String body) {
    assertRefused(BODY, encodeBytes(body));
  }

  @ParameterizedTest
  @ValueSource(
      strings = {"'\\ud800':1", "'\\ude00':1", "'\\ud800a':1", "'\300\257':1", "'a':1,'\\u0061':2"})
  void refusesMalformedMapKey(String entries) {
    assertRefused(MAP_BODY, encodeBytes("{'counts':{" + entries + "}}"));
  }

  @Test
  void decodesEscapedMapKeys() {
    assertThat(
            MAP_BODY.decodeArgument(
                encodeBytes("{'counts':{'\\ud83d\\ude00':1,'a':2,'\\u0000a':3,'\\u00ffa':4}}")))
        .isEqualTo(new Counts(Map.of("😀", 1, "a", 2, "\0a", 3, "ÿa", 4)));
  }

  @ParameterizedTest
  @ValueSource(strings = {"UTF-16", "UTF-16LE", "UTF-32"})
  void refusesBodyInAnotherEncoding(String charsetName) {
    assertRefused(BODY, ByteString.copyFrom("{}", Charset.forName(charsetName)));
  }

  @Test
  void refusesQuotedDecimalAboveLengthLimit() {
    assertRefused(BODY, encodeBytes("{'price':'" + "9".repeat(1001) + "'}"));
  }

  @Test
  void skipsByteOrderMark() {
    assertThat(BODY.decodeArgument(encodeBytes("\357\273\277{'count':1}")))
        .isEqualTo(QUERY.decodeArgument(encodeBytes("count=1")));
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          {'price':'19.90'}                             | {'price':19.90}
          {'price':0.12345678901234567890}              | {'price':0.12345678901234567890}
          {'total':9007199254740993}                    | {'total':9007199254740993}
          {'ratio':-0e5}                                | {'ratio':-0.0}
          {'time':'2027-03-04T09:30Z'}                  | {'time':'2027-03-04T09:30:00Z'}
          {'time':'2027-03-04 09:30:00Z'}               | {'time':'2027-03-04T09:30:00Z'}
          {'time':'2027-03-04T09:30+01:00'}             | {'time':'2027-03-04T08:30:00Z'}
          {'time':'-1000000000-01-01T00:00:00Z'}        | {'time':'-1000000000-01-01T00:00:00Z'}
          {'duration':'-PT0.5S'}                        | {'duration':'PT-0.5S'}
          {'id':'ABCDEF00-1234-1234-1234-123456789012'} | {'id':'abcdef00-1234-1234-1234-123456789012'}
          """)
  void keepsValueOfValidBody(String body, String expected) {
    assertThat(BODY.encodeArgument(BODY.decodeArgument(encodeBytes(body))))
        .isEqualTo(encodeBytes(expected));
  }

  private static void assertRefused(ArgumentCodec codec, ByteString argument) {
    assertThatThrownBy(() -> codec.decodeArgument(argument))
        .isInstanceOf(InvalidArgumentException.class);
  }

  /** Each character stands for one byte, and a single quote for a double quote. */
  private static ByteString encodeBytes(String text) {
    return ByteString.copyFrom(text.replace('\'', '"'), ISO_8859_1);
  }
}
