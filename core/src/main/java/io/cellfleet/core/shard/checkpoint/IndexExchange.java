package io.cellfleet.core.shard.checkpoint;

import io.cellfleet.core.base.async.Futures;
import io.cellfleet.core.base.async.TaskScope;
import io.cellfleet.core.cluster.membership.Member;
import io.cellfleet.core.cluster.membership.PeerClient;
import io.cellfleet.core.proto.CellFileIndexes;
import io.cellfleet.core.proto.Layer;
import io.cellfleet.core.proto.PeerRequest;
import io.cellfleet.core.shard.ownership.Shard;
import io.cellfleet.core.storage.layer.Batches;
import io.cellfleet.core.storage.layer.IndexCache;
import java.util.List;
import java.util.stream.Stream;

/**
 * Passes the cached indexes of a shard's cell files to the target of its handoff, which would
 * otherwise need a GET for each file. The handoff does not wait for that, and the target reads
 * whatever does not arrive. The node's event loop owns each instance.
 */
public final class IndexExchange {
  private static final long MESSAGE_BYTES = 256 << 10;

  private final TaskScope scope;
  private final IndexCache indexes;
  private final PeerClient peers;

  IndexExchange(TaskScope scope, IndexCache indexes, PeerClient peers) {
    this.scope = scope;
    this.indexes = indexes;
    this.peers = peers;
  }

  /** Only a shard of format 2 has cell files, so release 0.3.0 gets no such message. */
  public void sendIndexes(Shard shard, Member target) {
    List<Layer> opened =
        shard.getLayers().reversed().stream()
            .flatMap(layer -> Stream.ofNullable(indexes.findIndex(layer.getKey())))
            .toList();
    scope.spawn(
        Futures.runAll(
            Batches.partitionByBytes(opened, Layer::getSerializedSize, MESSAGE_BYTES),
            batch ->
                peers.sendBulk(
                    target,
                    PeerRequest.newBuilder()
                        .setCellFileIndexes(
                            CellFileIndexes.newBuilder().addAllOpenedLayers(batch)))));
  }

  void receiveIndexes(CellFileIndexes received) {
    if (!indexes.isNearlyFull()) {
      received.getOpenedLayersList().forEach(indexes::addIndex);
    }
  }
}
