package io.cellfleet.cli.rollout;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.Stopwatch;
import io.cellfleet.cli.ErrorReporter;
import io.cellfleet.cli.operator.FleetView;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Locale;
import org.jspecify.annotations.Nullable;

/**
 * One run of the rollout's command. It succeeds when the command has exited with 0, and a new
 * incarnation with the target version is ready or, for a stop, the node has left the fleet.
 *
 * <p>Invariant: the node id is never part of a longer argument, so no shell parses it. Not
 * thread-safe.
 */
final class RolloutAction {
  static final String NODE_PLACEHOLDER = "{node}";
  private static final int OUTPUT_TAIL_BYTES = 500;

  /** In lower case, the value of {@code ROLLOUT_ACTION}. */
  enum Kind {
    RESTART,
    START,
    STOP
  }

  sealed interface Outcome {
    record InProgress() implements Outcome {}

    record Succeeded(Duration duration) implements Outcome {}

    record Failed(String reason) implements Outcome {}
  }

  private final Kind kind;
  private final String nodeId;
  private final RolloutSettings settings;
  private final FleetView initialFleet;
  private final Path outputFile;
  private final Process process;
  private final Stopwatch stopwatch = Stopwatch.createStarted();

  /** Starts the command. */
  RolloutAction(
      Kind kind,
      String nodeId,
      String replacedNodeId,
      RolloutSettings settings,
      FleetView initialFleet)
      throws IOException {
    this.kind = kind;
    this.nodeId = nodeId;
    this.settings = settings;
    this.initialFleet = initialFleet;
    // A node that the command starts in the background would block on a pipe that nothing reads.
    outputFile = Files.createTempFile("cellfleet-rollout-", ".log");
    var builder =
        new ProcessBuilder(
            settings.command().stream()
                .map(argument -> argument.equals(NODE_PLACEHOLDER) ? nodeId : argument)
                .toList());
    builder.environment().put("ROLLOUT_ACTION", getActionName());
    builder.environment().put("ROLLOUT_NODE_ID", nodeId);
    builder.environment().put("ROLLOUT_REPLACED_NODE_ID", replacedNodeId);
    builder.environment().put("ROLLOUT_VERSION", settings.version());
    process = builder.redirectErrorStream(true).redirectOutput(outputFile.toFile()).start();
    process.getOutputStream().close();
  }

  boolean hasExited() {
    return !process.isAlive();
  }

  Duration getElapsedTime() {
    return stopwatch.elapsed();
  }

  private String getActionName() {
    return kind.name().toLowerCase(Locale.ROOT);
  }

  /** Evaluates {@code fleet}, which is outdated unless {@code fleetError} is null. */
  Outcome pollOutcome(FleetView fleet, @Nullable String fleetError) {
    if (process.isAlive()) {
      return checkTimeout("the %s command has not exited".formatted(getActionName()));
    }
    if (process.exitValue() != 0) {
      return createFailure(
          "the %s command for %s exited with code %d"
              .formatted(getActionName(), nodeId, process.exitValue()));
    }
    if (kind == Kind.STOP) {
      // A surge ends by stopping the node through which the fleet is read.
      return fleet.findNode(nodeId).isEmpty()
              || (fleetError != null && fleet.servedBy().equals(nodeId))
          ? createSuccess()
          : checkTimeout(fleetError == null ? "it is still in the fleet" : fleetError);
    }
    if (fleetError != null) {
      return checkTimeout(fleetError);
    }
    return fleet
        .findNode(nodeId)
        .map(this::evaluateNode)
        .orElseGet(() -> checkTimeout("it has not joined the fleet"));
  }

  private Outcome evaluateNode(FleetView.Node node) {
    if (initialFleet.nodes().stream()
        .anyMatch(initial -> initial.incarnation().equals(node.incarnation()))) {
      return checkTimeout("its previous incarnation is still " + node.state());
    }
    // A node reports no version until its first lease is written.
    if (!node.isReady()) {
      return checkTimeout("its state is " + node.state());
    }
    if (!node.appVersion().equals(settings.version())) {
      return createFailure(
          "%s runs version '%s', expected '%s'"
              .formatted(nodeId, node.appVersion(), settings.version()));
    }
    return createSuccess();
  }

  private Outcome createSuccess() {
    outputFile.toFile().deleteOnExit();
    return new Outcome.Succeeded(stopwatch.elapsed());
  }

  private Outcome checkTimeout(String cause) {
    if (stopwatch.elapsed().compareTo(settings.readyTimeout()) < 0) {
      return new Outcome.InProgress();
    }
    process.destroy();
    return createFailure(
        "%s is not %s after --ready-timeout=%ds: %s"
            .formatted(
                nodeId,
                kind == Kind.STOP ? "stopped" : "ready",
                settings.readyTimeout().toSeconds(),
                cause));
  }

  private Outcome createFailure(String reason) {
    try (InputStream output = Files.newInputStream(outputFile)) {
      output.skipNBytes(Files.size(outputFile) - OUTPUT_TAIL_BYTES);
      String tail = new String(output.readNBytes(OUTPUT_TAIL_BYTES), UTF_8).strip();
      return new Outcome.Failed(
          tail.isEmpty() ? reason : "%s. End of %s: %s".formatted(reason, outputFile, tail));
    } catch (IOException failure) {
      return new Outcome.Failed(
          "%s. Cannot read its output: %s"
              .formatted(reason, ErrorReporter.describeFailure(failure)));
    }
  }
}
