package io.cellfleet.server.warmup;

import io.cellfleet.core.proto.CellRequest;
import io.cellfleet.executor.Application;
import io.cellfleet.server.eventloop.NodeEventLoop;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.handler.codec.http.DefaultFullHttpRequest;
import io.netty.handler.codec.http.HttpClientCodec;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpHeaderValues;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpObject;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpResponse;
import io.netty.handler.codec.http.HttpVersion;
import io.netty.handler.codec.http.LastHttpContent;
import java.net.InetSocketAddress;
import java.util.ArrayDeque;
import java.util.Iterator;
import java.util.Queue;
import java.util.SplittableRandom;
import java.util.concurrent.atomic.LongAdder;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;

/**
 * Sends an application's sample requests over HTTP, in a closed loop. A connection is not reopened.
 *
 * <p>Thread-safe. Its own event loop creates the requests.
 */
@SuppressWarnings("FutureReturnValueIgnored") // A failed connection only reduces the load.
final class SampleClient implements AutoCloseable {
  /** Enough to keep two cores busy although each command waits for its commit. */
  private static final int CONNECTIONS_PER_NODE = 32;

  /** Enough for the loops over a shard's cells to be compiled. */
  private static final int RARE_CELL_COUNT = 2000;

  private final NodeEventLoop loop = new NodeEventLoop();
  private final RandomGenerator random = new SplittableRandom();
  private final Queue<CellRequest> samples = new ArrayDeque<>();
  private final LongAdder answerCount;
  private final Application application;
  private final String authorization;

  /** Counts results and rejections, which only cell code produces, in {@code answerCount}. */
  SampleClient(Application application, String token, LongAdder answerCount) {
    this.answerCount = answerCount;
    this.application = application;
    authorization = "Bearer " + token;
  }

  /** Sends requests until the node at {@code cellAddress} or this client is closed. */
  void startCellRequests(InetSocketAddress cellAddress) {
    for (int index = 0; index < CONNECTIONS_PER_NODE; index++) {
      openConnection(cellAddress, Stream.generate(this::createCellRequest));
    }
  }

  /** Requests each route that probes, scrapers and deploy tools use, once. */
  void startAdminRequests(InetSocketAddress adminAddress) {
    openConnection(
        adminAddress,
        Stream.of("/livez", "/readyz", "/metrics", "/v1/node", "/v1/fleet/rollout-gate")
            .map(SampleClient::createGet));
  }

  @Override
  public void close() {
    loop.close();
  }

  private void openConnection(InetSocketAddress address, Stream<HttpRequest> requests) {
    loop.execute(() -> {
      Channel channel = loop.openSocket();
      channel.pipeline().addLast(new HttpClientCodec(), new RequestSender(requests.iterator()));
      channel.connect(address);
    });
  }

  private HttpRequest createCellRequest() {
    if (samples.isEmpty()) {
      samples.addAll(application.createSampleRequests(random));
    }
    CellRequest sample = samples.remove();
    // Requests queue at a hot cell, find earlier writes in a sample cell, and create rare cells.
    String id =
        switch (random.nextInt(4)) {
          case 0 -> "hot";
          case 1 -> sample.getId();
          default -> "rare-" + random.nextInt(RARE_CELL_COUNT);
        };
    String path = "/v1/cells/" + sample.getType() + "/" + id + "/" + sample.getMethod();
    if (!sample.getCommand()) {
      return createGet(
          sample.getArgument().isEmpty() ? path : path + "?" + sample.getArgument().toStringUtf8());
    }
    byte[] body = sample.getArgument().toByteArray();
    var request =
        new DefaultFullHttpRequest(
            HttpVersion.HTTP_1_1, HttpMethod.POST, path, Unpooled.wrappedBuffer(body));
    request
        .headers()
        .add(HttpHeaderNames.CONTENT_TYPE, HttpHeaderValues.APPLICATION_JSON)
        .addInt(HttpHeaderNames.CONTENT_LENGTH, body.length);
    if (random.nextInt(8) != 0) {
      request.headers().add("Idempotency-Key", Long.toHexString(random.nextLong()));
    }
    return request;
  }

  private static HttpRequest createGet(String target) {
    return new DefaultFullHttpRequest(HttpVersion.HTTP_1_1, HttpMethod.GET, target);
  }

  private final class RequestSender extends SimpleChannelInboundHandler<HttpObject> {
    private final Iterator<HttpRequest> requests;

    RequestSender(Iterator<HttpRequest> requests) {
      super(HttpObject.class);
      this.requests = requests;
    }

    @Override
    public void channelActive(ChannelHandlerContext context) {
      sendNextRequest(context);
    }

    @Override
    protected void channelRead0(ChannelHandlerContext context, HttpObject message) {
      if (message instanceof HttpResponse response && response.headers().contains("Cell-Version")) {
        answerCount.increment();
      }
      if (message instanceof LastHttpContent) {
        sendNextRequest(context);
      }
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
      context.close();
    }

    private void sendNextRequest(ChannelHandlerContext context) {
      if (!requests.hasNext()) {
        context.close();
        return;
      }
      HttpRequest request = requests.next();
      request
          .headers()
          .add(HttpHeaderNames.HOST, "localhost")
          .add(HttpHeaderNames.AUTHORIZATION, authorization);
      context.writeAndFlush(request, context.voidPromise());
    }
  }
}
