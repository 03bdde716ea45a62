package io.cellfleet.server.http;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.google.protobuf.ByteString;
import io.cellfleet.core.proto.CellResponse;
import io.cellfleet.server.eventloop.ConnectionLimits;
import io.cellfleet.server.testing.FakeNode;
import io.cellfleet.server.testing.RawHttpClient;
import io.cellfleet.server.testing.TestConfigs;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.net.SocketException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** What clients, above all those without a token, can take from other clients. */
final class HttpResourceLimitTest extends HttpServerFixture {
  private static final BearerToken TOKEN = new BearerToken("secret");
  private static final String AUTHORIZATION = "Authorization: Bearer secret";
  private static final String ORIGIN = "http://other.example";
  private static final String HEAD_END = " HTTP/1.1\r\nHost: localhost\r\n";
  private static final Duration LONG = Duration.ofMinutes(5);
  private static final int BUDGET_BYTES = 1000;

  /** Twice the largest budget. Without one, each test's connections retain over 150 MiB. */
  private static final long MAX_RETAINED_BYTES = 64 << 20;

  private final CompletableFuture<CellResponse> heldReply = new CompletableFuture<>();

  @ParameterizedTest
  @CsvSource({
    "GET /livez, 200",
    "GET /readyz, 200",
    "GET /dashboard/main.js, 200",
    "OPTIONS /v1/fleet, 200",
    "GET /v1/fleet, 401"
  })
  void usesNoRequestBudgetWithoutToken(String methodAndTarget, int expectedStatus)
      throws IOException {
    startServer(
        createLimits(/* maxRequests= */ 1, ConnectionLimits.ADMIN),
        new AdminApi(
            completedFuture(node),
            _ -> "",
            loop,
            TOKEN,
            BearerToken.NONE,
            new Dashboard(List.of(ORIGIN))));
    announceBody(methodAndTarget, "Origin: " + ORIGIN);

    assertThat(fetchResponse("GET /v1/node", "", AUTHORIZATION).status()).isEqualTo(200);

    // This request takes the whole budget, and does not end.
    openConnection().sendRequest("POST /v1/node/drain", "", AUTHORIZATION);
    await().until(() -> node.state.equals("draining"));
    node.state = "ready";
    assertProblem(fetchResponse("GET /v1/node", "", AUTHORIZATION), 429, "overloaded");
    assertThat(fetchResponse(methodAndTarget, "", "Origin: " + ORIGIN).status())
        .isEqualTo(expectedStatus);
  }

  @Test
  void reservesOnlyReceivedBytesOfBody() throws IOException {
    startServer(createLimits(/* maxRequests= */ 10, ConnectionLimits.CELL), TOKEN);
    RawHttpClient slowClient = announceBody(COMMAND, AUTHORIZATION);
    String body = "x".repeat(BUDGET_BYTES - 100);

    assertThat(fetchResponse(COMMAND, body, AUTHORIZATION).status()).isEqualTo(200);
    // The response counts in the budget until its I/O loop has returned from the write.
    runIoLoops();
    assertThat(slowClient.sendText(body).readResponse().body()).isEqualTo(body);
  }

  @Test
  void countsNoUnsentRefusalInBudgetsOfAuthenticatedRequests() throws IOException {
    startServer(createLimits(/* maxRequests= */ 10, ConnectionLimits.CELL), BearerToken.NONE);

    // The responses quote the header, and exceed the buffers of both sockets.
    for (int length : new int[] {5_000, 15_000}) {
      String request = "GET /v1/ping HTTP/1.1\r\nHost: " + "x".repeat(length) + "\r\n\r\n";
      sendUnlessClosed(openConnection(), request.repeat((16 << 20) / length));
    }
    runIoLoops();

    assertThat(resultBudget.getReservedBytes()).isZero();
    assertThat(fetchResponse(COMMAND, "{}").status()).isEqualTo(200);
  }

  @ParameterizedTest
  @ValueSource(strings = {"%s /v1/ping", "GET /%s"})
  void boundsMemoryOfPipelinedRefusals(String requestLineFormat) throws IOException {
    startServer(TestConfigs.HTTP_LIMITS, BearerToken.NONE);
    node.clientHandler = _ -> heldReply;
    String refusedRequest = requestLineFormat.formatted("X".repeat(16_000)) + HEAD_END + "\r\n";

    assertThat(measureRetainedBytes(COMMAND + HEAD_END + "\r\n" + refusedRequest.repeat(40)))
        .isLessThan(MAX_RETAINED_BYTES);
  }

  @ParameterizedTest
  @ValueSource(strings = {"", "Transfer-Encoding: chunked\r\n\r\n0\r\n"})
  void boundsMemoryOfIncompleteHeadersAndTrailers(String trailerStart) throws IOException {
    startServer(TestConfigs.HTTP_LIMITS, TOKEN);
    RawHttpClient authenticated = openConnection();
    authenticated.sendRequest(COMMAND, "", AUTHORIZATION).readResponse();
    authenticated.sendText(COMMAND + HEAD_END + "Cookie: " + "x".repeat(10_000) + "\r\n");

    assertThat(measureRetainedBytes(COMMAND + HEAD_END + trailerStart + "a:b\r\n".repeat(5_000)))
        .isLessThan(MAX_RETAINED_BYTES);
    assertThat(authenticated.sendText(AUTHORIZATION + "\r\n\r\n").readResponse().status())
        .isEqualTo(200);
  }

  @Test
  void closesOnlyUnauthenticatedConnectionsAtTheirLimit() throws IOException {
    // The grace period is 300 ms.
    startServer(createLimits(10, new ConnectionLimits(() -> 200, () -> 200)), TOKEN);
    RawHttpClient authenticated = openConnection();
    authenticated.sendRequest(COMMAND, "", AUTHORIZATION).readResponse();

    List<RawHttpClient> silentClients = new ArrayList<>();
    for (int index = 0; index < 250; index++) {
      silentClients.add(openConnection());
    }

    assertThat(fetchResponse(COMMAND, "", AUTHORIZATION).status()).isEqualTo(200);
    for (RawHttpClient client : silentClients.subList(0, 50)) {
      assertThat(client.isClosedByServer()).isTrue();
    }
    for (RawHttpClient client : List.of(authenticated, silentClients.getLast())) {
      assertThat(client.sendRequest(COMMAND, "", AUTHORIZATION).readResponse().status())
          .isEqualTo(200);
    }
  }

  @Test
  void closesNoConnectionWhoseRequestItHasNotRead() throws Exception {
    // The grace period is 3 ms.
    startServer(createLimits(10, new ConnectionLimits(() -> 2, () -> 200)), TOKEN);
    var loopsReleased = new CompletableFuture<Void>();
    loop.getIoLoops().forEach(ioLoop -> ioLoop.execute(loopsReleased::join));
    List<RawHttpClient> clients = new ArrayList<>();
    try {
      for (int index = 0; index < 6; index++) {
        clients.add(openConnection().sendRequest(COMMAND, "", AUTHORIZATION));
      }
      Thread.sleep(200);
    } finally {
      loopsReleased.complete(null);
    }

    for (RawHttpClient client : clients) {
      assertThat(client.readResponse().status()).isEqualTo(200);
    }
  }

  @Test
  void replacesLongestIdleConnectionAtLimit() throws IOException {
    startServer(createLimits(10, new ConnectionLimits(() -> 100, () -> 4)), BearerToken.NONE);
    // The two I/O loops take connections in turn.
    List<RawHttpClient> clients = new ArrayList<>();
    for (int index = 0; index < 4; index++) {
      clients.add(openConnection());
      clients.getLast().sendRequest(COMMAND, "").readResponse();
    }
    clients.getFirst().sendRequest(COMMAND, "").readResponse();

    assertThat(fetchResponse(COMMAND, "").status()).isEqualTo(200);
    assertThat(clients.get(2).isClosedByServer()).isTrue();
    assertThat(clients.getFirst().sendRequest(COMMAND, "").readResponse().status()).isEqualTo(200);
  }

  @Test
  void refusesNewConnectionAtLimitIfNoneIsIdle() throws IOException {
    startServer(createLimits(10, new ConnectionLimits(() -> 100, () -> 2)), BearerToken.NONE);
    node.clientHandler = _ -> heldReply;
    RawHttpClient busyClient = openConnection().sendRequest(COMMAND, "");
    openConnection().sendRequest(COMMAND, "");
    await().until(() -> node.clientRequests.size() == 2);

    var refusal = fetchResponse(COMMAND, "");

    assertProblem(refusal, 429, "overloaded");
    assertThat(refusal.headers()).containsEntry("Connection", "close");
    loop.execute(() -> heldReply.complete(FakeNode.createReply(ByteString.EMPTY)));
    assertThat(busyClient.readResponse().status()).isEqualTo(200);
    assertThat(node.clientRequests).hasSize(2);
  }

  private static HttpLimits createLimits(int maxRequests, ConnectionLimits connections) {
    return new HttpLimits(
        BUDGET_BYTES, maxRequests, BUDGET_BYTES, LONG, LONG, LONG, LONG, connections);
  }

  /** Returns once the server has read the head of a request that announces a large body. */
  private RawHttpClient announceBody(String methodAndTarget, String header) throws IOException {
    RawHttpClient client =
        openConnection()
            .sendText(
                "%s%s%s\r\nExpect: 100-continue\r\nContent-Length: %d\r\n\r\n"
                    .formatted(methodAndTarget, HEAD_END, header, BUDGET_BYTES - 100));
    assertThat(client.readResponse().status()).isIn(100, 401);
    return client;
  }

  /** Sends {@code text} on each of many connections, and returns the growth of the live heap. */
  private long measureRetainedBytes(String text) throws IOException {
    long initialBytes = measureLiveBytes();
    for (int index = 0; index < 400; index++) {
      sendUnlessClosed(openConnection(), text);
    }
    runIoLoops();
    return measureLiveBytes() - initialBytes;
  }

  private static long measureLiveBytes() {
    ManagementFactory.getMemoryMXBean().gc();
    return ManagementFactory.getMemoryMXBean().getHeapMemoryUsage().getUsed();
  }

  /** Each response takes one iteration of an I/O loop, in which it reads all of its sockets. */
  private void runIoLoops() throws IOException {
    for (RawHttpClient client : List.of(openConnection(), openConnection())) {
      for (int index = 0; index < 50; index++) {
        client.sendRequest("GET /v1/ping", "", AUTHORIZATION).readResponse();
      }
    }
  }

  private static void sendUnlessClosed(RawHttpClient client, String text) throws IOException {
    try {
      client.sendText(text);
    } catch (SocketException _) {
      // The server may close a connection that exceeds its budget.
    }
  }
}
