package io.cellfleet.server.http;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.primitives.Bytes;
import io.cellfleet.server.testing.RawHttpClient;
import io.cellfleet.server.testing.RawHttpClient.Response;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.util.Arrays;
import java.util.Collections;
import java.util.zip.GZIPOutputStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The fake node echoes the argument of each command. */
final class ContentEncodingTest extends HttpServerFixture {
  private static final String JSON = "{\"count\":1}";

  @ParameterizedTest
  @ValueSource(strings = {"gzip", "GZIP", "x-gzip", "identity, gzip"})
  void decodesGzipBody(String encoding) throws IOException {
    assertThat(sendBody(encoding, compressText(JSON)).body()).isEqualTo(JSON);
  }

  @Test
  void decodesEveryGzipMember() throws IOException {
    assertThat(sendBody("gzip", Bytes.concat(compressText("12"), compressText("34"))).body())
        .isEqualTo("1234");
  }

  @ParameterizedTest
  @ValueSource(strings = {"identity", "UTF-8", ""})
  void passesUnencodedBodyThrough(String encoding) throws IOException {
    assertThat(sendBody(encoding, JSON.getBytes(UTF_8)).body()).isEqualTo(JSON);
  }

  @Test
  void appliesBodyLimitToDecodedSize() throws IOException {
    String largest = "1".repeat((int) HttpLimits.DEFAULT.maxBodyBytes());

    assertThat(sendBody("gzip", compressText(largest)).body()).hasSameSizeAs(largest);
    assertProblem(sendBody("gzip", compressText(largest + "1")), 413, "body_too_large");
    assertProblem(sendBody("gzip", repeatBytes(compressText(largest), 900)), 413, "body_too_large");
    assertThat(node.clientRequests).hasSize(1);
  }

  @Test
  void refusesInvalidGzipWithoutRunningCommand() throws IOException {
    byte[] valid = compressText(JSON);
    byte[] wrongChecksum = valid.clone();
    wrongChecksum[valid.length - 8] ^= 1;

    for (byte[] body :
        Arrays.asList(
            JSON.getBytes(UTF_8),
            Arrays.copyOf(valid, valid.length - 1),
            wrongChecksum,
            repeatBytes(compressText(""), 100_000))) {
      Response response = sendBody("gzip", body);
      assertProblem(response, 400, "malformed_request");
      assertThat(response.body()).contains("not valid gzip");
    }
    assertThat(node.clientRequests).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(strings = {"br", "deflate", "gzip, gzip"})
  void namesUnsupportedEncoding(String encoding) throws IOException {
    Response response = sendBody(encoding, compressText(JSON));

    assertProblem(response, 415, "unsupported_encoding");
    assertThat(response.body()).contains(encoding);
    assertThat(response.headers()).containsEntry("Accept-Encoding", "gzip");
  }

  private Response sendBody(String encoding, byte[] body) throws IOException {
    RawHttpClient client = openConnection();
    client.sendText(
        "%s HTTP/1.1\r\nHost: localhost\r\nContent-Encoding: %s\r\nContent-Length: %d\r\n\r\n"
            .formatted(COMMAND, encoding, body.length));
    return client.sendBytes(body).readResponse();
  }

  private static byte[] repeatBytes(byte[] bytes, int count) {
    return Bytes.concat(Collections.nCopies(count, bytes).toArray(byte[][]::new));
  }

  private static byte[] compressText(String text) throws IOException {
    var bytes = new ByteArrayOutputStream();
    try (var output = new GZIPOutputStream(bytes)) {
      output.write(text.getBytes(UTF_8));
    }
    return bytes.toByteArray();
  }
}
