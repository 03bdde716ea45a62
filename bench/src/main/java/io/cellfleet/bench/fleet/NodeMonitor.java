package io.cellfleet.bench.fleet;

import com.google.common.base.Throwables;
import io.cellfleet.bench.fleet.StoreControl.LeaseStatus;
import io.cellfleet.bench.history.Event;
import io.cellfleet.bench.history.EventType;
import io.cellfleet.bench.history.HistoryWriter;
import io.cellfleet.bench.history.Json;
import java.io.IOException;
import java.net.ConnectException;
import java.net.SocketTimeoutException;
import java.time.Duration;
import java.util.Map;
import java.util.StringJoiner;
import org.jspecify.annotations.Nullable;

/**
 * Probes one node as a load balancer would, and records each change of its readiness, incarnation
 * and shards. A dedicated thread owns the state; any thread may read it.
 */
public final class NodeMonitor {
  private static final Duration PROBE_TIMEOUT = Duration.ofSeconds(1);

  /** The resolution of drain and start-up times. */
  private static final Duration UNREADY_INTERVAL = Duration.ofMillis(50);

  private final NodeAddress address;
  private final ControlClient admin;
  private final HistoryWriter history;
  private final @Nullable StoreControl store;
  private final boolean isRemote;
  private volatile String nodeId;
  private volatile long lastReadyUs;
  private volatile String lastFailure = "";
  private volatile NodeStatus status = NodeStatus.UNKNOWN;
  private volatile boolean ready;
  private volatile long lastAnswerUs;
  private boolean reachable;
  private boolean draining;
  private String recordedIncarnation = "";
  private String verifiedIncarnation = "";
  private long verifiedFenceCount;
  private String endedIncarnation = "";

  NodeMonitor(
      NodeAddress address,
      String adminToken,
      HistoryWriter history,
      @Nullable StoreControl store,
      boolean isRemote) {
    this.address = address;
    this.admin = ControlClient.createForAdminApi(address.adminUrl(), adminToken);
    this.history = history;
    this.store = store;
    this.isRemote = isRemote;
    nodeId = address.nodeId();
  }

  public NodeAddress getAddress() {
    return address;
  }

  public String getNodeId() {
    return nodeId;
  }

  /** Returns the last status that the node reported. */
  public NodeStatus getStatus() {
    return status;
  }

  public boolean isReady() {
    return ready;
  }

  /** Returns the time since a probe last found the node ready. */
  public Duration getUnreadyTime() {
    return ready ? Duration.ZERO : history.getElapsedTime(lastReadyUs);
  }

  /** Describes the most recent failed probe, or is empty. */
  String getLastFailure() {
    return lastFailure;
  }

  /** Adopts the result of another generator's probe. */
  void applyReadiness(Event event) {
    nodeId = event.node();
    ready = event.type() == EventType.READY;
  }

  /** Returns whether a probe that started after {@code timeUs} found the node ready. */
  boolean isReadyAfter(long timeUs) {
    return lastAnswerUs > timeUs && ready;
  }

  /** Returns the current value of the Prometheus metric {@code name}, which has no labels. */
  public double fetchMetric(String name) throws IOException, InterruptedException {
    return admin
        .fetchBody("GET", "/metrics", "")
        .lines()
        .filter(line -> line.startsWith(name + " "))
        .mapToDouble(line -> Double.parseDouble(line.substring(name.length())))
        .findFirst()
        .orElseThrow(() -> new IOException("%s has no metric %s".formatted(getNodeId(), name)));
  }

  /** Throws, with the node's reasons, unless the rollout gate is open. */
  void requireOpenRolloutGate(int maxUnavailable, boolean allowsRegressions, boolean allowsStarting)
      throws IOException, InterruptedException {
    if (address.target().hasAdminApi()) {
      var query = new StringJoiner("&", "?", "").setEmptyValue("");
      if (maxUnavailable > 1) {
        query.add("maxUnavailable=" + maxUnavailable);
      }
      if (allowsRegressions) {
        query.add("allowRegressions=true");
      }
      if (allowsStarting) {
        query.add("allowStarting=true");
      }
      ControlClient.Response response =
          admin.sendRequest("GET", "/v1/fleet/rollout-gate" + query, "");
      if (allowsStarting && response.statusCode() == 400) {
        // A node of the previous release does not have the parameter.
        requireOpenRolloutGate(maxUnavailable, allowsRegressions, /* allowsStarting= */ false);
      } else if (response.statusCode() != 200) {
        throw new IOException(
            "The rollout gate of %s returned status=%d: %s"
                .formatted(getNodeId(), response.statusCode(), response.body()));
      }
    }
  }

  /** Probes until the thread is interrupted. */
  void runProbes(Duration interval, Runnable onReadinessChange) {
    try {
      while (true) {
        long startUs = history.getTimeUs();
        boolean isNowReady = probeNode(startUs);
        if (isNowReady) {
          lastReadyUs = startUs;
        }
        if (isNowReady != ready) {
          history.recordEvent(
              isNowReady ? EventType.READY : EventType.UNREADY,
              getNodeId(),
              address.adminUrl().toString());
          ready = isNowReady;
          onReadinessChange.run();
        }
        if (reachable) {
          lastAnswerUs = startUs;
        }
        // Hundreds of remote nodes can be absent for the whole run.
        Thread.sleep(ready || (isRemote && !reachable) ? interval : UNREADY_INTERVAL);
      }
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
  }

  /** Asks whether the node owns no shard. Without an admin API, only its exit shows that. */
  boolean isDrained() throws IOException, InterruptedException {
    return address.target().hasAdminApi() && fetchStatus().ownedShardCount() == 0;
  }

  private NodeStatus fetchStatus() throws IOException, InterruptedException {
    var response = admin.sendRequest("GET", "/v1/node", "", PROBE_TIMEOUT);
    if (response.statusCode() != 200) {
      throw new IOException("GET /v1/node returned status=" + response.statusCode());
    }
    return Json.MAPPER.readValue(response.body(), NodeStatus.class);
  }

  private boolean probeNode(long startUs) throws InterruptedException {
    try {
      boolean isNowReady =
          admin.sendRequest("GET", address.target().readinessPath, "", PROBE_TIMEOUT).statusCode()
              == 200;
      if (address.target().hasAdminApi()) {
        updateStatus(fetchStatus());
      }
      reachable = true;
      if (isNowReady) {
        verifyLease(startUs);
      }
      return isNowReady;
    } catch (IOException e) {
      lastFailure = address.adminUrl() + ": " + Throwables.getRootCause(e);
      if (isRemote && reachable) {
        EventType type =
            e.getCause() instanceof SocketTimeoutException
                ? EventType.UNRESPONSIVE
                : EventType.UNREACHABLE;
        history.recordEvent(new Event(lastAnswerUs, type, getNodeId(), "", Map.of()));
      }
      if (e.getCause() instanceof ConnectException) {
        updateDrainState(false); // The process exited between two probes.
      }
      reachable = false;
      return false;
    }
  }

  private void updateStatus(NodeStatus current) {
    nodeId = current.nodeId();
    boolean isNewIncarnation =
        !current.incarnation().isEmpty() && !current.incarnation().equals(recordedIncarnation);
    if (isNewIncarnation) {
      recordedIncarnation = current.incarnation();
      history.recordEvent(EventType.INCARNATION, getNodeId(), recordedIncarnation);
    }
    if (isNewIncarnation || !current.ownedShards().equals(status.ownedShards())) {
      history.recordEvent(EventType.SHARDS, getNodeId(), String.join(" ", current.ownedShards()));
    }
    updateDrainState(current.state().equals("draining") && current.ownedShardCount() > 0);
    if (store != null && current.getFencedPeerCount() != status.getFencedPeerCount()) {
      store.recordFence();
    }
    status = current;
  }

  /** The drain of a local node is measured from its SIGTERM instead. */
  private void updateDrainState(boolean isNowDraining) {
    if (isRemote && isNowDraining != draining) {
      history.recordEvent(isNowDraining ? EventType.DRAINING : EventType.DRAINED, getNodeId());
    }
    draining = isNowDraining;
  }

  /** Reads the lease of a ready node once, and again whenever a node has fenced some peer. */
  private void verifyLease(long probeStartUs) throws InterruptedException {
    if (store == null || recordedIncarnation.isEmpty()) {
      return;
    }
    if (recordedIncarnation.equals(endedIncarnation)) {
      history.recordEvent(
          new Event(
              probeStartUs, EventType.READY_AFTER_LEASE, getNodeId(), endedIncarnation, Map.of()));
      return;
    }
    boolean isNewIncarnation = !recordedIncarnation.equals(verifiedIncarnation);
    long fenceCount = store.getFenceCount();
    if (isNewIncarnation || fenceCount != verifiedFenceCount) {
      store
          .findLease(recordedIncarnation)
          .ifPresent(lease -> {
            verifiedIncarnation = recordedIncarnation;
            verifiedFenceCount = fenceCount;
            if (isNewIncarnation) {
              history.recordEvent(
                  lease == LeaseStatus.MISSING ? EventType.LEASE_MISSING : EventType.LEASE_FOUND,
                  getNodeId(),
                  verifiedIncarnation);
            }
            if (lease == LeaseStatus.ENDED) {
              endedIncarnation = recordedIncarnation;
              history.recordEvent(EventType.LEASE_ENDED, getNodeId(), endedIncarnation);
            }
          });
    }
  }
}
