package io.cellfleet.store;

import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.handler.codec.http.DefaultHttpContent;
import io.netty.handler.codec.http.DefaultHttpResponse;
import io.netty.handler.codec.http.DefaultLastHttpContent;
import io.netty.handler.codec.http.FullHttpResponse;
import io.netty.handler.codec.http.HttpContent;
import io.netty.handler.codec.http.HttpObject;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpResponse;
import io.netty.handler.codec.http.HttpUtil;
import io.netty.handler.codec.http.LastHttpContent;
import java.io.IOException;
import java.time.Instant;
import java.util.ArrayDeque;
import java.util.Date;
import java.util.Queue;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Assembles the requests of one connection and processes them one at a time, in order.
 *
 * <p>Not thread-safe. The connection's event loop owns each instance.
 */
@SuppressWarnings("FutureReturnValueIgnored") // A failed write closes the channel.
final class ConnectionHandler extends SimpleChannelInboundHandler<HttpObject> {
  private static final Logger logger = LoggerFactory.getLogger(ConnectionHandler.class);

  /** A body whose transfer takes longer than this is sent in slices at this interval. */
  private static final long SLICE_NANOS = 10_000_000;

  private record PartialRequest(HttpRequest head, RequestBody body) {}

  private final RequestProcessor processor;

  /** The first element is in progress. Reading pauses while there is a second one. */
  private final Queue<ReceivedRequest> requests = new ArrayDeque<>();

  private @Nullable PartialRequest partialRequest;

  ConnectionHandler(RequestProcessor processor) {
    this.processor = processor;
  }

  @Override
  protected void channelRead0(ChannelHandlerContext context, HttpObject message) {
    if (message.decoderResult().isFailure()) {
      throw new S3Exception(
          S3Error.INVALID_REQUEST,
          "Invalid HTTP request: " + message.decoderResult().cause().getMessage());
    }
    if (message instanceof HttpRequest head) {
      partialRequest =
          new PartialRequest(head, new RequestBody(HttpUtil.getContentLength(head, 0L)));
    }
    if (message instanceof HttpContent content && partialRequest != null) {
      partialRequest.body().appendBytes(content.content());
      if (content instanceof LastHttpContent) {
        requests.add(partialRequest.body().buildRequest(partialRequest.head()));
        partialRequest = null;
        if (requests.size() == 1) {
          processNextRequest(context.channel());
        } else {
          context.channel().config().setAutoRead(false);
        }
      }
    }
  }

  private void processNextRequest(Channel channel) {
    processor
        .processRequest(requests.element(), channel.eventLoop())
        .thenAcceptAsync(reply -> completeRequest(channel, reply), channel.eventLoop());
  }

  private void completeRequest(Channel channel, RequestProcessor.Reply reply) {
    if (reply.lost()) {
      reply.response().release();
      channel.close();
    } else if (reply.transferNanos() == 0) {
      sendResponse(channel, reply.response());
    } else {
      FullHttpResponse response = reply.response();
      sendResponse(
          channel,
          new DefaultHttpResponse(
              response.protocolVersion(), response.status(), response.headers()));
      sendSlices(channel, response.content(), System.nanoTime(), reply.transferNanos());
      return;
    }
    finishRequest(channel);
  }

  /** Sends {@code body} evenly over {@code remainingNanos}, and releases it. */
  private void sendSlices(Channel channel, ByteBuf body, long startNanos, long remainingNanos) {
    long sliceNanos = Math.min(SLICE_NANOS, remainingNanos);
    RequestProcessor.waitUntil(startNanos + sliceNanos, channel.eventLoop())
        .thenRunAsync(
            () -> {
              if (sliceNanos == remainingNanos || !channel.isActive()) {
                channel.writeAndFlush(new DefaultLastHttpContent(body));
                finishRequest(channel);
              } else {
                int sliceBytes = (int) (body.readableBytes() * sliceNanos / remainingNanos);
                channel.writeAndFlush(new DefaultHttpContent(body.readRetainedSlice(sliceBytes)));
                sendSlices(channel, body, startNanos + sliceNanos, remainingNanos - sliceNanos);
              }
            },
            channel.eventLoop());
  }

  private void finishRequest(Channel channel) {
    requests.remove().body().release();
    if (requests.isEmpty()) {
      channel.config().setAutoRead(true);
    } else {
      processNextRequest(channel);
    }
  }

  private static void sendResponse(Channel channel, HttpResponse response) {
    response.headers().set("Date", Date.from(Instant.now()));
    channel.writeAndFlush(response);
  }

  @Override
  public void channelInactive(ChannelHandlerContext context) {
    discardPartialRequest();
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
    discardPartialRequest();
    if (cause instanceof S3Exception refusal) {
      // With a request in progress, the client would take this response for that request's.
      if (requests.isEmpty()) {
        FullHttpResponse response = refusal.createResponse();
        HttpUtil.setKeepAlive(response, false);
        sendResponse(context.channel(), response);
      }
    } else if (!(cause instanceof IOException)) {
      logger.error("Closing the connection from {}", context.channel().remoteAddress(), cause);
    }
    context.close();
  }

  private void discardPartialRequest() {
    if (partialRequest != null) {
      partialRequest.body().releaseBytes();
      partialRequest = null;
    }
  }
}
