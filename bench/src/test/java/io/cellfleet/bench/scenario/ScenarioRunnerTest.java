package io.cellfleet.bench.scenario;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.sun.net.httpserver.HttpServer;
import io.cellfleet.bench.fleet.Fleet;
import io.cellfleet.bench.fleet.FleetOptions;
import io.cellfleet.bench.fleet.Polling;
import io.cellfleet.bench.history.EventType;
import io.cellfleet.bench.history.HistoryWriter;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.FutureTask;
import java.util.concurrent.atomic.AtomicReference;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ScenarioRunnerTest {
  private static final Duration TIMEOUT = Duration.ofSeconds(30);
  private static final Step DEPLOY =
      new Step("observe-deploy", new Step.ObserveDeploy(Duration.ofHours(1), Duration.ofHours(1)));

  @Test
  void endsUnfinishedDeployAtMarkerFile(@TempDir Path directory) throws Exception {
    var state = new AtomicReference<>("ready");
    var node = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    node.createContext(
        "/",
        exchange -> {
          byte[] status =
              "{\"nodeId\": \"a\", \"appVersion\": \"v1\", \"state\": \"%s\"}"
                  .formatted(state.get())
                  .getBytes(UTF_8);
          exchange.sendResponseHeaders(200, status.length);
          exchange.getResponseBody().write(status);
          exchange.close();
        });
    node.start();
    List<URI> urls = List.of(URI.create("http://127.0.0.1:" + node.getAddress().getPort()));
    try (var history = new HistoryWriter(directory.resolve("history"));
        Fleet fleet =
            Fleet.connectRemote(
                new FleetOptions.Remote(urls, urls, null, null), "", history, true)) {
      fleet.waitForReadyCount(1, _ -> {});
      state.set("draining");
      var runner = new ScenarioRunner(fleet, /* load= */ null, history, directory);
      var failures =
          new FutureTask<>(() -> {
            runner.runStep(DEPLOY);
            return runner.getFailures();
          });
      Thread.startVirtualThread(failures);
      waitForEvent(history, EventType.STEP_STARTED);
      node.stop(0);
      waitForEvent(history, EventType.UNREADY);
      assertThat(failures).isNotDone();

      Path markerFile = Files.createFile(directory.resolve("observe-deploy.done"));

      assertThat(failures).succeedsWithin(TIMEOUT).isEqualTo(List.of());
      assertThat(markerFile).doesNotExist();
    } finally {
      node.stop(0);
    }
  }

  private static void waitForEvent(HistoryWriter history, EventType type)
      throws InterruptedException {
    Polling.waitUntil(
        "the history has event=" + type,
        TIMEOUT,
        () -> history.getEvents(0).stream().anyMatch(event -> event.type() == type));
  }
}
