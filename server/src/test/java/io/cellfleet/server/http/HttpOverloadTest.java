package io.cellfleet.server.http;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.google.common.util.concurrent.Uninterruptibles;
import io.cellfleet.core.base.tenant.Tenants;
import io.cellfleet.core.spi.Scheduler;
import io.cellfleet.core.storage.state.CellId;
import io.cellfleet.server.eventloop.LagProbe;
import io.cellfleet.server.eventloop.OverloadShedder;
import io.cellfleet.server.eventloop.OverloadShedder.Permit;
import io.cellfleet.server.testing.RawHttpClient;
import io.cellfleet.server.testing.RawHttpClient.Response;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

final class HttpOverloadTest extends HttpServerFixture {
  private static final Duration TIMEOUT = Duration.ofMinutes(1);

  private static final int TENANT_HASH = Tenants.selectHash(0, CellId.computeHash("cart", "c1"));

  @Test
  void refusesRetryAtSocketWhileFirstAttemptWaitsForRequestsInProgress() throws IOException {
    RawHttpClient client = openConnection();
    OverloadShedder shedder = server.admissionQueue.getShedder();
    // These stand for requests that the node has started and not yet answered.
    List<Permit> permits = Stream.generate(shedder::acquirePermit).limit(1_000).toList();
    LagProbe.startProbingAll(loop, shedder::createLagObserver);
    Scheduler.Timer stalls =
        loop.scheduleRepeating(
            Duration.ofMillis(1),
            () -> Uninterruptibles.sleepUninterruptibly(Duration.ofMillis(150)));
    await().atMost(TIMEOUT).until(shedder::isAtLimit);
    loop.execute(stalls::cancel);

    client.sendRequest(COMMAND, "first");
    await()
        .atMost(TIMEOUT)
        .until(() -> server.admissionQueue.isFull(TENANT_HASH, /* isRetry= */ true));
    Response refusal = fetchResponse(COMMAND, "retry", "Cell-Retry: 1");

    assertProblem(refusal, 429, "overloaded");
    assertThat(node.clientRequests).isEmpty();
    permits.forEach(Permit::release);
    assertThat(client.readResponse().body()).isEqualTo("first");
    await()
        .atMost(TIMEOUT)
        .until(() -> fetchResponse(COMMAND, "retry", "Cell-Retry: 2").status() == 200);
  }
}
