package io.cellfleet.store;

import io.netty.handler.codec.http.FullHttpResponse;
import io.netty.handler.codec.http.HttpResponseStatus;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import tools.jackson.databind.json.JsonMapper;

/** Executes each S3 operation on the partitions that hold its keys. Thread-safe. */
record PartitionRouter(String bucketName, PartitionClient client) {
  /** Starts the operation, or returns empty if this partition can execute it alone. */
  Optional<CompletableFuture<FullHttpResponse>> routeOperation(
      S3Operation operation, ReceivedRequest request, long effectDelayNanos) {
    return switch (operation) {
      case S3Operation.HeadBucket _, S3Operation.CreateBucket _, S3Operation.Unsupported _ ->
          Optional.empty();
      case S3Operation.ListObjectsV2 list ->
          Optional.of(listObjects(list, request, estimateEntryLimit(list), effectDelayNanos));
      // Deleting an absent key succeeds, so every partition gives the whole batch's response.
      case S3Operation.DeleteObjects _ -> {
        Checksums.verifyBody(request);
        yield Optional.of(
            client
                .broadcastRequest(request, effectDelayNanos)
                .thenApply(bodies ->
                    Responses.createTextResponse(
                        HttpResponseStatus.OK, "application/xml", bodies.getFirst())));
      }
      case S3Operation.GetObject _,
          S3Operation.HeadObject _,
          S3Operation.PutObject _,
          S3Operation.DeleteObject _ -> {
        int ownerIndex = client.getPartitions().findOwnerIndex(operation.key());
        yield ownerIndex == client.getPartitions().index()
            ? Optional.empty()
            : Optional.of(client.forwardRequest(ownerIndex, request, effectDelayNanos));
      }
    };
  }

  /** Keys are spread evenly, whereas a common prefix can occur in every partition. */
  private int estimateEntryLimit(S3Operation.ListObjectsV2 list) {
    double mean = (double) list.maxKeys() / client.getPartitions().urls().size();
    return 1
        + (list.delimiter().isEmpty()
            ? Math.min(list.maxKeys(), (int) (mean + 3 * Math.sqrt(mean)))
            : list.maxKeys());
  }

  private CompletableFuture<FullHttpResponse> listObjects(
      S3Operation.ListObjectsV2 list,
      ReceivedRequest request,
      int entryLimit,
      long effectDelayNanos) {
    var merged = new TreeMap<String, ObjectMetadata>(Bucket::compareKeys);
    var listing = new ObjectListing(merged, list);
    request.head().headers().setInt(ObjectListing.ENTRY_LIMIT_HEADER, entryLimit);
    return client
        .broadcastRequest(request, effectDelayNanos)
        .thenCompose(bodies -> {
          var truncationKeys = new ArrayList<String>();
          for (String body : bodies) {
            List<ObjectMetadata> entries =
                List.of(JsonMapper.shared().readValue(body, ObjectMetadata[].class));
            entries.forEach(entry -> merged.put(entry.key(), entry));
            if (entries.size() == entryLimit) {
              truncationKeys.add(entries.getLast().key());
            }
          }
          // A partition whose entries end within the page may hold further keys of that page.
          boolean isComplete =
              entryLimit > list.maxKeys()
                  || truncationKeys.stream()
                      .allMatch(key -> merged.headMap(key).size() >= list.maxKeys());
          return isComplete
              ? CompletableFuture.completedFuture(listing.buildResponse(bucketName))
              : listObjects(list, request, list.maxKeys() + 1, 0);
        });
  }
}
