package io.cellfleet.server.http;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.google.common.util.concurrent.Uninterruptibles;
import io.cellfleet.core.spi.Scheduler;
import io.cellfleet.server.eventloop.LagProbe;
import io.cellfleet.server.eventloop.OverloadShedder;
import io.cellfleet.server.testing.RawHttpClient;
import io.cellfleet.server.testing.RawHttpClient.Response;
import java.io.IOException;
import java.time.Duration;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

final class HttpOverloadTest extends HttpServerFixture {
  private static final Duration TIMEOUT = Duration.ofMinutes(1);

  @Test
  void refusesAtSocketWhileEventLoopLagsWithManyRequestsInProgress() throws IOException {
    RawHttpClient client = openConnection();
    OverloadShedder shedder = server.admissionQueue.getShedder();
    LagProbe.startProbingAll(loop, shedder::createLagObserver);
    Scheduler.Timer stalls =
        loop.scheduleRepeating(
            Duration.ofMillis(1),
            () -> Uninterruptibles.sleepUninterruptibly(Duration.ofMillis(150)));

    Response refusal =
        await()
            .atMost(TIMEOUT)
            .until(
                () -> {
                  // These stand for requests that the node has started and not yet answered.
                  IntStream.range(0, 1_000).forEach(_ -> shedder.tryAcquire());
                  node.clientRequests.clear();
                  return client.sendRequest(COMMAND, "{}").readResponse();
                },
                response -> response.status() != 200);

    assertProblem(refusal, 429, "overloaded");
    assertThat(node.clientRequests).isEmpty();
    loop.execute(stalls::cancel);
    queueingDelay = Duration.ofMillis(100);
    await()
        .atMost(TIMEOUT)
        .until(() -> client.sendRequest(COMMAND, "{}").readResponse().status() == 200);
  }
}
