package io.cellfleet.server.http;

import static java.nio.charset.StandardCharsets.US_ASCII;

import io.cellfleet.core.proto.CellReply;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.buffer.Unpooled;
import io.netty.handler.codec.http.FullHttpResponse;
import io.netty.handler.codec.http.HttpResponseStatus;
import java.util.concurrent.ThreadLocalRandom;

/** Encodes server-sent events. Their data is compact JSON, which has no line break. */
final class EventEncoder {
  static final String CONTENT_TYPE = "text/event-stream";

  private EventEncoder() {}

  /** Returns the head of a stream. The end of the connection ends its body. */
  static FullHttpResponse createHead() {
    FullHttpResponse head =
        Responses.create(HttpResponseStatus.OK, CONTENT_TYPE, Unpooled.EMPTY_BUFFER);
    // nginx would otherwise hold events until its buffer is full.
    head.headers().remove("Content-Length").add("X-Accel-Buffering", "no");
    return head;
  }

  /**
   * Returns a stream whose only event is the retryable {@code problem}. An {@code EventSource}
   * would never reconnect after the problem's own status.
   */
  static FullHttpResponse createRefusal(Problem problem) {
    // The load balancer has not noticed the stop yet, but may choose another node next time.
    return Responses.create(
        HttpResponseStatus.OK,
        CONTENT_TYPE,
        problem.equals(ConnectionProblems.NODE_STOPPING)
            ? encodeStop(ThreadLocalRandom.current().nextInt(20, 100))
            : encodeProblem(problem, chooseBackoffMillis()));
  }

  /**
   * Returns the last event of a stream. A stopping node has already spread the ends of its streams,
   * so their clients reconnect at once.
   */
  static ByteBuf encodeEnd(Problem problem) {
    return problem.equals(ConnectionProblems.NODE_STOPPING)
        ? encodeStop(/* retryMillis= */ 1)
        : encodeProblem(problem, chooseBackoffMillis());
  }

  /**
   * Returns the field that follows the first result. An {@code EventSource} keeps its reconnection
   * time across connections, so it would otherwise keep the short one of an earlier stop.
   */
  static ByteBuf encodeDefaultRetry() {
    return encodeRetry(chooseBackoffMillis());
  }

  /**
   * A client library uses {@code retryMillis} once, and then backs off. An {@code EventSource}
   * repeats the last value for as long as no node answers, so a longer one follows the event.
   */
  private static ByteBuf encodeStop(int retryMillis) {
    return Unpooled.wrappedBuffer(
        encodeProblem(ConnectionProblems.NODE_STOPPING, retryMillis),
        encodeRetry(ThreadLocalRandom.current().nextInt(200, 400)));
  }

  private static ByteBuf encodeRetry(int retryMillis) {
    return encodeText("retry: " + retryMillis + "\n\n");
  }

  /** Returns a random delay, so that the clients of a failed cell do not reconnect together. */
  private static int chooseBackoffMillis() {
    return ThreadLocalRandom.current().nextInt(500, 2_000);
  }

  static ByteBuf encodeResult(ByteBufAllocator allocator, CellReply result) {
    String prefix =
        "id: "
            + result.getVersion()
            + (result.getRejected() ? "\nevent: rejection" : "")
            + "\ndata: ";
    ByteBuf event = allocator.ioBuffer(prefix.length() + result.getBody().size() + 2);
    event.writeCharSequence(prefix, US_ASCII);
    result.getBody().asReadOnlyByteBufferList().forEach(event::writeBytes);
    return event.writeByte('\n').writeByte('\n');
  }

  private static ByteBuf encodeProblem(Problem problem, int retryMillis) {
    return Unpooled.wrappedBuffer(
        encodeText("event: problem\nretry: " + retryMillis + "\ndata: "),
        problem.toResponse().content(),
        encodeText("\n\n"));
  }

  static ByteBuf encodeComment() {
    return encodeText(":\n\n");
  }

  private static ByteBuf encodeText(String text) {
    return Unpooled.wrappedBuffer(text.getBytes(US_ASCII));
  }
}
