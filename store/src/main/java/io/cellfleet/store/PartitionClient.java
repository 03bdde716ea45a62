package io.cellfleet.store;

import static com.google.common.base.Preconditions.checkState;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.primitives.Ints;
import io.netty.channel.EventLoopGroup;
import io.netty.handler.codec.http.DefaultHttpRequest;
import io.netty.handler.codec.http.FullHttpResponse;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpRequest;
import java.io.IOException;
import java.net.URI;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;

/**
 * Sends requests to the processes of a partitioned bucket. Such a request has {@link
 * #TARGET_HEADER}, so its receiver injects no fault and never forwards it. Thread-safe.
 */
final class PartitionClient {
  private static final String TARGET_HEADER = "x-store-partition";
  private static final String DELAY_HEADER = "x-store-effect-delay-us";

  private final Partitions partitions;
  private final List<UpstreamBackend> clients = new ArrayList<>();

  PartitionClient(Partitions partitions, EventLoopGroup eventLoops) throws IOException {
    this.partitions = partitions;
    for (URI url : partitions.urls()) {
      clients.add(new UpstreamBackend(url, eventLoops, /* closesAfter412= */ false));
    }
  }

  Partitions getPartitions() {
    return partitions;
  }

  static boolean isForwarded(ReceivedRequest request) {
    return request.getHeader(TARGET_HEADER) != null;
  }

  static long getEffectDelayNanos(ReceivedRequest request) {
    return 1_000L * request.head().headers().getInt(DELAY_HEADER, 0);
  }

  /** Throws unless the sender has this process's index and partition count. */
  void checkTarget(ReceivedRequest request) {
    String expected = formatTarget(partitions.index());
    String actual = request.getHeader(TARGET_HEADER);
    checkState(
        expected.equals(actual),
        "Partition %s got a request for partition %s; check --partitions and --partition-index",
        expected,
        actual);
  }

  /** The body of {@code request} must stay valid until the result completes. */
  CompletableFuture<FullHttpResponse> forwardRequest(
      int index, ReceivedRequest request, long effectDelayNanos) {
    HttpRequest head = request.head();
    var copy =
        new DefaultHttpRequest(
            head.protocolVersion(), head.method(), head.uri(), head.headers().copy());
    copy.headers()
        .set(TARGET_HEADER, formatTarget(index))
        .setInt(DELAY_HEADER, Ints.saturatedCast(effectDelayNanos / 1_000))
        .remove(HttpHeaderNames.CONNECTION);
    return clients
        .get(index)
        .sendRequest(new ReceivedRequest(copy, request.body(), request.bodyMd5()));
  }

  /**
   * Returns the response body of every partition, this one included. Fails unless all answer 200.
   */
  CompletableFuture<List<String>> broadcastRequest(ReceivedRequest request, long effectDelayNanos) {
    List<CompletableFuture<String>> bodies =
        IntStream.range(0, clients.size())
            .mapToObj(index -> fetchBody(index, request, effectDelayNanos))
            .toList();
    return CompletableFuture.allOf(bodies.toArray(CompletableFuture<?>[]::new))
        .thenApply(_ -> bodies.stream().map(CompletableFuture::join).toList());
  }

  CompletableFuture<String> fetchBody(int index, ReceivedRequest request, long effectDelayNanos) {
    return forwardRequest(index, request, effectDelayNanos)
        .thenApply(response -> {
          String body = response.content().toString(UTF_8);
          response.release();
          checkState(
              response.status().code() == 200,
              "Partition %s answered %s: %s",
              index,
              response.status(),
              body);
          return body;
        });
  }

  private String formatTarget(int index) {
    return index + "/" + clients.size();
  }
}
