package io.cellfleet.server.http;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.handler.codec.http.DefaultFullHttpResponse;
import io.netty.handler.codec.http.HttpVersion;
import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/**
 * A response that keeps its {@link Problem}, so that the reason is known without parsing the body.
 * As a {@link Route}, one instance refuses any number of requests.
 */
final class ProblemResponse extends DefaultFullHttpResponse implements Route {
  final Problem problem;

  private @Nullable ByteBuffer encoding;

  ProblemResponse(Problem problem, ByteBuf body) {
    super(HttpVersion.HTTP_1_1, problem.status(), body);
    this.problem = problem;
  }

  /** Returns a shared direct buffer with this response for a persistent HTTP/1.1 connection. */
  ByteBuffer getEncoding() {
    if (encoding == null) {
      ByteBuf encoded =
          ResponseEncoder.encodeResponse(
              ByteBufAllocator.DEFAULT,
              retain(),
              /* connectionOption= */ null,
              /* omitsBody= */ false);
      encoding = ByteBuffer.allocateDirect(encoded.readableBytes()).put(encoded.nioBuffer()).flip();
      encoded.release();
    }
    return encoding;
  }
}
