package io.cellfleet.server.http;

import io.cellfleet.executor.RequestLimits;
import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelHandlerContext;
import io.netty.handler.codec.http.HttpDecoderConfig;
import io.netty.handler.codec.http.HttpRequestDecoder;
import io.netty.util.AsciiString;
import io.netty.util.ReferenceCountUtil;
import java.util.List;

/**
 * Decodes the requests of one connection, and tells it how much memory an incomplete one occupies.
 *
 * <p>Not thread-safe. The connection's I/O loop owns each instance.
 */
final class RequestDecoder extends HttpRequestDecoder {
  private static final int MAX_LINE_BYTES = RequestLimits.MAX_LINE_BYTES;
  private static final int MAX_HEADER_BYTES = 16 << 10;

  /** The objects that represent one header field, which may have only two bytes of text. */
  private static final int FIELD_OVERHEAD_BYTES = 128;

  private static final HttpDecoderConfig CONFIG =
      new HttpDecoderConfig()
          .setMaxInitialLineLength(MAX_LINE_BYTES)
          .setMaxHeaderSize(MAX_HEADER_BYTES)
          .setMaxChunkSize(64 << 10);

  private final HttpConnection connection;

  /** The decoded bytes of an incomplete head or trailer. */
  private long textBytes;

  private int fieldCount;

  RequestDecoder(HttpConnection connection) {
    super(CONFIG);
    this.connection = connection;
  }

  @Override
  public void channelRead(ChannelHandlerContext context, Object bytes) throws Exception {
    if (connection.isDiscardingInput()) {
      ReferenceCountUtil.release(bytes);
      connection.recordDiscardedInput();
      return;
    }
    super.channelRead(context, bytes);
    connection.setDecoderBytes(
        internalBuffer().capacity() + textBytes + (long) fieldCount * FIELD_OVERHEAD_BYTES);
  }

  @Override
  protected void decode(ChannelHandlerContext context, ByteBuf input, List<Object> output)
      throws Exception {
    int startIndex = input.readerIndex();
    super.decode(context, input, output);
    if (output.isEmpty()) {
      textBytes += input.readerIndex() - startIndex;
    } else {
      textBytes = 0;
      fieldCount = 0;
    }
  }

  @Override
  protected AsciiString splitHeaderName(byte[] line, int start, int length) {
    fieldCount++;
    return super.splitHeaderName(line, start, length);
  }
}
