package io.cellfleet.client;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.handler.codec.TooLongFrameException;
import io.netty.handler.codec.http.DefaultFullHttpResponse;
import io.netty.handler.codec.http.HttpContent;
import io.netty.handler.codec.http.HttpResponse;
import io.netty.handler.codec.http.HttpUtil;
import io.netty.handler.codec.http.LastHttpContent;
import io.netty.util.AsciiString;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.util.HashMap;
import java.util.Map;
import java.util.function.Consumer;

/**
 * Parses a response of server-sent events. Later handlers get only its status, as a complete
 * response, and every other response unchanged. An incomplete last event is discarded.
 *
 * <p>Not thread-safe. The channel's event loop owns each instance.
 */
final class EventStreamDecoder extends ChannelInboundHandlerAdapter {
  static final String CONTENT_TYPE = "text/event-stream";

  /** A node's limit is 256 KiB. */
  private static final int MAX_LINE_BYTES = 1 << 20;

  private final Consumer<Map<String, String>> eventHandler;
  private final ByteArrayOutputStream line = new ByteArrayOutputStream();
  private Map<String, String> fields = new HashMap<>();
  private boolean isStreaming;

  /** {@code eventHandler} gets the fields of each event. A node writes each on one line. */
  EventStreamDecoder(Consumer<Map<String, String>> eventHandler) {
    this.eventHandler = eventHandler;
  }

  boolean isStreaming() {
    return isStreaming;
  }

  @Override
  public void channelRead(ChannelHandlerContext context, Object message) throws IOException {
    if (message instanceof HttpResponse head
        && head.status().code() == 200
        && AsciiString.contentEqualsIgnoreCase(CONTENT_TYPE, HttpUtil.getMimeType(head))) {
      isStreaming = true;
      context.fireChannelRead(new DefaultFullHttpResponse(head.protocolVersion(), head.status()));
    } else if (isStreaming && message instanceof HttpContent chunk) {
      try {
        parseLines(chunk.content());
      } finally {
        chunk.release();
      }
      if (chunk instanceof LastHttpContent) {
        var unused = context.close();
      }
    } else {
      context.fireChannelRead(message);
    }
  }

  private void parseLines(ByteBuf input) throws IOException {
    for (int length; (length = input.bytesBefore((byte) '\n')) >= 0; input.skipBytes(1)) {
      input.readBytes(line, length);
      String text = line.toString(UTF_8);
      line.reset();
      int separatorIndex = text.indexOf(": ");
      if (separatorIndex > 0) {
        fields.put(text.substring(0, separatorIndex), text.substring(separatorIndex + 2));
      } else if (text.isEmpty() && !fields.isEmpty()) {
        eventHandler.accept(fields);
        fields = new HashMap<>();
      }
    }
    input.readBytes(line, input.readableBytes());
    if (line.size() > MAX_LINE_BYTES) {
      throw new TooLongFrameException("An event has a line of over " + MAX_LINE_BYTES + " bytes");
    }
  }
}
