package io.cellfleet.server.http;

import com.google.protobuf.ByteString;
import io.cellfleet.core.spi.memory.MemoryPool;
import io.netty.buffer.Unpooled;
import io.netty.handler.codec.http.DefaultFullHttpResponse;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.HttpVersion;
import java.util.Iterator;

/**
 * A response whose body is produced while the client reads it, and so never exists as a whole. Its
 * {@link #content} is empty.
 *
 * <p>Not thread-safe. The connection's I/O loop owns each instance once it has received it.
 */
final class StreamedResponse extends DefaultFullHttpResponse {
  private final Iterator<ByteString> parts;
  private final MemoryPool.Reservation reservation;

  /**
   * @param parts yields the body, in parts that each take little time to produce
   * @param reservation covers the source of {@code parts}, and is closed with this response
   */
  StreamedResponse(Iterator<ByteString> parts, MemoryPool.Reservation reservation) {
    super(HttpVersion.HTTP_1_1, HttpResponseStatus.OK, Unpooled.buffer(0));
    this.parts = parts;
    this.reservation = reservation;
  }

  Iterator<ByteString> getParts() {
    return parts;
  }

  @Override
  public boolean release() {
    boolean deallocated = super.release();
    if (deallocated) {
      reservation.close();
    }
    return deallocated;
  }
}
