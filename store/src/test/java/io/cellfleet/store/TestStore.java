package io.cellfleet.store;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.net.InetAddress;
import java.net.Socket;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** A running store and the JDK's HTTP client for it. */
final class TestStore implements AutoCloseable {
  private final LocalStore store;
  private final HttpClient client =
      HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build();

  TestStore(LocalStoreConfig config) throws IOException {
    this(LocalStore.start(config));
  }

  TestStore(LocalStore store) {
    this.store = store;
  }

  /** {@code headers} alternates names and values. */
  CompletableFuture<HttpResponse<String>> startRequest(
      String method, String path, String body, String... headers) {
    HttpRequest.Builder request =
        HttpRequest.newBuilder(URI.create(store.getEndpoint() + path))
            .timeout(Duration.ofMinutes(1))
            .method(method, HttpRequest.BodyPublishers.ofString(body));
    if (headers.length > 0) {
      request.headers(headers);
    }
    return client.sendAsync(request.build(), HttpResponse.BodyHandlers.ofString());
  }

  HttpResponse<String> sendRequest(String method, String path, String body, String... headers) {
    return startRequest(method, path, body, headers).join();
  }

  HttpResponse<String> putObject(String key, String body, String... headers) {
    return sendRequest("PUT", "/cellfleet/" + key, body, headers);
  }

  HttpResponse<String> getObject(String key, String... headers) {
    return sendRequest("GET", "/cellfleet/" + key, "", headers);
  }

  void setFaults(String json) {
    assertThat(sendRequest("PUT", "/_control/faults", json).statusCode()).isEqualTo(200);
  }

  JsonNode getStatistics() {
    return JsonMapper.shared().readTree(sendRequest("GET", "/_control/stats", "").body());
  }

  /** Opens a connection and writes {@code text} to it. */
  Socket sendRawText(String text) throws IOException {
    Socket socket = new Socket(InetAddress.getLoopbackAddress(), store.getEndpoint().getPort());
    socket.setSoTimeout(60_000);
    socket.getOutputStream().write(text.getBytes(UTF_8));
    return socket;
  }

  static void assertError(HttpResponse<String> response, int expectedStatus, String expectedCode) {
    assertThat(response.body()).contains("<Code>" + expectedCode + "</Code>");
    assertThat(response.statusCode()).isEqualTo(expectedStatus);
  }

  @Override
  public void close() throws IOException {
    store.close();
    client.close();
  }
}
