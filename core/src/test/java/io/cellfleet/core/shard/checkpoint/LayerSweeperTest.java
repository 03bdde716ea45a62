package io.cellfleet.core.shard.checkpoint;

import static io.cellfleet.core.testing.TestFleet.buildCommand;
import static io.cellfleet.core.testing.TestFleet.buildQuery;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Iterables;
import com.google.protobuf.ByteString;
import io.cellfleet.core.spi.ExecutionResult;
import io.cellfleet.core.spi.StoreRequest;
import io.cellfleet.core.storage.bucket.RequestSender;
import io.cellfleet.core.storage.lease.LeaseStore;
import io.cellfleet.core.storage.ownership.LayerKeys;
import io.cellfleet.core.storage.ownership.ShardId;
import io.cellfleet.core.storage.state.Transaction;
import io.cellfleet.core.testing.InMemoryStore;
import io.cellfleet.core.testing.TestFleet;
import io.cellfleet.core.testing.TestFleet.TestNode;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import org.junit.jupiter.api.Test;

class LayerSweeperTest {
  private final TestFleet fleet = new TestFleet();
  private final NavigableMap<String, ByteString> objects = fleet.environment.store.objects;
  private final TestNode owner = fleet.startNode("owner");

  @Test
  void erasesLayerThatArrivesAgainAfterItsDeletion() {
    Map.Entry<String, ByteString> layer = writeLayer();
    // The fourth run starts a merge.
    writeCell();
    writeCell();
    assertThat(owner.sendRequest(buildCommand("id")).hasReply()).isTrue();
    for (int seconds = 0; isListed(layer.getKey()); seconds++) {
      assertThat(seconds).as("the intervals of a flush and of a publication").isLessThan(75);
      fleet.runSeconds(1);
    }
    fleet.runSeconds(10);
    assertThat(objects.subMap("layers/", "layers0")).hasSize(1).doesNotContainKey(layer.getKey());

    objects.put(layer.getKey(), layer.getValue());
    fleet.runSeconds(6 * 60);

    assertThat(objects).doesNotContainKey(layer.getKey());
    owner.stop();
    assertThat(fleet.startNode("reader").sendRequest(buildQuery("id")).getReply().getVersion())
        .isEqualTo(4);
  }

  @Test
  void erasesDeletedCellAfterDelayedDuplicateOfItsLayer() {
    InMemoryStore store = fleet.environment.store;
    store.handler =
        request -> {
          if (request instanceof StoreRequest.Create create
              && create.key().startsWith("layers/")
              && create.body().toStringUtf8().contains("secret")) {
            fleet.environment.scope.schedule(
                Duration.ofMinutes(15), () -> store.applyRequest(request));
          }
          return store.applyRequest(request);
        };
    fleet.runSeconds(15);
    owner.sendRequest(buildCommand("id").setArgument(ByteString.copyFromUtf8("secret")));
    fleet.runSeconds(45);
    assertThat(objects.subMap("layers/", "layers0").values())
        .anyMatch(layer -> layer.toStringUtf8().contains("secret"));
    fleet.cellMethod =
        (_, state) -> {
          var transaction = new Transaction(state);
          transaction.allowWrites();
          transaction.deleteCell();
          return new ExecutionResult.Returned(ByteString.EMPTY, transaction.takeMutations());
        };

    assertThat(owner.sendRequest(buildCommand("id")).hasReply()).isTrue();
    fleet.runSeconds(32 * 60);

    assertThat(objects.values()).noneMatch(object -> object.toStringUtf8().contains("secret"));
  }

  @Test
  void erasesUnpublishedLayersWhileNodesRestartInTurn() {
    List<TestNode> nodes = new ArrayList<>(List.of(owner, fleet.startNode("peer")));
    fleet.runSeconds(120);
    for (TestNode node : nodes) {
      for (String name : node.node.getReport().ownedShards()) {
        objects.put(
            LayerKeys.formatKey(
                new ShardId(Long.parseLong(name.replace('s', '1'), 2)), 1, "0".repeat(16)),
            ByteString.EMPTY);
      }
    }
    assertThat(objects.subMap("layers/", "layers0")).hasSizeGreaterThan(16);

    for (int index = 0; index < 6; index++) {
      nodes.removeFirst().stop();
      nodes.add(fleet.startNode("node" + index));
      fleet.runSeconds(55);
    }

    assertThat(objects.subMap("layers/", "layers0")).isEmpty();
  }

  @Test
  void keepsLayerThatClaimMayHaveWrittenAfterUnnoticedFence() {
    String claimedKey = writeLayer().getKey().replaceFirst("\\w+$", "0".repeat(16));
    String leaseKey = LeaseStore.getKey(owner.getIncarnation());
    owner.delayStoreRequests(
        Duration.ofHours(1), request -> RequestSender.describeRequest(request).endsWith(leaseKey));

    objects.put(claimedKey, ByteString.EMPTY);
    fleet.runSeconds(15 * 60);

    assertThat(objects).containsKey(claimedKey);
  }

  private boolean isListed(String key) {
    return objects.subMap("shards/", "shards0").values().stream()
        .anyMatch(record -> record.toStringUtf8().contains(key));
  }

  private void writeCell() {
    fleet.runSeconds(15);
    assertThat(owner.sendRequest(buildCommand("id")).hasReply()).isTrue();
    fleet.runSeconds(60);
  }

  private Map.Entry<String, ByteString> writeLayer() {
    writeCell();
    return Iterables.getOnlyElement(Map.copyOf(objects.subMap("layers/", "layers0")).entrySet());
  }
}
