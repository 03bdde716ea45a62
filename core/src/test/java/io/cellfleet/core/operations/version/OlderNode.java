package io.cellfleet.core.operations.version;

import com.google.protobuf.ByteString;
import io.cellfleet.core.log.LogHost;
import io.cellfleet.core.proto.Lease;
import io.cellfleet.core.proto.LeaseState;
import io.cellfleet.core.proto.LogDescriptor;
import io.cellfleet.core.proto.WrittenLog;
import io.cellfleet.core.storage.bucket.Frames;
import io.cellfleet.core.storage.lease.LeaseStore;
import io.cellfleet.core.testing.TestEnvironment;
import java.time.Duration;

/**
 * The lease of a running node of an older release, which is renewed until it is fenced or {@link
 * #stop} retires it. The node answers no call.
 */
final class OlderNode {
  final String incarnation;

  private final TestEnvironment environment;
  private final String key;
  private final boolean countsRenewals;
  private boolean crashed;

  private OlderNode(
      TestEnvironment environment, String nodeId, int protocolRevision, boolean countsRenewals) {
    this.environment = environment;
    this.countsRenewals = countsRenewals;
    incarnation = environment.scope.generateId();
    key = LeaseStore.getKey(incarnation);
    LogDescriptor ownLog = LogHost.describeOwnLog(incarnation);
    writeLease(
        Lease.newBuilder()
            .setIncarnation(incarnation)
            .setNodeId(nodeId)
            .setProtocolRevision(protocolRevision)
            .addLogs(ownLog)
            .addWrittenLogs(WrittenLog.newBuilder().setLog(ownLog)));
    environment.store.putObject(LeaseStore.getMarkerKey(incarnation), ByteString.EMPTY);
    environment.scope.repeat(
        Duration.ofSeconds(1),
        () -> {
          if (!crashed && getState() == LeaseState.LIVE) {
            writeLease(readLease().toBuilder());
          }
        });
  }

  static OlderNode startPreviousRelease(TestEnvironment environment, String nodeId) {
    return new OlderNode(environment, nodeId, 1, /* countsRenewals= */ true);
  }

  static OlderNode startUnsupportedRelease(
      TestEnvironment environment, String nodeId, int protocolRevision) {
    return new OlderNode(environment, nodeId, protocolRevision, /* countsRenewals= */ false);
  }

  LeaseState getState() {
    return readLease().getState();
  }

  void stop() {
    writeLease(readLease().toBuilder().setState(LeaseState.RETIRED));
  }

  void crash() {
    crashed = true;
  }

  private Lease readLease() {
    return Frames.decode(key, environment.store.objects.get(key), Lease.parser());
  }

  private void writeLease(Lease.Builder lease) {
    lease
        .setWriteId(environment.random.nextLong())
        .setRenewalCount(countsRenewals ? lease.getRenewalCount() + 1 : 0);
    environment.store.putObject(key, Frames.encode(key, lease.build()));
  }
}
