package io.cellfleet.server.warmup;

import static java.nio.charset.StandardCharsets.US_ASCII;

import io.cellfleet.core.proto.CellRequest;
import io.cellfleet.executor.Application;
import io.cellfleet.server.eventloop.NodeEventLoop;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandler;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.handler.codec.http.DefaultFullHttpRequest;
import io.netty.handler.codec.http.HttpClientCodec;
import io.netty.handler.codec.http.HttpContent;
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
 * Sends an application's sample requests over HTTP, in a closed loop, and holds subscriptions. A
 * connection that fails is not reopened.
 *
 * <p>Thread-safe. Its own event loop creates the requests.
 */
@SuppressWarnings("FutureReturnValueIgnored") // A failed connection only reduces the load.
final class SampleClient implements AutoCloseable {
  /** Enough to keep two cores busy although each command waits for its commit. */
  private static final int CONNECTIONS_PER_NODE = 32;

  /** Enough for the loops over a shard's cells to be compiled. */
  private static final int RARE_CELL_COUNT = 2000;

  /** Subscriptions that end at their first event, and are then replaced. */
  private static final int SHORT_SUBSCRIPTIONS_PER_NODE = 2;

  private final NodeEventLoop loop = new NodeEventLoop();
  private final RandomGenerator random = new SplittableRandom();
  private final Queue<CellRequest> samples = new ArrayDeque<>();
  private final LongAdder answerCount;
  private final LongAdder eventCount;
  private final Application application;
  private final String authorization;

  /**
   * Counts results and rejections, which only cell code produces, in {@code answerCount}, and the
   * first events of subscriptions in {@code eventCount}.
   */
  SampleClient(Application application, String token, LongAdder answerCount, LongAdder eventCount) {
    this.answerCount = answerCount;
    this.eventCount = eventCount;
    this.application = application;
    authorization = "Bearer " + token;
  }

  /** Sends requests until the node at {@code cellAddress} or this client is closed. */
  void startCellRequests(InetSocketAddress cellAddress) {
    for (int index = 0; index < CONNECTIONS_PER_NODE; index++) {
      openConnection(cellAddress, Stream.generate(this::createCellRequest));
    }
    openSubscription(cellAddress, /* endsAtFirstEvent= */ false);
    for (int index = 0; index < SHORT_SUBSCRIPTIONS_PER_NODE; index++) {
      openSubscription(cellAddress, /* endsAtFirstEvent= */ true);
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
    connectHandler(address, new RequestSender(requests.iterator()));
  }

  private void openSubscription(InetSocketAddress address, boolean endsAtFirstEvent) {
    connectHandler(address, new EventReader(address, endsAtFirstEvent));
  }

  private void connectHandler(InetSocketAddress address, ChannelHandler handler) {
    loop.execute(() -> {
      Channel channel = loop.openSocket();
      channel.pipeline().addLast(new HttpClientCodec(), handler);
      channel.connect(address);
    });
  }

  private String chooseRareId() {
    return "rare-" + random.nextInt(RARE_CELL_COUNT);
  }

  private void sendRequest(ChannelHandlerContext context, HttpRequest request) {
    request
        .headers()
        .add(HttpHeaderNames.HOST, "localhost")
        .add(HttpHeaderNames.AUTHORIZATION, authorization);
    context.writeAndFlush(request, context.voidPromise());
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
          default -> chooseRareId();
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
      sendRequest(context, requests.next());
    }
  }

  private final class EventReader extends SimpleChannelInboundHandler<HttpContent> {
    private final InetSocketAddress address;
    private final boolean endsAtFirstEvent;

    EventReader(InetSocketAddress address, boolean endsAtFirstEvent) {
      super(HttpContent.class);
      this.address = address;
      this.endsAtFirstEvent = endsAtFirstEvent;
    }

    @Override
    public void channelActive(ChannelHandlerContext context) {
      String id = endsAtFirstEvent ? chooseRareId() : "hot";
      HttpRequest request = createGet("/v1/cells/sample/" + id + "/getTotal");
      request.headers().add(HttpHeaderNames.ACCEPT, HttpHeaderValues.TEXT_EVENT_STREAM);
      sendRequest(context, request);
    }

    @Override
    protected void channelRead0(ChannelHandlerContext context, HttpContent chunk) {
      if (endsAtFirstEvent && chunk.content().toString(US_ASCII).startsWith("id: ")) {
        context.close();
        eventCount.increment();
        openSubscription(address, /* endsAtFirstEvent= */ true);
      }
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
      context.close();
    }
  }
}
