package io.cellfleet.server.http;

import static io.cellfleet.server.eventloop.ConnectionLimits.CELL;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.google.protobuf.ByteString;
import io.cellfleet.core.proto.CellResponse;
import io.cellfleet.server.testing.FakeNode;
import io.cellfleet.server.testing.RawHttpClient;
import io.netty.channel.epoll.Epoll;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.time.format.DateTimeFormatter;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Assumptions;
import org.junit.jupiter.api.Test;

final class HttpConnectionTest extends HttpServerFixture {
  private static final Duration SHORT = Duration.ofMillis(200);
  private static final Duration LONG = Duration.ofMinutes(5);
  private static final String HEAD = COMMAND + " HTTP/1.1\r\nHost: localhost\r\n";

  private final CompletableFuture<CellResponse> heldReply = new CompletableFuture<>();

  @Test
  void runsPipelinedRequestsOneAtATimeAndAnswersInOrder() throws IOException {
    var completedCount = new AtomicInteger();
    node.clientHandler =
        _ -> {
          var observed = ByteString.copyFromUtf8(completedCount.toString());
          return loop.compute(() -> FakeNode.createReply(observed))
              .whenComplete((_, _) -> completedCount.incrementAndGet());
        };
    RawHttpClient client = openConnection();

    client.sendText((HEAD + "\r\nGET /other HTTP/1.1\r\nHost: localhost\r\n\r\n").repeat(100));

    for (int index = 0; index < 100; index++) {
      assertThat(client.readResponse().body()).isEqualTo(Integer.toString(index));
      assertThat(client.readResponse().status()).isEqualTo(404);
    }
  }

  @Test
  void endsConnectionAtPipelineDepthLimitWithoutRunningLaterRequests() throws Exception {
    node.clientHandler = _ -> heldReply;
    RawHttpClient client = openConnection().sendText((HEAD + "\r\n").repeat(300));
    waitForRequestCount(1);
    releaseReplies();

    for (int index = 1; index < RequestPipeline.MAX_DEPTH; index++) {
      assertThat(client.readResponse().headers()).doesNotContainKey("Connection");
    }
    assertThat(client.readResponse().headers()).containsEntry("Connection", "close");
    assertThat(client.isClosedByServer()).isTrue();
    assertThat(node.clientRequests).hasSize(RequestPipeline.MAX_DEPTH);
  }

  @Test
  void refusesRequestThatWaitedTooLongInPipeline() throws Exception {
    startServer(new HttpLimits(100, 10, 1000, LONG, SHORT, LONG, LONG, CELL), BearerToken.NONE);
    node.clientHandler = _ -> heldReply;
    RawHttpClient client = openConnection().sendText((HEAD + "\r\n").repeat(2));
    waitForRequestCount(1);
    loop.execute(() -> loop.schedule(SHORT.multipliedBy(2), this::releaseReplies));

    assertThat(client.readResponse().status()).isEqualTo(200);
    assertProblem(client.readResponse(), 503, "pipeline_timeout");
    assertThat(node.clientRequests).hasSize(1);
  }

  @Test
  void answersRunningRequestOnceAfterResponseTimeout() throws IOException {
    startServer(HttpLimits.DEFAULT.withResponseTimeout(SHORT), BearerToken.NONE);
    var echo = node.clientHandler;
    node.clientHandler = _ -> heldReply;
    RawHttpClient client = openConnection().sendRequest(COMMAND, "first");

    assertProblem(client.readResponse(), 504, "outcome_unknown");

    CompletableFuture.runAsync(
            () -> heldReply.complete(FakeNode.createReply(ByteString.EMPTY)), loop)
        .join();
    node.clientHandler = echo;
    assertThat(client.sendRequest(COMMAND, "second").readResponse().body()).isEqualTo("second");
  }

  @Test
  void countsWaitInAcceptBacklogAgainstTimeout() throws IOException {
    Assumptions.assumeTrue(Epoll.isAvailable());
    startServer(new HttpLimits(100, 10, 1000, LONG, SHORT, LONG, LONG, CELL), BearerToken.NONE);

    // Sending from the event loop keeps it from accepting meanwhile.
    RawHttpClient client =
        loop.getNettyLoop()
            .submit(() -> {
              RawHttpClient connection = openConnection().sendRequest(COMMAND, "");
              Thread.sleep(SHORT.plusSeconds(1));
              return connection;
            })
            .syncUninterruptibly()
            .getNow();

    assertProblem(client.readResponse(), 503, "pipeline_timeout");
    assertThat(node.clientRequests).isEmpty();
  }

  @Test
  void servesManyPersistentConnections() throws IOException {
    List<RawHttpClient> clients = new ArrayList<>();
    for (int index = 0; index < 1500; index++) {
      clients.add(openConnection().sendRequest(COMMAND, "first" + index));
    }
    for (int index = 0; index < clients.size(); index++) {
      RawHttpClient client = clients.get(index);
      assertThat(client.readResponse().body()).isEqualTo("first" + index);
      assertThat(client.sendRequest(COMMAND, "second").readResponse().body()).isEqualTo("second");
    }
  }

  @Test
  void sendsContinueOnlyForAcceptableRequest() throws IOException {
    RawHttpClient client = openConnection();

    client.sendText(HEAD + "Expect: 100-continue\r\nContent-Length: 2\r\n\r\n");
    assertThat(client.readResponse().status()).isEqualTo(100);
    assertThat(client.sendText("{}").readResponse().body()).isEqualTo("{}");

    client.sendText(HEAD + "Expect: 100-continue\r\nContent-Length: 9999999999\r\n\r\n");
    assertProblem(client.readResponse(), 413, "body_too_large");
    assertThat(client.isClosedByServer()).isTrue();
  }

  @Test
  void enforcesBodyLimitAndKeepsConnectionUsable() throws IOException {
    RawHttpClient client = openConnection();
    String largest = "0123456789abcdef".repeat(HttpLimits.DEFAULT.maxBodyBytes() / 16);
    String chunked = HEAD + "Transfer-Encoding: chunked\r\n\r\n200000\r\n" + largest + "\r\n";

    assertProblem(client.sendRequest(COMMAND, largest + "x").readResponse(), 413, "body_too_large");
    assertProblem(
        client.sendText(chunked + "1\r\nx\r\n0\r\n\r\n").readResponse(), 413, "body_too_large");
    assertThat(node.clientRequests).isEmpty();
    assertThat(client.sendRequest(COMMAND, largest).readResponse().body()).isEqualTo(largest);
    assertThat(client.sendText(chunked + "0\r\n\r\n").readResponse().body()).isEqualTo(largest);
  }

  @Test
  void refusesRequestsAboveBudgetUntilEarlierOnesFinish() throws IOException {
    startServer(new HttpLimits(1000, 2, 1000, LONG, LONG, LONG, LONG, CELL), BearerToken.NONE);
    node.clientHandler = _ -> heldReply;
    RawHttpClient first = openConnection().sendRequest(COMMAND, "x".repeat(600));
    waitForRequestCount(1);
    assertProblem(fetchResponse(COMMAND, "x".repeat(600)), 429, "overloaded");
    openConnection().sendRequest(COMMAND, "").close();
    waitForRequestCount(2);
    assertProblem(fetchResponse(COMMAND, ""), 429, "overloaded");

    releaseReplies();

    assertThat(first.readResponse().status()).isEqualTo(200);
    // An I/O loop releases a response's bytes after the client can read them.
    await().until(() -> server.budget.hasCapacityFor(/* requestCount= */ 2, /* byteCount= */ 1000));
    assertThat(fetchResponse(COMMAND, "x".repeat(970)).status()).isEqualTo(200);
  }

  @Test
  void refusesOnlyCellRequestsWhileNodeShedsLoad() throws IOException {
    queueingDelay = LONG;
    var closing = fetchResponse(COMMAND, "{}", "Connection: close");
    RawHttpClient client = openConnection();
    var persistent = client.sendRequest(COMMAND, "{}").readResponse();

    assertProblem(closing, 429, "overloaded");
    assertProblem(persistent, 429, "overloaded");
    assertThat(closing.headers()).containsEntry("Connection", "close");
    assertThat(persistent.headers()).doesNotContainKey("Connection");
    assertThat(node.clientRequests).isEmpty();
    assertThat(fetchResponse("GET /v1/routes", "").status()).isEqualTo(200);

    queueingDelay = Duration.ZERO;
    assertThat(client.sendRequest(COMMAND, "next").readResponse().body()).isEqualTo("next");
  }

  @Test
  void omitsBodyOfResponseToHeadRequest() throws IOException {
    var response = fetchResponse("HEAD /other", "", "Connection: close");

    assertThat(response.headers().get("Content-Length")).asInt().isPositive();
    assertThat(response.body()).isEmpty();
  }

  @Test
  void endsConnectionAfterRequestWithTwoBodyLengths() throws IOException {
    RawHttpClient client =
        openConnection().sendRequest(COMMAND, "0\r\n\r\n", "Transfer-Encoding: chunked");

    assertProblem(client.readResponse(), 400, "malformed_request");
    assertThat(client.isClosedByServer()).isTrue();
  }

  @Test
  void timesOutIncompleteBodyAndFreesItsBudget() throws IOException {
    startServer(new HttpLimits(100, 1, 1000, SHORT, LONG, LONG, LONG, CELL), BearerToken.NONE);
    RawHttpClient client = openConnection().sendText(HEAD + "Content-Length: 2\r\n\r\n{");

    assertProblem(client.readResponse(), 408, "request_timeout");
    assertThat(client.sendText("}").isClosedByServer()).isTrue();
    assertThat(fetchResponse(COMMAND, "").status()).isEqualTo(200);
    assertThat(node.clientRequests).hasSize(1);
  }

  @Test
  void closesConnectionWhoseClientDoesNotReadAndFreesItsBudget() throws IOException {
    startServer(new HttpLimits(100, 9, 1000, SHORT, LONG, LONG, LONG, CELL), BearerToken.NONE);
    RawHttpClient client = requestLargeResponse();

    assertThat(fetchResponse(COMMAND, "").status()).isEqualTo(200);
    await().until(() -> resultBudget.getReservedBytes() == 0);

    assertThat(client.readResponse().body().length()).isLessThan(32 << 20);
  }

  @Test
  void reservesLargeResponseUntilItIsReadAndServesOtherRequests() throws IOException {
    startServer(new HttpLimits(100, 9, 1000, LONG, LONG, LONG, LONG, CELL), BearerToken.NONE);
    RawHttpClient client = requestLargeResponse();

    assertThat(fetchResponse(COMMAND, "").status()).isEqualTo(200);
    assertThat(resultBudget.getReservedBytes()).isEqualTo(32 << 20);

    assertThat(client.readResponse().body().length()).isEqualTo(32 << 20);
    await().until(() -> resultBudget.getReservedBytes() == 0);
  }

  @Test
  void closesIdleConnectionUnlessItHasHadCellRequest() throws IOException {
    startServer(
        new HttpLimits(100, 9, 1000, LONG, LONG, LONG, Duration.ofSeconds(1), CELL),
        BearerToken.NONE);
    RawHttpClient used = openConnection();
    assertThat(used.sendRequest(COMMAND, "").readResponse().status()).isEqualTo(200);
    node.clientHandler = _ -> heldReply;
    RawHttpClient busy = openConnection().sendRequest(COMMAND, "");

    assertThat(openConnection().sendText("POST /v1").isClosedByServer()).isTrue();

    releaseReplies();
    assertThat(busy.readResponse().status()).isEqualTo(200);
    assertThat(used.sendRequest(COMMAND, "").readResponse().status()).isEqualTo(200);
  }

  @Test
  void requiresExactlyOneHostHeaderExceptInHttp10() throws IOException {
    RawHttpClient client = openConnection();

    client.sendText(COMMAND + " HTTP/1.1\r\n\r\n");
    client.sendText(HEAD + "Host: localhost\r\n\r\n");
    client.sendText(COMMAND + " HTTP/1.0\r\n\r\n");

    assertProblem(client.readResponse(), 400, "malformed_request");
    assertProblem(client.readResponse(), 400, "malformed_request");
    assertThat(client.readResponse().status()).isEqualTo(200);
  }

  @Test
  void answersHeadLikeGetWithDateAndWithoutBody() throws IOException {
    Instant start = Instant.now().truncatedTo(ChronoUnit.SECONDS);

    // The client reads up to the end of the connection, so it would see a body.
    var response = fetchResponse("HEAD /v1/cells/cart/c1/get?sku=a", "", "Connection: close");

    assertThat(response.status()).isEqualTo(200);
    assertThat(response.body()).isEmpty();
    assertThat(response.headers()).containsEntry("Content-Length", "5");
    assertThat(
            DateTimeFormatter.RFC_1123_DATE_TIME.parse(
                response.headers().get("Date"), Instant::from))
        .isBetween(start, Instant.now());
    assertThat(fetchResponse("HEAD /v1/cells/cart/c1/add", "", "Connection: close").status())
        .isEqualTo(405);
  }

  @Test
  void answersCompleteRequestButNotTruncatedOneAfterHalfClose() throws IOException {
    node.clientHandler = _ -> heldReply;
    RawHttpClient client = openConnection().sendRequest(COMMAND, "");
    client.sendText(HEAD + "Content-Length: 3\r\n\r\n12").shutdownOutput();
    waitForRequestCount(1);
    releaseReplies();

    assertThat(client.readResponse().status()).isEqualTo(200);
    assertProblem(client.readResponse(), 400, "malformed_request");
    assertThat(client.isClosedByServer()).isTrue();
  }

  @Test
  void sendsResponseThatExceedsSocketBufferAfterHalfClose() throws IOException {
    node.clientHandler = _ -> heldReply;
    RawHttpClient client = openConnection().sendRequest(COMMAND, "");
    client.shutdownOutput();
    waitForRequestCount(1);
    loop.execute(
        () -> heldReply.complete(FakeNode.createReply(ByteString.copyFrom(new byte[32 << 20]))));

    assertThat(client.readResponse().body().length()).isEqualTo(32 << 20);
    assertThat(client.isClosedByServer()).isTrue();
  }

  @Test
  void honorsConnectionHeaderOfHttp10() throws IOException {
    RawHttpClient client = openConnection();

    client.sendText(COMMAND + " HTTP/1.0\r\nConnection: keep-alive\r\n\r\n");
    assertThat(client.readResponse().headers()).containsEntry("Connection", "keep-alive");
    assertThat(client.sendText(COMMAND + " HTTP/1.0\r\n\r\n").readResponse().status())
        .isEqualTo(200);
    assertThat(client.isClosedByServer()).isTrue();
  }

  private void waitForRequestCount(int count) {
    await().until(() -> node.clientRequests.size() == count);
  }

  private void releaseReplies() {
    loop.execute(() -> heldReply.complete(FakeNode.createReply(ByteString.EMPTY)));
  }

  /** Returns a client that has not yet read its response of 32 MiB. */
  private RawHttpClient requestLargeResponse() throws IOException {
    var echo = node.clientHandler;
    heldReply.complete(FakeNode.createReply(ByteString.copyFrom(new byte[32 << 20])));
    node.clientHandler = _ -> heldReply;
    RawHttpClient client = openConnection().sendRequest(COMMAND, "");
    waitForRequestCount(1);
    node.clientHandler = echo;
    return client;
  }
}
