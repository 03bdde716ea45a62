package io.cellfleet.bench.fleet;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.io.InputStream;
import java.net.HttpURLConnection;
import java.net.URI;
import java.nio.charset.Charset;
import java.time.Duration;

/**
 * A blocking HTTP client for an admin or control API. It does its I/O on the calling thread, since
 * the thread switches of {@code HttpClient} cost a core at 2,400 probes a second. Thread-safe.
 *
 * @param authorization the value of the Authorization header, or empty for none
 */
public record ControlClient(URI baseUrl, String authorization) {
  private static final Duration DEFAULT_TIMEOUT = Duration.ofSeconds(10);

  public record Response(int statusCode, String body) {}

  public static ControlClient createForAdminApi(URI adminUrl, String token) {
    return new ControlClient(adminUrl, token.isEmpty() ? "" : "Bearer " + token);
  }

  public Response sendRequest(String verb, String path, String body)
      throws IOException, InterruptedException {
    return sendRequest(verb, path, body, DEFAULT_TIMEOUT);
  }

  Response sendRequest(String verb, String path, String body, Duration timeout)
      throws IOException, InterruptedException {
    return sendRequest(verb, path, body, timeout, UTF_8);
  }

  /** Each character of the response's body is one byte. */
  Response fetchBinary(String path) throws IOException, InterruptedException {
    return sendRequest("GET", path, "", DEFAULT_TIMEOUT, ISO_8859_1);
  }

  private Response sendRequest(
      String verb, String path, String body, Duration timeout, Charset responseCharset)
      throws IOException, InterruptedException {
    if (Thread.interrupted()) {
      throw new InterruptedException();
    }
    try {
      var connection = (HttpURLConnection) URI.create(baseUrl + path).toURL().openConnection();
      connection.setRequestMethod(verb);
      connection.setInstanceFollowRedirects(false);
      connection.setConnectTimeout((int) timeout.toMillis());
      connection.setReadTimeout((int) timeout.toMillis());
      if (!authorization.isEmpty()) {
        connection.setRequestProperty("Authorization", authorization);
      }
      if (!body.isEmpty()) {
        connection.setDoOutput(true);
        connection.getOutputStream().write(body.getBytes(UTF_8));
      }
      int statusCode = connection.getResponseCode();
      try (InputStream stream =
          statusCode < 400 ? connection.getInputStream() : connection.getErrorStream()) {
        return new Response(
            statusCode, stream == null ? "" : new String(stream.readAllBytes(), responseCharset));
      }
    } catch (IOException e) {
      throw new IOException("%s %s%s failed".formatted(verb, baseUrl, path), e);
    }
  }

  /** Returns the body of the response, which must have a 2xx status. */
  String fetchBody(String verb, String path, String body) throws IOException, InterruptedException {
    Response response = sendRequest(verb, path, body);
    if (response.statusCode() / 100 != 2) {
      throw new IOException(
          "%s %s%s returned status=%d: %s"
              .formatted(verb, baseUrl, path, response.statusCode(), response.body()));
    }
    return response.body();
  }
}
