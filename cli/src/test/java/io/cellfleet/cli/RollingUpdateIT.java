package io.cellfleet.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.cellfleet.cli.dev.DevPorts;
import io.cellfleet.client.CellReference;
import io.cellfleet.client.ClientOptions;
import io.cellfleet.client.FleetClient;
import io.cellfleet.client.OwnerRouter;
import io.cellfleet.store.FaultSettings;
import io.cellfleet.store.LocalStore;
import io.cellfleet.store.LocalStoreConfig;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.URI;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Takes the steps of the Deployment controller on local processes, under load from the client. */
@Timeout(400)
class RollingUpdateIT {
  private static final int REPLICA_COUNT = 3;
  private static final int CELL_COUNT = 32;

  record Delivery(long quantity) {}

  record Stock(long available) {}

  @TempDir private Path directory;
  @AutoClose private LocalStore store;
  @AutoClose private FleetClient client;
  private final DevPorts ports = TestProcesses.findFreePorts(2 * REPLICA_COUNT);
  private final List<LocalPod> pods = new ArrayList<>();
  private volatile boolean loadStopped;

  @BeforeEach
  void startStore() throws IOException {
    LocalStoreConfig defaults = LocalStoreConfig.createDefault();
    var latency =
        new FaultSettings(20, 150, FaultSettings.NONE.writeRate(), FaultSettings.NONE.readRate());
    store =
        LocalStore.start(
            new LocalStoreConfig(
                defaults.listenAddress(),
                LocalStoreConfig.DEFAULT_BUCKET,
                null,
                null,
                latency,
                defaults.latencyDistribution(),
                defaults.connectionBytesPerSecond()));
  }

  @AfterEach
  void killPods() {
    pods.forEach(LocalPod::close);
  }

  @Test
  void appliesEveryCommandOnceThroughRollingUpdateAndCrash() throws Exception {
    for (int index = 0; index < REPLICA_COUNT; index++) {
      startPod("old");
    }
    List<LocalPod> oldPods = List.copyOf(pods);
    oldPods.forEach(LocalPod::waitUntilReady);
    // The only seed is terminated first, and no new pod reuses an address.
    client =
        FleetClient.builder(oldPods.getFirst().cellUrl.toString())
            .apiToken(LocalPod.API_TOKEN)
            .build();
    List<CompletableFuture<Void>> workers =
        IntStream.range(0, CELL_COUNT)
            .mapToObj(index ->
                CompletableFuture.runAsync(
                    () -> addStockUntilStopped("sku-" + index), Thread::startVirtualThread))
            .toList();

    startPod("new").waitUntilReady();
    for (LocalPod oldPod : oldPods.subList(0, REPLICA_COUNT - 1)) {
      // A node that has already joined stands for the fastest start, so only the gate delays it.
      LocalPod newPod = startPod("new");
      await().atMost(Duration.ofMinutes(2)).until(newPod::isNodeReady);
      oldPod.sendSigterm();
      oldPods.getLast().assertReady();
      newPod.waitUntilReady();
      assertThat(oldPod.countOwnedShards()).as("shards of the terminating pod").isZero();
    }
    oldPods.getLast().sendSigterm();
    for (LocalPod pod : oldPods) {
      pod.assertExitsWithinGracePeriod();
    }
    assertRouterSelectsOwners();
    LocalPod crashedPod = findOwner("sku-0");
    crashedPod.close();
    assertThat(findOwner("sku-0")).isNotSameAs(crashedPod);

    loadStopped = true;
    workers.forEach(CompletableFuture::join);
  }

  private LocalPod startPod(String templateHash) throws IOException {
    pods.add(new LocalPod(directory, ports, pods.size(), templateHash, store.getEndpoint()));
    return pods.getLast();
  }

  /** Fails on any exception, and on a command that was lost or applied twice. */
  private void addStockUntilStopped(String id) {
    CellReference cell = client.getCell("inventory", id);
    for (long expected = 1; !loadStopped; expected++) {
      assertThat(cell.sendCommand("addStock", new Delivery(1), Stock.class).value())
          .isEqualTo(new Stock(expected));
      assertThat(cell.sendQueryAsync("getStock", Stock.class).join().value())
          .isEqualTo(new Stock(expected));
    }
  }

  private LocalPod findOwner(String id) {
    String nodeId = client.getCell("inventory", id).sendQuery("getStock", Stock.class).owner();
    return pods.get(Integer.parseInt(nodeId.substring(nodeId.lastIndexOf('-') + 1)));
  }

  private void assertRouterSelectsOwners() {
    URI seed = pods.getLast().cellUrl;
    var options =
        new ClientOptions(LocalPod.API_TOKEN, 1, 1, Duration.ofSeconds(12), Duration.ZERO);
    try (var router =
        new OwnerRouter(
            options, List.of(new InetSocketAddress(seed.getHost(), seed.getPort())), true)) {
      await()
          .atMost(Duration.ofMinutes(1))
          .untilAsserted(() -> {
            for (int index = 0; index < CELL_COUNT; index++) {
              String id = "sku-" + index;
              assertThat(router.createSelector("inventory", id).selectEndpoint(0).getPort())
                  .isEqualTo(findOwner(id).cellUrl.getPort());
            }
          });
    }
  }
}
