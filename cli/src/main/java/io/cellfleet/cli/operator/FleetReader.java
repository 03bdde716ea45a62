package io.cellfleet.cli.operator;

import io.cellfleet.cli.CommandException;
import io.cellfleet.cli.ErrorReporter;
import io.cellfleet.cli.operator.AdminClient.RolloutGate;
import io.cellfleet.cli.operator.AdminClient.RolloutObject;
import io.cellfleet.core.operations.restore.RestoreRecordWriter;
import io.cellfleet.core.storage.restore.RestoreRecordStore;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Function;

/** Reads the fleet through one of several nodes, and prefers one that is ready. Not thread-safe. */
public final class FleetReader {
  /** The first client is the one that gave the latest view. */
  private final List<AdminClient> clients;

  FleetReader(List<AdminClient> clients) {
    this.clients = new ArrayList<>(clients);
  }

  /** Throws {@link CommandException} if no node answers. */
  public FleetView getFleet() {
    FleetView view = null;
    List<String> errors = new ArrayList<>();
    for (AdminClient client : List.copyOf(clients)) {
      try {
        view = client.getFleet();
        Collections.rotate(clients, -clients.indexOf(client));
        if (view.isServedByReadyNode()) {
          break;
        }
      } catch (CommandException failure) {
        errors.add(ErrorReporter.describeFailure(failure));
      }
    }
    if (view == null) {
      throw new CommandException(String.join("; ", errors));
    }
    return view;
  }

  /** Describes an unfinished restore, or why the node that gave the latest view cannot tell. */
  public Optional<String> describeUnfinishedRestore() {
    try {
      return Optional.of(clients.getFirst().getRestoreRecord())
          .filter(RestoreRecordStore::isUnfinished)
          .map(RestoreRecordWriter::describeUnfinished);
    } catch (CommandException failure) {
      return Optional.of("unknown, because " + ErrorReporter.describeFailure(failure));
    }
  }

  /** Throws {@link CommandException} unless the cluster version is finalized afterwards. */
  public ClusterVersionView finalizeClusterVersion() {
    // A node of the previous release does not have the route.
    List<String> olderNodes = getFleet().clusterVersion().previousReleaseNodes();
    if (!olderNodes.isEmpty()) {
      throw new CommandException(
          "cannot finalize the cluster version: the previous release runs on %s; upgrade or stop every node of that release first"
              .formatted(String.join(", ", olderNodes)));
    }
    return clients.getFirst().finalizeClusterVersion();
  }

  /** Returns nothing if no node can read the object, as no node of 0.3.0 can. */
  public Optional<RolloutObject> findRolloutObject() {
    try {
      return Optional.of(callAnyNode(AdminClient::getRolloutObject));
    } catch (CommandException _) {
      return Optional.empty();
    }
  }

  /** Throws {@link CommandException} if no node confirms the outcome of the conditional write. */
  public RolloutObject putRolloutObject(RolloutObject update) {
    return callAnyNode(client -> client.putRolloutObject(update));
  }

  private <T> T callAnyNode(Function<AdminClient, T> call) {
    List<String> errors = new ArrayList<>();
    for (AdminClient client : clients) {
      try {
        return call.apply(client);
      } catch (CommandException failure) {
        errors.add(ErrorReporter.describeFailure(failure));
      }
    }
    throw new CommandException(String.join("; ", errors));
  }

  /** Sends a request without a body to a node that answers, preferably a ready one. */
  public HttpResponse<String> sendRequest(String method, String path) {
    var _ = getFleet();
    return clients
        .getFirst()
        .sendRequest(method, path, Map.of(), HttpRequest.BodyPublishers.noBody());
  }

  public PortProbe createPortProbe() {
    return clients.getFirst().createPortProbe();
  }

  /** Asks the node that gave the latest view. A gate that cannot be read is reported as closed. */
  public RolloutGate getRolloutGate(int maxUnavailable, boolean allowStarting, String parameters) {
    try {
      return clients.getFirst().getRolloutGate(maxUnavailable, allowStarting, parameters);
    } catch (CommandException failure) {
      return new RolloutGate(false, List.of(ErrorReporter.describeFailure(failure)), List.of());
    }
  }
}
