package io.cellfleet.server.http;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.handler.codec.http.DefaultHttpRequest;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpVersion;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

final class BearerTokenTest {
  private static final BearerToken NO_TOKEN =
      new BearerToken(List.of("", " "), List.of("Node.test"));

  @ParameterizedTest
  @CsvSource({
    "Bearer old, accepted",
    "bearer  new, accepted",
    "Bearer oldnew, unauthorized",
    "'Bearer ', unauthorized",
    "old, unauthorized"
  })
  void acceptsEitherValueFromAnyHostAndOrigin(String authorization, String expected) {
    var token = new BearerToken(List.of("old", "new\n", ""), List.of());

    assertThat(
            checkHeaders(
                token,
                Map.of("Authorization", authorization, "Host", "other.test", "Origin", "null")))
        .isEqualTo(expected);
  }

  @ParameterizedTest
  @CsvSource({
    "LOCALHOST:8080, accepted",
    "app.localhost, accepted",
    "127.0.0.1:8080, accepted",
    "[::1], accepted",
    "[::1]:8080, accepted",
    "node.test:8080, accepted",
    "'', accepted",
    "other.test:8080, foreign_host",
    "localhost.other.test, foreign_host",
    "127.0.0.1.other.test, foreign_host",
    "notlocalhost, foreign_host",
    ":, foreign_host",
    "[, foreign_host"
  })
  void refusesForeignHostWithoutToken(String host, String expected) {
    assertThat(checkHeaders(NO_TOKEN, Map.of("Host", host))).isEqualTo(expected);
  }

  @ParameterizedTest
  @CsvSource({
    "http://localhost:8280, accepted",
    "https://localhost:8280, accepted",
    "http://localhost:8281, accepted",
    "http://localhost:3000, foreign_origin",
    "https://other.test, foreign_origin",
    "null, foreign_origin"
  })
  void refusesForeignOriginWithoutToken(String origin, String expected) {
    assertThat(checkHeaders(NO_TOKEN, Map.of("Host", "localhost:8280", "Origin", origin)))
        .isEqualTo(expected);
  }

  private static String checkHeaders(BearerToken token, Map<String, String> headers) {
    var request = new DefaultHttpRequest(HttpVersion.HTTP_1_1, HttpMethod.POST, "/");
    headers.forEach(request.headers()::set);
    return token
        .findRefusal(request, List.of("http://localhost:8281"))
        .map(Problem::code)
        .orElse("accepted");
  }
}
