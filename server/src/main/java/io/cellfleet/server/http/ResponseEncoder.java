package io.cellfleet.server.http;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.channel.Channel;
import io.netty.handler.codec.DateFormatter;
import io.netty.handler.codec.http.FullHttpResponse;
import io.netty.util.AsciiString;
import java.net.InetSocketAddress;
import java.time.Instant;
import java.util.Date;
import org.jspecify.annotations.Nullable;

/**
 * Encodes a response into one buffer. Unlike Netty's encoder, it has no state per connection, which
 * costs cache misses among thousands, and it leaves the response unchanged, so one can be reused.
 */
final class ResponseEncoder {
  private static final AsciiString VERSION = AsciiString.cached("HTTP/1.1 ");
  private static final AsciiString DATE = AsciiString.cached("Date");
  private static final int COLON_AND_SPACE = ':' << 8 | ' ';
  private static final int CRLF = '\r' << 8 | '\n';

  /** The buffer grows for longer headers. */
  private static final int USUAL_HEAD_BYTES = 256;

  private record DateValue(long epochSeconds, AsciiString text) {}

  private static volatile DateValue latestDate = formatDate(0);

  private ResponseEncoder() {}

  /**
   * Encodes and releases {@code response}, whose headers were validated when they were added.
   *
   * @param connectionOption the value of the {@code Connection} header, if any
   */
  static ByteBuf encodeResponse(
      Channel channel,
      FullHttpResponse response,
      @Nullable String connectionOption,
      boolean omitsBody) {
    ByteBuf body = response.content();
    int bodyBytes = omitsBody ? 0 : body.readableBytes();
    ByteBuf output = channel.alloc().ioBuffer(USUAL_HEAD_BYTES + bodyBytes);
    ByteBufUtil.writeAscii(output, VERSION);
    ByteBufUtil.writeAscii(output, response.status().codeAsText());
    ByteBufUtil.writeAscii(output.writeByte(' '), response.status().reasonPhrase());
    output.writeShort(CRLF);
    for (var headers = response.headers().iteratorCharSequence(); headers.hasNext(); ) {
      var header = headers.next();
      writeHeader(output, header.getKey(), header.getValue());
    }
    // Shows a client whether a proxy, which may have repeated the request, is in between.
    if (response.status().code() >= 400
        && channel.remoteAddress() instanceof InetSocketAddress client) {
      writeHeader(output, "Cell-Client-Port", Integer.toString(client.getPort()));
    }
    writeHeader(output, DATE, getCurrentDate());
    if (connectionOption != null) {
      writeHeader(output, "Connection", connectionOption);
    }
    output.writeShort(CRLF).writeBytes(body, body.readerIndex(), bodyBytes);
    response.release();
    return output;
  }

  private static void writeHeader(ByteBuf output, CharSequence name, CharSequence value) {
    ByteBufUtil.writeAscii(output, name);
    ByteBufUtil.writeAscii(output.writeShort(COLON_AND_SPACE), value);
    output.writeShort(CRLF);
  }

  private static AsciiString getCurrentDate() {
    long epochSeconds = System.currentTimeMillis() / 1_000;
    DateValue date = latestDate;
    if (date.epochSeconds() != epochSeconds) {
      date = formatDate(epochSeconds);
      latestDate = date;
    }
    return date.text();
  }

  private static DateValue formatDate(long epochSeconds) {
    String text = DateFormatter.format(Date.from(Instant.ofEpochSecond(epochSeconds)));
    return new DateValue(epochSeconds, AsciiString.of(text));
  }
}
