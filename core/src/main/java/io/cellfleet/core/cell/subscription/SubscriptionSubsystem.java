package io.cellfleet.core.cell.subscription;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.cellfleet.core.base.async.TaskScope;
import io.cellfleet.core.base.lifecycle.IncarnationContext;
import io.cellfleet.core.cell.execution.CellRunner;
import io.cellfleet.core.cell.execution.RequestDeadline;
import io.cellfleet.core.cell.execution.ResponseGate;
import io.cellfleet.core.cell.routing.Router;
import io.cellfleet.core.cluster.ClusterSubsystem;
import io.cellfleet.core.cluster.membership.Member;
import io.cellfleet.core.cluster.membership.PeerClient;
import io.cellfleet.core.proto.PeerRequest;
import io.cellfleet.core.proto.PeerResponse;
import io.cellfleet.core.proto.SubscriptionRequest;
import io.cellfleet.core.shard.ownership.OwnershipSubsystem;
import io.cellfleet.core.spi.memory.MemoryPool;
import io.cellfleet.core.spi.memory.MemoryShare;
import io.cellfleet.core.storage.StorageSubsystem;
import io.cellfleet.core.storage.lease.OwnershipCheck;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;

/** A node's two roles in subscriptions: the entry node of some, and the owner of others' cells. */
public final class SubscriptionSubsystem {
  private static final MemoryShare MEMORY_SHARE =
      MemoryShare.createOptional("subscriptions", 1.0 / 32);

  public final SubscriptionGroups groups;

  private final TaskScope scope;
  private final ClusterSubsystem cluster;
  private final SubscriptionRegistry registry;

  public SubscriptionSubsystem(
      IncarnationContext context,
      StorageSubsystem storage,
      ClusterSubsystem cluster,
      OwnershipSubsystem ownership,
      OwnershipCheck ownershipCheck,
      ResponseGate responseGate,
      CellRunner runner,
      Router router) {
    this.scope = context.scope();
    this.cluster = cluster;
    MemoryPool memory = context.memoryPlan().createPool(MEMORY_SHARE);
    registry =
        new SubscriptionRegistry(
            scope,
            ownership.shards,
            ownershipCheck,
            attempt ->
                runner.handleAttempt(
                    attempt.setDeadlineDateSeconds(router.computeDeadline()).build(),
                    /* waitedNanos= */ 0),
            memory);
    groups =
        new SubscriptionGroups(
            scope,
            context.clock(),
            router,
            ownership.routes,
            this::sendRequest,
            memory,
            () -> storage.lease.isFleetFinalized() || cluster.membership.isFinalizationKnown());
    responseGate.addCommitListener(registry::recordCommit);
    context
        .registry()
        .addAsyncPeerHandler(
            PeerRequest.BodyCase.SUBSCRIPTION,
            (request, _, _) ->
                registry.handleRequest(request.getSender(), request.getSubscription()));
    context.registry().addGauge("subscriptions", groups::countSubscribers);
    context.registry().addGauge("subscribed_queries", groups::getGroupCount);
    context.registry().addGauge("query_registrations", registry::getRegistrationCount);
  }

  private CompletableFuture<PeerResponse> sendRequest(String owner, SubscriptionRequest request) {
    if (owner.equals(cluster.membership.getOwnIncarnation())) {
      // The response is handled in a later task, because the registry is not reentrant.
      return registry
          .handleRequest(owner, request)
          .thenCompose(response -> scope.sleep(Duration.ZERO).thenApply(_ -> response.build()));
    }
    Member member = cluster.membership.findMember(owner);
    return member == null
        ? completedFuture(PeerResponse.getDefaultInstance())
        : cluster
            .peers
            .sendRequest(
                member,
                PeerRequest.newBuilder().setSubscription(request),
                RequestDeadline.ROUTING_TIMEOUT)
            .thenApply(PeerClient.Reply::response);
  }
}
