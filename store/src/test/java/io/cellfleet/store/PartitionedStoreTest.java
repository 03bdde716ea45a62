package io.cellfleet.store;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.io.Closer;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.URI;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import tools.jackson.databind.JsonNode;

final class PartitionedStoreTest {
  @AutoClose private final Closer closer = Closer.create();
  private final List<TestStore> stores = new ArrayList<>();
  private final List<URI> urls = new ArrayList<>();

  PartitionedStoreTest() throws IOException {
    try (Closer sockets = Closer.create()) {
      while (urls.size() < 3) {
        int port =
            sockets
                .register(new ServerSocket(0, 1, InetAddress.getLoopbackAddress()))
                .getLocalPort();
        urls.add(URI.create("http://127.0.0.1:" + port));
      }
    }
    for (URI url : urls) {
      stores.add(startStore(url.getPort(), new Partitions(urls, stores.size())));
    }
  }

  private TestStore startStore(int port, Partitions partitions) throws IOException {
    var store =
        new TestStore(
            LocalStore.start(LocalStoreConfig.createDefault().withPort(port), partitions));
    closer.register(store::close);
    return store;
  }

  @Test
  void listsFullPageWhenOnePartitionHoldsAllKeys() {
    List<String> keys =
        IntStream.range(1_000, 2_000)
            .mapToObj(index -> "k" + index)
            .filter(key -> new Partitions(urls, 0).findOwnerIndex(key) == 1)
            .limit(61)
            .toList();
    keys.forEach(key -> stores.getFirst().putObject(key, ""));

    assertThat(stores.getLast().getObject("?list-type=2&max-keys=60").body())
        .containsSubsequence(keys.subList(0, 60))
        .contains("<KeyCount>60<", "<IsTruncated>true");
  }

  @Test
  void mergesCommonPrefixesAndCounters() {
    IntStream.range(0, 30)
        .forEach(index -> stores.get(index % 3).putObject(index % 2 + "/" + index, "ab"));

    assertThat(stores.getLast().getObject("?list-type=2&delimiter=/&max-keys=2").body())
        .contains("<KeyCount>2<", "<IsTruncated>false");
    JsonNode statistics = stores.get(1).getStatistics();
    assertThat(statistics.at("/writeCount").asInt()).isEqualTo(31);
    assertThat(statistics.at("/prefixes/0/storedBytes").asInt()).isEqualTo(30);
  }

  @Test
  void appliesFaultsToAllPartitions() {
    stores.get(1).setFaults("{\"unavailable\": true}");

    stores.forEach(
        store -> TestStore.assertError(store.getObject("key"), 503, "ServiceUnavailable"));
  }

  @Test
  void sharesTokensBetweenPartitions() {
    var settings = new FaultSettings(0, 0, 0.001, 0.001);
    var primary = new FaultInjector(settings, LatencyDistribution.UNIFORM);
    var spender = new FaultInjector(settings, LatencyDistribution.UNIFORM);
    var idle = new FaultInjector(settings, LatencyDistribution.UNIFORM);
    assertThat(spender.decideFault("", new S3Operation.PutObject("key")).fault())
        .isEqualTo(FaultInjector.Fault.NONE);

    idle.setBalances(primary.applyConsumption(spender.takeConsumption()));

    assertThat(primary.decideFault("", new S3Operation.PutObject("key")).fault())
        .isEqualTo(FaultInjector.Fault.THROTTLED);
    assertThat(idle.decideFault("", new S3Operation.PutObject("key")).fault())
        .isEqualTo(FaultInjector.Fault.THROTTLED);
    assertThat(idle.decideFault("", new S3Operation.GetObject("key")).fault())
        .isEqualTo(FaultInjector.Fault.NONE);
  }

  @Test
  void refusesRequestFromProcessWithDifferentPartitionList() throws IOException {
    TestStore misconfigured = startStore(0, new Partitions(urls.subList(0, 2), 0));

    assertThat(misconfigured.getObject("?list-type=2").body()).contains("check --partitions");
  }
}
