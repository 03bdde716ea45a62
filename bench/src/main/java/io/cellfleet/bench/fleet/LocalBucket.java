package io.cellfleet.bench.fleet;

import static com.google.common.base.Preconditions.checkState;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.collect.Iterables;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpRequest.BodyPublishers;
import java.net.http.HttpResponse;
import java.net.http.HttpResponse.BodyHandlers;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Pattern;

/** Reads and changes the local store's objects, free of its injected latency. Thread-safe. */
public class LocalBucket {
  private static final Pattern LISTED_KEY = Pattern.compile("<Key>([^<]+)</Key>");

  private final HttpClient http;
  private final int port;

  public LocalBucket(HttpClient http, int port) {
    this.http = http;
    this.port = port;
  }

  public HttpClient getHttpClient() {
    return http;
  }

  public int getPort() {
    return port;
  }

  public List<String> listKeys() throws IOException, InterruptedException {
    var keys = new ArrayList<String>();
    while (true) {
      String path = "cellfleet?list-type=2&start-after=" + Iterables.getLast(keys, "");
      String page = new String(sendRequest("GET", path, new byte[0]), UTF_8);
      if (!keys.addAll(LISTED_KEY.matcher(page).results().map(match -> match.group(1)).toList())) {
        return keys;
      }
    }
  }

  /** Returns the keys of the objects that contain the ASCII {@code text}. */
  public List<String> findKeysContaining(String text) throws IOException, InterruptedException {
    var keys = new ArrayList<String>();
    for (String key : listKeys()) {
      HttpResponse<byte[]> response = fetchResponse("GET", "cellfleet/" + key, new byte[0]);
      checkState(
          response.statusCode() == 200 || response.statusCode() == 404,
          "GET of key=%s got status=%s, expected 200 or 404",
          key,
          response.statusCode());
      if (new String(response.body(), ISO_8859_1).contains(text)) {
        keys.add(key);
      }
    }
    return keys;
  }

  public byte[] readObject(String key) throws IOException, InterruptedException {
    return sendRequest("GET", "cellfleet/" + key, new byte[0]);
  }

  public void writeObject(String key, byte[] body) throws IOException, InterruptedException {
    sendRequest("PUT", "cellfleet/" + key, body);
  }

  public void deleteObject(String key) throws IOException, InterruptedException {
    sendRequest("DELETE", "cellfleet/" + key, new byte[0]);
  }

  protected byte[] sendRequest(String verb, String path, byte[] body)
      throws IOException, InterruptedException {
    HttpResponse<byte[]> response = fetchResponse(verb, path, body);
    checkState(
        response.statusCode() / 100 == 2,
        "%s got status=%s, expected 2xx",
        response.request(),
        response.statusCode());
    return response.body();
  }

  protected HttpResponse<byte[]> fetchResponse(String verb, String path, byte[] body)
      throws IOException, InterruptedException {
    var request =
        HttpRequest.newBuilder(URI.create("http://127.0.0.1:" + port + "/" + path))
            .header(
                "Authorization",
                "AWS4-HMAC-SHA256 Credential=bench/19700101/us-east-1/s3/aws4_request")
            .method(verb, BodyPublishers.ofByteArray(body))
            .build();
    return http.send(request, BodyHandlers.ofByteArray());
  }
}
