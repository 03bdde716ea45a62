package io.cellfleet.server.http;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.Unpooled;
import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.handler.codec.http.FullHttpRequest;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpObjectAggregator;
import io.netty.handler.codec.http.HttpRequestDecoder;
import io.netty.handler.codec.http.HttpUtil;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

final class RequestScannerTest {
  private static final BearerToken TOKEN = new BearerToken("secret");
  private static final String QUERY =
      "GET /cells/a?b=c HTTP/1.1\r\nAuthorization: Bearer secret\r\n\r\n";
  private static final String COMMAND =
      "POST /cells/a HTTP/1.1\r\nauthorization: Bearer secret\r\nConnection: Keep-Alive\r\n"
          + "Idempotency-Key: k1\r\nContent-Length: 10\r\n\r\n0123456789";
  private static final List<String> UNUSUAL_HEADERS =
      List.of(
          "Transfer-Encoding: chunked",
          "Content-Length: 10",
          "Content-Length : 3",
          "Content-Length: +0",
          "Content-Length: 4294967296",
          "EXPECT: 100-continue",
          "Connection: keep-alive, close",
          "Authorization: Bearer other",
          " folded: line",
          "A: b\nContent-Length: 3");

  private final RequestScanner scanner = new RequestScanner("/cells/", TOKEN);

  @Test
  void acceptsOnlyWholeRequest() {
    for (String request : List.of(QUERY, COMMAND)) {
      assertThat(isAccepted(request)).isTrue();
      assertThat(isAccepted(request + "G")).isFalse();
      for (int length = 0; length < request.length(); length++) {
        assertThat(isAccepted(request.substring(0, length))).isFalse();
      }
    }
  }

  @Test
  void leavesUnusualRequestsToDecoder() {
    assertThat(UNUSUAL_HEADERS)
        .noneMatch(header -> isAccepted(insertHeader(QUERY, header)))
        .noneMatch(header -> isAccepted(insertHeader(COMMAND, header)));
    assertThat(
            List.of(
                QUERY.replace("GET", "HEAD"),
                QUERY.replace("1.1", "1.0"),
                QUERY.replace("/cells/", "/other/"),
                insertHeader(QUERY, "Long: " + "x".repeat(5_000))))
        .noneMatch(this::isAccepted);
  }

  @Test
  void agreesWithDecoderOnMutatedRequests() {
    var random = new SplittableRandom(1);
    int acceptedCount = 0;
    for (int index = 0; index < 100_000; index++) {
      var request = new StringBuilder(random.nextBoolean() ? QUERY : COMMAND);
      do {
        int start = random.nextInt(request.length());
        char inserted =
            random.nextBoolean()
                ? (char) random.nextInt(256)
                : "\r\n\t :0".charAt(random.nextInt(6));
        request.replace(
            start, start + random.nextInt(2), String.valueOf(inserted).repeat(random.nextInt(2)));
      } while (random.nextBoolean());
      if (isAccepted(request.toString())) {
        assertDecodedAsSingleRequest(request.toString());
        acceptedCount++;
      }
    }
    assertThat(acceptedCount).isBetween(1_000, 50_000);
  }

  private static void assertDecodedAsSingleRequest(String text) {
    var channel = new EmbeddedChannel(new HttpRequestDecoder(), new HttpObjectAggregator(1 << 10));
    channel.writeInbound(Unpooled.copiedBuffer(text + "PUT /next HTTP/1.1\r\n\r\n", ISO_8859_1));
    List<FullHttpRequest> requests =
        channel.inboundMessages().stream().map(FullHttpRequest.class::cast).toList();
    assertThat(requests)
        .as("%s", text)
        .hasSize(2)
        .allMatch(request -> request.decoderResult().isSuccess());
    assertThat(requests.getFirst()).matches(HttpUtil::isKeepAlive).matches(TOKEN::isAuthorized);
    assertThat(requests.getLast().method()).isEqualTo(HttpMethod.PUT);
    channel.finishAndReleaseAll();
  }

  private static String insertHeader(String request, String header) {
    return request.replace("HTTP/1.1\r\n", "HTTP/1.1\r\n" + header + "\r\n");
  }

  private boolean isAccepted(String request) {
    return scanner.isSingleRequest(Unpooled.wrappedBuffer(request.getBytes(ISO_8859_1)));
  }
}
