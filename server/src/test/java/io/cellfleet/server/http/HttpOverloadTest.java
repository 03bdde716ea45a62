package io.cellfleet.server.http;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.google.common.util.concurrent.Uninterruptibles;
import io.cellfleet.core.base.tenant.Tenants;
import io.cellfleet.core.spi.Scheduler;
import io.cellfleet.core.storage.state.CellId;
import io.cellfleet.server.eventloop.AdmissionQueue;
import io.cellfleet.server.eventloop.AdmissionQueue.Source;
import io.cellfleet.server.eventloop.LagProbe;
import io.cellfleet.server.eventloop.OverloadShedder;
import io.cellfleet.server.eventloop.OverloadShedder.Permit;
import io.cellfleet.server.testing.RawHttpClient;
import io.cellfleet.server.testing.RawHttpClient.Response;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

final class HttpOverloadTest extends HttpServerFixture {
  private static final Duration TIMEOUT = Duration.ofMinutes(1);

  /** The least limit of the requests in progress, and of those that wait. */
  private static final int QUEUE_LIMIT = 512;

  private static final int TENANT_HASH = Tenants.selectHash(0, CellId.computeHash("cart", "c1"));

  @Test
  void refusesFirstAttemptAtSocketWhileEventLoopIsBlocked() throws IOException {
    RawHttpClient client = openConnection();
    assertThat(client.sendRequest(COMMAND, "before").readResponse().status()).isEqualTo(200);
    List<Permit> permits = reachLimitOfRequestsInProgress();
    var unblocked = new CompletableFuture<Void>();
    var startedCount = new AtomicInteger();
    loop.execute(unblocked::join);
    try {
      for (int index = 0; index < QUEUE_LIMIT; index++) {
        assertThat(server.admissionQueue.isFull(TENANT_HASH, /* isRetry= */ false)).isFalse();
        server.admissionQueue.submitRequest(Source.CLIENT, index, createRequest(startedCount));
      }

      assertProblem(client.sendRequest(COMMAND, "refused").readResponse(), 429, "overloaded");
    } finally {
      unblocked.complete(null);
    }

    permits.forEach(Permit::release);
    await().atMost(TIMEOUT).until(() -> startedCount.get() == QUEUE_LIMIT);
    assertThat(client.sendRequest(COMMAND, "after").readResponse().status()).isEqualTo(200);
    assertThat(node.clientRequests).as("the requests before and after").hasSize(2);
  }

  @Test
  void releasesPermitOfEachAnsweredRequest() throws IOException {
    RawHttpClient client = openConnection();
    List<Permit> permits = reachLimitOfRequestsInProgress();
    permits.getFirst().release();

    for (int index = 0; index < 3; index++) {
      assertThat(client.sendRequest(COMMAND, "{}").readResponse().status()).isEqualTo(200);
    }

    assertThat(server.admissionQueue.getShedder().isAtLimit()).isFalse();
  }

  @Test
  void refusesRetryAtSocketWhileFirstAttemptWaitsForRequestsInProgress() throws IOException {
    RawHttpClient client = openConnection();
    List<Permit> permits = reachLimitOfRequestsInProgress();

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

  /**
   * Stalls the event loop until the shedder applies its limit, which then lasts because the
   * fixture's clock is stopped. The permits stand for requests that have no response yet.
   */
  private List<Permit> reachLimitOfRequestsInProgress() {
    OverloadShedder shedder = server.admissionQueue.getShedder();
    List<Permit> permits = Stream.generate(shedder::acquirePermit).limit(QUEUE_LIMIT).toList();
    LagProbe.startProbingAll(loop, shedder::createLagObserver);
    Scheduler.Timer stalls =
        loop.scheduleRepeating(
            Duration.ofMillis(1),
            () -> Uninterruptibles.sleepUninterruptibly(Duration.ofMillis(150)));
    await().atMost(TIMEOUT).until(shedder::isAtLimit);
    loop.execute(stalls::cancel);
    return permits;
  }

  private static AdmissionQueue.Request createRequest(AtomicInteger startedCount) {
    return new AdmissionQueue.Request() {
      @Override
      public void start(Permit permit) {
        permit.release();
        startedCount.incrementAndGet();
      }

      @Override
      public void refuse() {}
    };
  }
}
