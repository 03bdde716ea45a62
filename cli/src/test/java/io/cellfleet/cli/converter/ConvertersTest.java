package io.cellfleet.cli.converter;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.time.Duration;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import picocli.CommandLine.ITypeConverter;
import picocli.CommandLine.TypeConversionException;

class ConvertersTest {
  @ParameterizedTest
  @CsvSource({"150ms, PT0.15S", "2s, PT2S", "1.5 S, PT1.5S", "5m, PT5M", "1h, PT1H", "0, PT0S"})
  void parsesDuration(String text, Duration expected) {
    assertThat(new DurationConverter().convert(text)).isEqualTo(expected);
  }

  @ParameterizedTest
  @ValueSource(strings = {"", "2", "-1s", "s", "2 weeks", "99999999999h", "1M", "1.5 M", "1mo"})
  void rejectsInvalidDuration(String text) {
    assertRejected(new DurationConverter(), text);
  }

  @ParameterizedTest
  @ValueSource(strings = {"512MiB", "512mb", "512Mi", "512 m", "0.5GiB", "524288k", "536870912"})
  void parsesEverySpellingOfOneSize(String text) {
    assertThat(new ByteSizeConverter().convert(text)).isEqualTo(512L << 20);
  }

  @ParameterizedTest
  @ValueSource(strings = {"", "MiB", "-1k", "1,5g", "5 bits", "8388608TiB"})
  void rejectsInvalidSize(String text) {
    assertRejected(new ByteSizeConverter(), text);
  }

  @ParameterizedTest
  @CsvSource({"0.0.0.0:80, 0.0.0.0", "[::1]:80, ::1", ":80, 127.0.0.1", "80, 127.0.0.1"})
  void parsesSocketAddress(String text, String expectedHost) {
    assertThat(new SocketAddressConverter().convert(text))
        .isEqualTo(new InetSocketAddress(InetAddress.ofLiteral(expectedHost), 80));
  }

  @ParameterizedTest
  @ValueSource(strings = {"", "localhost", "localhost:", "localhost:65536", "http://localhost:80"})
  void rejectsInvalidSocketAddress(String text) {
    assertRejected(new SocketAddressConverter(), text);
  }

  @ParameterizedTest
  @ValueSource(strings = {"8280", ":8280", "127.0.0.1:8280", "http://127.0.0.1:8280/"})
  void parsesEverySpellingOfOneAdminUrl(String text) {
    assertThat(new AdminUrlConverter().convert(text))
        .isEqualTo(URI.create("http://127.0.0.1:8280"));
  }

  @ParameterizedTest
  @ValueSource(strings = {"", "s3://bucket", "localhost:port", "local host:80", "localhost/?a=b"})
  void rejectsInvalidAdminUrl(String text) {
    assertRejected(new AdminUrlConverter(), text);
  }

  private static void assertRejected(ITypeConverter<?> converter, String text) {
    assertThatThrownBy(() -> converter.convert(text))
        .isInstanceOf(TypeConversionException.class)
        .hasMessageContaining("'" + text + "'");
  }
}
