package io.cellfleet.server.http;

import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelHandlerContext;
import io.netty.handler.codec.http.HttpDecoderConfig;
import io.netty.handler.codec.http.HttpRequestDecoder;
import io.netty.handler.codec.http.LastHttpContent;
import io.netty.util.ReferenceCountUtil;
import java.util.List;

/**
 * Decodes the input of one connection, except what the connection discards or refuses undecoded.
 *
 * <p>Not thread-safe. The event loop owns each instance.
 */
final class RequestDecoder extends HttpRequestDecoder {
  private static final HttpDecoderConfig CONFIG =
      new HttpDecoderConfig()
          .setMaxInitialLineLength(16 << 10)
          .setMaxHeaderSize(16 << 10)
          .setMaxChunkSize(64 << 10);

  private final HttpConnection connection;

  /** Whether the input so far ends with the end of a request. */
  private boolean atRequestBoundary = true;

  RequestDecoder(HttpConnection connection) {
    super(CONFIG);
    this.connection = connection;
  }

  @Override
  public void channelRead(ChannelHandlerContext context, Object message) throws Exception {
    if (connection.isDiscardingInput()) {
      ReferenceCountUtil.release(message);
      connection.recordDiscardedInput();
    } else if (atRequestBoundary
        && message instanceof ByteBuf input
        && connection.refuseUndecoded(input)) {
      input.release();
    } else {
      super.channelRead(context, message);
    }
  }

  @Override
  protected void decode(ChannelHandlerContext context, ByteBuf input, List<Object> output)
      throws Exception {
    super.decode(context, input, output);
    atRequestBoundary =
        !input.isReadable() && !output.isEmpty() && output.getLast() instanceof LastHttpContent;
  }
}
