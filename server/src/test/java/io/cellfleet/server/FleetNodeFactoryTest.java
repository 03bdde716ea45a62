package io.cellfleet.server;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.sun.net.httpserver.HttpServer;
import io.cellfleet.core.base.config.Tuning;
import io.cellfleet.executor.ProcessMemory;
import io.cellfleet.executor.ResultBudget;
import io.cellfleet.server.eventloop.NodeEventLoop;
import io.cellfleet.server.s3.BucketLocation;
import io.cellfleet.server.s3.S3ObjectStore;
import io.cellfleet.server.testing.FakeNode;
import io.cellfleet.server.testing.RawHttpClient;
import io.cellfleet.server.testing.TestConfigs;
import java.net.URI;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

final class FleetNodeFactoryTest {
  @AutoClose private final NodeEventLoop loop = new NodeEventLoop(/* ioThreadCount= */ 1);

  /** A store retry after the cleanup would reach a terminated thread, and log a false violation. */
  @Test
  void stopsCoreBeforeClosingItsServices() throws Exception {
    HttpServer throttlingStore = HttpServer.create(RawHttpClient.ANY_PORT, 0);
    var requestCount = new AtomicInteger();
    throttlingStore.createContext(
        "/",
        exchange -> {
          requestCount.incrementAndGet();
          exchange.sendResponseHeaders(429, -1);
          exchange.close();
        });
    throttlingStore.start();
    var clockReadingCount = new AtomicInteger();
    try {
      URI endpoint = URI.create("http://localhost:" + throttlingStore.getAddress().getPort());
      NodeServer.HostedNode hosted =
          new FleetNodeFactory(
                  FakeNode.APPLICATION,
                  storeLoop ->
                      S3ObjectStore.createWithDummyCredentials(
                          storeLoop, BucketLocation.parse("s3://bucket"), endpoint),
                  ports -> TestConfigs.createNodeConfig("node", "v1", ports, Tuning.DEFAULT))
              .createNode(
                  loop,
                  () -> {
                    clockReadingCount.incrementAndGet();
                    return System.nanoTime();
                  },
                  (_, _, _, _) -> new CompletableFuture<>(),
                  new ResultBudget(ProcessMemory.createDefaultPlan()),
                  new BoundPorts(1, 2, false));
      var _ = loop.submit(hosted.node()::start);
      await().atMost(Duration.ofSeconds(60)).until(() -> requestCount.get() > 0);

      hosted.cleanup().run();
    } finally {
      throttlingStore.stop(0);
    }

    int countAfterCleanup = CompletableFuture.supplyAsync(clockReadingCount::get, loop).join();
    Thread.sleep(1_000); // Longer than the longest backoff.
    assertThat(clockReadingCount).hasValue(countAfterCleanup);
  }
}
