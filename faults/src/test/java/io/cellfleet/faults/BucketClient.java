package io.cellfleet.faults;

import com.google.protobuf.ByteString;
import com.google.protobuf.Parser;
import io.cellfleet.bench.fleet.LocalBucket;
import io.cellfleet.bench.history.Json;
import io.cellfleet.core.proto.Lease;
import io.cellfleet.core.storage.bucket.Frames;
import java.io.IOException;
import java.net.http.HttpClient;
import java.net.http.HttpResponse;
import java.util.Map;
import java.util.Optional;
import tools.jackson.databind.JsonNode;

/** Decodes the local store's objects, and controls its faults. Thread-safe. */
final class BucketClient extends LocalBucket {
  BucketClient(HttpClient http, int port) {
    super(http, port);
  }

  JsonNode fetchStatistics() throws IOException, InterruptedException {
    return Json.MAPPER.readTree(sendRequest("GET", "_control/stats", new byte[0]));
  }

  void setFaults(Map<String, Object> faults) throws IOException, InterruptedException {
    sendRequest("PUT", "_control/faults", Json.MAPPER.writeValueAsBytes(faults));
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
}
