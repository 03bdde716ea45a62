package io.cellfleet.core.cell.wakeup;

import io.cellfleet.core.base.async.Futures;
import io.cellfleet.core.cluster.membership.Member;
import io.cellfleet.core.cluster.membership.Membership;
import io.cellfleet.core.cluster.membership.PeerClient;
import io.cellfleet.core.proto.FailingWorkList;
import io.cellfleet.core.proto.PeerRequest;
import java.util.concurrent.CompletableFuture;

/**
 * Collects the {@link FailingWorkTable} of every node. The node's event loop owns each instance.
 */
public record FailingWorkCollector(
    FailingWorkTable localTable, Membership membership, PeerClient peers) {

  /** Returns the entries of this node. */
  public FailingWorkList listLocalEntries() {
    return FailingWorkList.newBuilder().addAllEntries(localTable.listEntries()).build();
  }

  /** Returns the entries of this node and of its peers, and names the peers that do not answer. */
  public CompletableFuture<FailingWorkList> listFleetEntries() {
    return Futures.mapAll(membership.getMembers(), this::fetchEntries)
        .thenApply(lists -> {
          FailingWorkList.Builder merged = listLocalEntries().toBuilder();
          lists.forEach(merged::mergeFrom);
          return merged.build();
        });
  }

  private CompletableFuture<FailingWorkList> fetchEntries(Member peer) {
    return peers
        .sendBulk(peer, PeerRequest.newBuilder().setListFailingWork(true))
        .thenApply(response ->
            response.hasFailingWork()
                ? response.getFailingWork()
                : FailingWorkList.newBuilder()
                    .addUnreachableNodeIds(peer.getLease().getNodeId())
                    .build());
  }
}
