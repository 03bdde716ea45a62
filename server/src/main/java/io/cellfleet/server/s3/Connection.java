package io.cellfleet.server.s3;

import com.google.protobuf.ByteString;
import io.cellfleet.server.eventloop.FatalErrors;
import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.handler.codec.http.DefaultHttpContent;
import io.netty.handler.codec.http.DefaultLastHttpContent;
import io.netty.handler.codec.http.HttpContent;
import io.netty.handler.codec.http.HttpObject;
import io.netty.handler.codec.http.HttpResponse;
import io.netty.handler.codec.http.HttpStatusClass;
import io.netty.handler.codec.http.HttpUtil;
import io.netty.handler.codec.http.LastHttpContent;
import java.io.IOException;
import java.net.ProtocolException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Runs one exchange at a time on a channel.
 *
 * <p>Bodies move in chunks, with one copy between the heap and the socket buffer, so a large object
 * never occupies the event loop for long. Invariant: a channel is reused only after its request was
 * written completely and its response was read completely.
 *
 * <p>Not thread-safe. The node's event loop owns each instance.
 */
@SuppressWarnings("FutureReturnValueIgnored") // Channel failures arrive as inbound events.
final class Connection extends SimpleChannelInboundHandler<HttpObject> {
  private static final int WRITE_CHUNK_BYTES = 128 * 1024;

  /** A busy connection would otherwise never follow a change of the endpoint's DNS records. */
  private static final long MAX_AGE_NANOS = Duration.ofMinutes(2).toNanos();

  /** Jittered, so that connections that were opened together are not replaced together. */
  private final long reuseDeadlineNanos =
      System.nanoTime() + ThreadLocalRandom.current().nextLong(MAX_AGE_NANOS / 2, MAX_AGE_NANOS);

  private final Consumer<Channel> reuseListener;
  private final List<ByteString> responseChunks = new ArrayList<>();
  private @Nullable Exchange activeExchange;
  private @Nullable HttpResponse responseHead;
  private long responseBytes;
  private boolean requestWritten;
  private boolean reuseDisabled;

  Connection(Consumer<Channel> reuseListener) {
    this.reuseListener = reuseListener;
  }

  /** Lets a running exchange finish, and admits no further one. */
  void disableReuse() {
    reuseDisabled = true;
  }

  boolean isReusable() {
    return !reuseDisabled && System.nanoTime() - reuseDeadlineNanos < 0;
  }

  void startExchange(Channel channel, Exchange exchange) {
    activeExchange = exchange;
    requestWritten = false;
    responseBytes = 0;
    channel.write(exchange.getHead());
    writeChunk(channel, exchange, 0);
  }

  private void writeChunk(Channel channel, Exchange exchange, int offset) {
    ByteString body = exchange.getBody();
    int end = offset + Math.min(WRITE_CHUNK_BYTES, body.size() - offset);
    boolean last = end == body.size();
    ByteBuf chunk = channel.alloc().ioBuffer(end - offset);
    body.substring(offset, end).copyTo(chunk.nioBuffer(0, end - offset));
    chunk.writerIndex(end - offset);
    channel
        .writeAndFlush(last ? new DefaultLastHttpContent(chunk) : new DefaultHttpContent(chunk))
        .addListener(write -> {
          requestWritten = last && write.isSuccess();
          if (!last && write.isSuccess()) {
            exchange.recordTransfer(end - offset);
            channel.eventLoop().execute(() -> writeChunk(channel, exchange, end));
          }
        });
  }

  @Override
  protected void channelRead0(ChannelHandlerContext context, HttpObject message)
      throws IOException {
    if (message.decoderResult().isFailure()) {
      throw new ProtocolException("Invalid HTTP response: " + message.decoderResult().cause());
    }
    if (activeExchange == null) {
      throw new ProtocolException("Received a response without a request");
    }
    if (message instanceof HttpResponse head) {
      checkResponseSize(activeExchange, HttpUtil.getContentLength(head, 0L));
      responseHead = head.status().codeClass() == HttpStatusClass.INFORMATIONAL ? null : head;
    }
    if (message instanceof HttpContent content && content.content().isReadable()) {
      responseBytes += content.content().readableBytes();
      checkResponseSize(activeExchange, responseBytes);
      activeExchange.recordTransfer(content.content().readableBytes());
      responseChunks.add(ByteString.copyFrom(content.content().nioBuffer()));
    }
    if (message instanceof LastHttpContent && responseHead != null) {
      completeExchange(context.channel(), activeExchange, responseHead);
    }
  }

  private static void checkResponseSize(Exchange exchange, long byteCount) throws IOException {
    if (byteCount > exchange.getMaxResponseBytes()) {
      throw new IOException(
          "The response to uri=%s has at least %d bytes; the limit is %d"
              .formatted(exchange.getHead().uri(), byteCount, exchange.getMaxResponseBytes()));
    }
  }

  private void completeExchange(Channel channel, Exchange exchange, HttpResponse head) {
    S3Response response =
        new S3Response(
            head.status().code(), head.headers(), ByteString.copyFrom(responseChunks), this);
    activeExchange = null;
    responseHead = null;
    responseChunks.clear();
    // After a 5xx, a new connection may reach another server.
    // MinIO closes the connection after a 412 without sending "Connection: close".
    if (requestWritten
        && channel.isActive()
        && isReusable()
        && HttpUtil.isKeepAlive(head)
        && response.status() != 412
        && response.status() < 500) {
      reuseListener.accept(channel);
    } else {
      channel.close();
    }
    exchange.getResponse().trySuccess(response);
  }

  @Override
  public void channelInactive(ChannelHandlerContext context) {
    if (activeExchange != null) {
      activeExchange
          .getResponse()
          .tryFailure(new IOException("Connection closed before the response was complete"));
    }
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
    FatalErrors.escalateIfFatal(cause);
    if (activeExchange != null) {
      activeExchange.getResponse().tryFailure(cause);
    }
    context.close();
  }
}
