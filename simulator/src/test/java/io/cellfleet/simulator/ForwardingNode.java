package io.cellfleet.simulator;

import com.google.protobuf.ByteString;
import io.cellfleet.core.Node;
import io.cellfleet.core.NodeReport;
import io.cellfleet.core.OwnerRoutes;
import io.cellfleet.core.base.config.NodeConfig;
import io.cellfleet.core.cell.routing.ClientRequest;
import io.cellfleet.core.cell.routing.ClientResponse;
import io.cellfleet.core.cell.subscription.Subscriber;
import io.cellfleet.core.cell.subscription.Subscription;
import io.cellfleet.core.operations.rollout.GateDecision;
import io.cellfleet.core.operations.rollout.GateQuery;
import io.cellfleet.core.proto.ClusterVersionStatus;
import io.cellfleet.core.proto.NodeDescription;
import io.cellfleet.core.proto.RecordedSchema;
import io.cellfleet.core.spi.NodeEnvironment;
import io.cellfleet.core.spi.PeerAddress;
import io.cellfleet.core.storage.restore.RestoreRecordStore;
import io.cellfleet.simulator.fleet.NodeFactory;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/** A production node. Tests override one method to make it faulty. */
class ForwardingNode implements Node {
  private final Node delegate;

  ForwardingNode(NodeConfig config, NodeEnvironment environment) {
    delegate = NodeFactory.PRODUCTION.createNode(config, environment);
  }

  @Override
  public CompletableFuture<Void> start() {
    return delegate.start();
  }

  @Override
  public CompletableFuture<ClientResponse> handleClientRequest(
      ClientRequest request, long waitedNanos) {
    return delegate.handleClientRequest(request, waitedNanos);
  }

  @Override
  public Subscription subscribe(ClientRequest query, long waitedNanos, Subscriber subscriber) {
    return delegate.subscribe(query, waitedNanos, subscriber);
  }

  @Override
  public void recordQueueingDelay(long delayNanos) {
    delegate.recordQueueingDelay(delayNanos);
  }

  @Override
  public CompletableFuture<ByteString> handlePeerRequest(ByteString request, long waitedNanos) {
    return delegate.handlePeerRequest(request, waitedNanos);
  }

  @Override
  public Optional<PeerAddress> getPeerAddress() {
    return delegate.getPeerAddress();
  }

  @Override
  public CompletableFuture<Boolean> confirmReadiness() {
    return delegate.confirmReadiness();
  }

  @Override
  public boolean isReady() {
    return delegate.isReady();
  }

  @Override
  public boolean hasLiveLease() {
    return delegate.hasLiveLease();
  }

  @Override
  public boolean hasMixedAppVersions() {
    return delegate.hasMixedAppVersions();
  }

  @Override
  public long getDateSeconds() {
    return delegate.getDateSeconds();
  }

  @Override
  public String getFleetId() {
    return delegate.getFleetId();
  }

  @Override
  public String getLeaseVersion() {
    return delegate.getLeaseVersion();
  }

  @Override
  public CompletableFuture<Boolean> isSuccessorOf(String fleetId, String leaseVersion) {
    return delegate.isSuccessorOf(fleetId, leaseVersion);
  }

  @Override
  public boolean isFinalized() {
    return delegate.isFinalized();
  }

  @Override
  public CompletableFuture<ClusterVersionStatus> finalizeClusterVersion() {
    return delegate.finalizeClusterVersion();
  }

  @Override
  public CompletableFuture<Void> importSchema(RecordedSchema backupSchema, boolean dryRun) {
    return delegate.importSchema(backupSchema, dryRun);
  }

  @Override
  public CompletableFuture<Long> readOriginDateSeconds() {
    return delegate.readOriginDateSeconds();
  }

  @Override
  public RestoreRecordStore getRestoreRecords() {
    return delegate.getRestoreRecords();
  }

  @Override
  public NodeReport getReport() {
    return delegate.getReport();
  }

  @Override
  public CompletableFuture<GateDecision> checkRolloutGate(GateQuery query) {
    return delegate.checkRolloutGate(query);
  }

  @Override
  public CompletableFuture<List<NodeDescription>> describeFleet() {
    return delegate.describeFleet();
  }

  @Override
  public List<OwnerRoutes> listRoutes() {
    return delegate.listRoutes();
  }

  @Override
  public CompletableFuture<Void> drain() {
    return delegate.drain();
  }

  @Override
  public CompletableFuture<Void> stop() {
    return delegate.stop();
  }
}
