package io.cellfleet.faults;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Iterables;
import com.google.protobuf.ByteString;
import com.google.protobuf.Parser;
import io.cellfleet.bench.history.Json;
import io.cellfleet.core.proto.Lease;
import io.cellfleet.core.storage.bucket.Frames;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpRequest.BodyPublishers;
import java.net.http.HttpResponse;
import java.net.http.HttpResponse.BodyHandlers;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.regex.Pattern;
import tools.jackson.databind.JsonNode;

/** Reads and changes the local store's objects, free of its injected latency. Thread-safe. */
public record BucketClient(HttpClient http, int port) {
  private static final Pattern LISTED_KEY = Pattern.compile("<Key>([^<]+)</Key>");

  JsonNode fetchStatistics() throws IOException, InterruptedException {
    return Json.MAPPER.readTree(sendRequest("GET", "_control/stats", new byte[0]));
  }

  void setFaults(Map<String, Object> faults) throws IOException, InterruptedException {
    sendRequest("PUT", "_control/faults", Json.MAPPER.writeValueAsBytes(faults));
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
      assertThat(response.statusCode()).as("status of key=%s", key).isIn(200, 404);
      if (new String(response.body(), ISO_8859_1).contains(text)) {
        keys.add(key);
      }
    }
    return keys;
  }

  Lease readLease(String incarnation) throws IOException, InterruptedException {
    return readMessage("leases/" + incarnation, Lease.parser());
  }

  <T> T readMessage(String key, Parser<T> parser) throws IOException, InterruptedException {
    return Frames.decode(key, ByteString.copyFrom(readObject(key)), parser);
  }

  <T> Optional<T> findMessage(String key, Parser<T> parser)
      throws IOException, InterruptedException {
    HttpResponse<byte[]> response = fetchResponse("GET", "cellfleet/" + key, new byte[0]);
    return response.statusCode() == 404
        ? Optional.empty()
        : Optional.of(Frames.decode(key, ByteString.copyFrom(response.body()), parser));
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

  private byte[] sendRequest(String verb, String path, byte[] body)
      throws IOException, InterruptedException {
    HttpResponse<byte[]> response = fetchResponse(verb, path, body);
    assertThat(response.statusCode()).as("status of %s", response.request()).isBetween(200, 299);
    return response.body();
  }

  private HttpResponse<byte[]> fetchResponse(String verb, String path, byte[] body)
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
