package io.cellfleet.store;

import io.netty.buffer.Unpooled;
import io.netty.handler.codec.http.FullHttpResponse;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.HttpUtil;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Instant;
import java.util.Date;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.function.Supplier;

/** Gives a {@link Bucket} the semantics and status codes of S3. Thread-safe. */
final class BucketBackend implements Backend {
  private final String bucketName;
  private final Bucket bucket;
  private final ExecutorService executor;

  /** Takes ownership of {@code bucket} and of {@code executor}, which runs the operations. */
  BucketBackend(String bucketName, Bucket bucket, ExecutorService executor) {
    this.bucketName = bucketName;
    this.bucket = bucket;
    this.executor = executor;
  }

  @Override
  public Supplier<CompletableFuture<FullHttpResponse>> prepareOperation(
      S3Operation operation, ReceivedRequest request) {
    Conditions conditions =
        new Conditions(
            request.getHeader(HttpHeaderNames.IF_MATCH),
            request.getHeader(HttpHeaderNames.IF_NONE_MATCH),
            bucket.findVersion(operation.key()));
    return () ->
        CompletableFuture.supplyAsync(
            () -> executeOperation(operation, request, conditions), executor);
  }

  private FullHttpResponse executeOperation(
      S3Operation operation, ReceivedRequest request, Conditions conditions) {
    try {
      return switch (operation) {
        case S3Operation.GetObject _, S3Operation.HeadObject _ ->
            bucket.runLocked(
                operation.key(),
                current -> getObject(request, conditions.requireMatch(current), conditions));
        case S3Operation.PutObject put -> decodeAndPutObject(put.key(), request, conditions);
        case S3Operation.DeleteObject delete -> {
          bucket.deleteObjects(List.of(delete.key()), conditions::checkIfMatch);
          yield Responses.createEmptyResponse(HttpResponseStatus.NO_CONTENT);
        }
        case S3Operation.DeleteObjects batch -> deleteObjects(batch, request);
        case S3Operation.ListObjectsV2 list -> listObjects(list, request);
        case S3Operation.HeadBucket _, S3Operation.CreateBucket _ ->
            Responses.createEmptyResponse(HttpResponseStatus.OK);
        case S3Operation.Unsupported unsupported -> unsupported.error().createResponse();
      };
    } catch (S3Exception e) {
      return e.createResponse();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private FullHttpResponse getObject(
      ReceivedRequest request, ObjectMetadata object, Conditions conditions) throws IOException {
    FullHttpResponse response;
    if (conditions.isNotModified(object)) {
      response = Responses.createEmptyResponse(HttpResponseStatus.NOT_MODIFIED);
    } else {
      ByteRange range =
          ByteRange.parseHeader(request.getHeader(HttpHeaderNames.RANGE), object.size());
      boolean headOnly = request.head().method().equals(HttpMethod.HEAD);
      response =
          Responses.createResponse(
              HttpResponseStatus.OK,
              headOnly ? Unpooled.EMPTY_BUFFER : bucket.readObject(object, range));
      HttpUtil.setContentLength(response, range.length());
      if (range.partial()) {
        response.setStatus(HttpResponseStatus.PARTIAL_CONTENT);
        response.headers().set("Content-Range", range.formatContentRange(object.size()));
      }
    }
    response
        .headers()
        .set("ETag", object.etag())
        .set("Last-Modified", Date.from(Instant.ofEpochMilli(object.modifiedMillis())))
        .set("Accept-Ranges", "bytes")
        .set("Content-Type", "binary/octet-stream");
    object.headers().forEach(response.headers()::set);
    return response;
  }

  private FullHttpResponse decodeAndPutObject(
      String key, ReceivedRequest request, Conditions conditions) throws IOException {
    if (!request.head().headers().get("x-amz-content-sha256", "").startsWith("STREAMING-")) {
      return putObject(key, request, conditions);
    }
    RequestBody payload = new RequestBody(0);
    try {
      payload.appendAwsChunks(request.body().duplicate());
      ReceivedRequest decoded = payload.buildRequest(request.head());
      try {
        return putObject(key, decoded, conditions);
      } finally {
        decoded.body().release();
      }
    } finally {
      payload.releaseBytes();
    }
  }

  private FullHttpResponse putObject(String key, ReceivedRequest request, Conditions conditions)
      throws IOException {
    Map<String, String> checksums = Checksums.verifyBody(request);
    Map<String, String> storedHeaders = new HashMap<>();
    for (Map.Entry<String, String> header : request.head().headers()) {
      String name = header.getKey().toLowerCase(Locale.ROOT);
      if (name.equals("content-type") || name.startsWith("x-amz-meta-")) {
        storedHeaders.put(name, header.getValue());
      }
    }
    String etag = "\"" + request.bodyMd5() + "\"";
    ObjectMetadata metadata =
        new ObjectMetadata(
            key,
            request.body().readableBytes(),
            etag,
            System.currentTimeMillis(),
            Map.copyOf(storedHeaders));
    bucket.putObject(metadata, request.body(), conditions::checkPut);
    FullHttpResponse response = Responses.createEmptyResponse(HttpResponseStatus.OK);
    response.headers().set("ETag", etag);
    checksums.forEach(response.headers()::set);
    return response;
  }

  private FullHttpResponse deleteObjects(S3Operation.DeleteObjects batch, ReceivedRequest request)
      throws IOException {
    Checksums.verifyBody(request);
    bucket.deleteObjects(batch.keys(), _ -> {});
    XmlBuilder xml = new XmlBuilder("DeleteResult");
    if (!batch.quiet()) {
      for (String key : batch.keys()) {
        xml.startElement("Deleted").addElement("Key", key).endElement("Deleted");
      }
    }
    return xml.buildResponse(HttpResponseStatus.OK);
  }

  private FullHttpResponse listObjects(S3Operation.ListObjectsV2 list, ReceivedRequest request) {
    var listing = new ObjectListing(bucket.getIndex(), list);
    Integer entryLimit = request.head().headers().getInt(ObjectListing.ENTRY_LIMIT_HEADER);
    return entryLimit == null
        ? listing.buildResponse(bucketName)
        : ControlApi.createJsonResponse(
            listing.findEntries(Math.min(entryLimit, list.maxKeys() + 1)));
  }

  @Override
  public void close() throws IOException {
    executor.close();
    bucket.close();
  }
}
