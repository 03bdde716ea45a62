package io.cellfleet.cli.operator;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.Stopwatch;
import io.cellfleet.cli.ErrorReporter;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import org.jspecify.annotations.Nullable;

/**
 * One run of the restart command. It succeeds when the command has exited with 0 and a new
 * incarnation with the target version has stayed ready for the observation period.
 *
 * <p>Invariant: the node id is never part of a longer argument, so no shell parses it. Not
 * thread-safe.
 */
final class NodeRestart {
  static final String NODE_PLACEHOLDER = "{node}";
  private static final int OUTPUT_TAIL_BYTES = 500;

  sealed interface Outcome {
    record InProgress() implements Outcome {}

    /** The node became ready after {@code duration}. */
    record Ready(Duration duration) implements Outcome {}

    record Failed(String reason) implements Outcome {}
  }

  private final String nodeId;
  private final Rollout.Settings settings;
  private final FleetView initialFleet;
  private final Path outputFile;
  private final Process process;
  private final Stopwatch stopwatch = Stopwatch.createStarted();

  /** When the node became ready, or null while it is not. */
  private @Nullable Duration readyTime;

  /** Starts the command. */
  NodeRestart(String nodeId, Rollout.Settings settings, FleetView initialFleet) throws IOException {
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
    builder.environment().put("ROLLOUT_NODE_ID", nodeId);
    builder.environment().put("ROLLOUT_VERSION", settings.version());
    process = builder.redirectErrorStream(true).redirectOutput(outputFile.toFile()).start();
    process.getOutputStream().close();
  }

  String getNodeId() {
    return nodeId;
  }

  FleetView getInitialFleet() {
    return initialFleet;
  }

  /** Evaluates {@code fleet}, which is outdated unless {@code fleetError} is null. */
  Outcome pollOutcome(FleetView fleet, @Nullable String fleetError) {
    if (process.isAlive()) {
      return checkTimeout("the restart command has not exited");
    }
    if (process.exitValue() != 0) {
      return createFailure(
          "the restart command for %s exited with code %d".formatted(nodeId, process.exitValue()));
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
    if (readyTime == null) {
      readyTime = stopwatch.elapsed();
    }
    if (stopwatch.elapsed().minus(readyTime).compareTo(settings.observationPeriod()) < 0) {
      return new Outcome.InProgress();
    }
    outputFile.toFile().deleteOnExit();
    return new Outcome.Ready(readyTime);
  }

  private Outcome checkTimeout(String cause) {
    readyTime = null;
    if (stopwatch.elapsed().compareTo(settings.readyTimeout()) < 0) {
      return new Outcome.InProgress();
    }
    process.destroy();
    return createFailure(
        "%s is not ready after --ready-timeout=%ds: %s"
            .formatted(nodeId, settings.readyTimeout().toSeconds(), cause));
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
