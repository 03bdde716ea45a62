package io.cellfleet.server.http;

import static org.assertj.core.api.Assertions.assertThat;

import io.cellfleet.executor.ResultBudget;
import io.cellfleet.server.eventloop.AdmissionQueue;
import io.cellfleet.server.eventloop.NodeEventLoop;
import io.cellfleet.server.testing.FakeNode;
import io.cellfleet.server.testing.RawHttpClient;
import io.cellfleet.server.testing.RawHttpClient.Response;
import io.cellfleet.server.testing.TestConfigs;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.AfterEach;

/** The cell API in front of a {@link FakeNode}. */
abstract class HttpServerFixture {
  static final String COMMAND = "POST /v1/cells/cart/c1/add";

  final NodeEventLoop loop = new NodeEventLoop(/* ioThreadCount= */ 2);
  final FakeNode node = new FakeNode();
  final ResultBudget resultBudget = new ResultBudget(128 << 20);
  private final List<RawHttpClient> clients = new ArrayList<>();
  private final AtomicLong queueClockNanos = new AtomicLong();

  /** The only source of time for load shedding, so a slow machine causes no refusal. */
  volatile Duration queueingDelay = Duration.ZERO;

  HttpServer server;
  ApiCertificate certificate;

  @AfterEach
  void closeAll() throws IOException {
    for (RawHttpClient client : clients) {
      client.close();
    }
    loop.close();
  }

  void startServer(HttpLimits limits, BearerToken token) throws IOException {
    startServer(limits, node.createCellApi(loop, token));
  }

  void startServer(HttpLimits limits, HttpApi api) throws IOException {
    server =
        new HttpServer(
            loop,
            loop.getIoLoops(),
            TestConfigs.createPauseDetector(loop),
            new AdmissionQueue(
                loop,
                () -> queueClockNanos.addAndGet(queueingDelay.toNanos()),
                /* shedsLoad= */ true,
                _ -> {}),
            RawHttpClient.ANY_PORT,
            certificate,
            api,
            limits,
            resultBudget,
            (_, _, _) -> {});
  }

  CompletableFuture<Void> stopServer() {
    return loop.submit(server::stop);
  }

  /** Opens a connection, after starting a default server if none is running. */
  RawHttpClient openConnection() throws IOException {
    if (server == null) {
      startServer(TestConfigs.HTTP_LIMITS, BearerToken.NONE);
    }
    clients.add(new RawHttpClient(server.getAddress()));
    return clients.getLast();
  }

  Response fetchResponse(String methodAndTarget, String body, String... headers)
      throws IOException {
    return openConnection().sendRequest(methodAndTarget, body, headers).readResponse();
  }

  static void assertProblem(Response response, int status, String code) {
    boolean retryable = Set.of(429, 503, 504).contains(status);
    assertThat(response.status()).as(response.body()).isEqualTo(status);
    assertThat(response.headers()).containsEntry("Content-Type", "application/problem+json");
    assertThat(response.headers().containsKey("Retry-After")).isEqualTo(retryable);
    assertThat(response.parseJson().get("code").asString()).isEqualTo(code);
    assertThat(response.parseJson().get("retryable").asBoolean()).isEqualTo(retryable);
  }
}
