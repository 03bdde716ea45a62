package io.cellfleet.store;

import io.netty.buffer.Unpooled;
import io.netty.channel.EventLoop;
import io.netty.handler.codec.http.DefaultHttpRequest;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpUtil;
import io.netty.handler.codec.http.HttpVersion;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import tools.jackson.databind.json.JsonMapper;

/**
 * Makes the throttles hold for a partitioned bucket as a whole, without a round trip per request.
 *
 * <p>Each partition admits requests from its own copy of the token buckets. About every 20 ms it
 * reports its consumption to partition 0 and adopts that partition's balances. Tokens that several
 * partitions spent at once make a balance negative, so the long-run rate is exact. Thread-safe.
 */
@SuppressWarnings("FutureReturnValueIgnored") // The next exchange replaces a failed one.
record ThrottleSynchronizer(
    PartitionClient client, FaultInjector faultInjector, EventLoop eventLoop) {
  void scheduleExchange() {
    // With a fixed interval, the same partition would always be the first to see new tokens.
    eventLoop.schedule(
        this::exchangeTokens, ThreadLocalRandom.current().nextLong(10, 30), TimeUnit.MILLISECONDS);
  }

  private void exchangeTokens() {
    if (eventLoop.isShuttingDown()) {
      return;
    }
    var body = new RequestBody(0);
    body.appendBytes(
        Unpooled.wrappedBuffer(
            JsonMapper.shared().writeValueAsBytes(faultInjector.takeConsumption())));
    ReceivedRequest request =
        body.buildRequest(
            new DefaultHttpRequest(HttpVersion.HTTP_1_1, HttpMethod.POST, ControlApi.TOKENS_PATH));
    HttpUtil.setContentLength(request.head(), request.body().readableBytes());
    client
        .fetchBody(0, request, 0)
        .thenAccept(text ->
            faultInjector.setBalances(
                List.of(JsonMapper.shared().readValue(text, FaultInjector.Tokens[].class))))
        .whenComplete((_, _) -> {
          request.body().release();
          scheduleExchange();
        });
  }
}
