package io.cellfleet.faults;

import static com.google.common.base.Preconditions.checkState;

import io.cellfleet.bench.fleet.Polling;
import io.cellfleet.bench.history.Json;
import io.cellfleet.core.proto.BackupRequest;
import java.io.IOException;
import java.lang.ProcessBuilder.Redirect;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import tools.jackson.databind.JsonNode;

/** The fixture of scenarios that run {@code cellfleet backup}. */
abstract class BackupScenario extends LedgerScenario {
  static final Duration TIMEOUT = Duration.ofMinutes(2);

  /** With fast reads of one shared log, even a backup that pauses nothing is usually consistent. */
  int maxBackupLatencyMs = 1_000;

  /** Starts a backup of the fleet to {@code prefix} in its own bucket, by default. */
  Process startBackup(String prefix, String... arguments) throws IOException, InterruptedException {
    fleet.getStore().setFaults(Map.of("accessKeyId", "backup", "maxLatencyMs", maxBackupLatencyMs));
    ProcessBuilder builder = createCommand("backup", "cellfleet", "--to=s3://cellfleet/" + prefix);
    builder.command().addAll(List.of(arguments));
    Process backup =
        builder
            .redirectErrorStream(true)
            .redirectOutput(directory.resolve("logs/backup-" + prefix + ".log").toFile())
            .start();
    resources.register(backup::destroyForcibly);
    return backup;
  }

  void waitForMessagePause(boolean expected) throws InterruptedException {
    Polling.waitUntil(
        "messages_paused=" + expected,
        TIMEOUT,
        () ->
            bucket
                    .findMessage("backup-request", BackupRequest.parser())
                    .filter(BackupRequest::getMessagesPaused)
                    .isPresent()
                == expected);
  }

  List<JsonNode> exportCells(String bucketPath, String type)
      throws IOException, InterruptedException {
    Process export =
        createCommand("export", bucketPath, "--type=" + type)
            .redirectError(Redirect.INHERIT)
            .start();
    List<JsonNode> cells = export.inputReader().lines().map(Json.MAPPER::readTree).toList();
    checkState(export.waitFor() == 0, "The export of %s failed", bucketPath);
    return cells;
  }

  ProcessBuilder createCommand(String command, String bucketPath, String argument) {
    var builder =
        new ProcessBuilder(
            Host.LAUNCHER.toString(),
            command,
            "--bucket=s3://" + bucketPath,
            "--endpoint=http://127.0.0.1:" + bucket.getPort(),
            argument);
    builder
        .environment()
        .putAll(
            Map.of(
                "AWS_ACCESS_KEY_ID",
                command,
                "AWS_SECRET_ACCESS_KEY",
                "unused",
                "AWS_REGION",
                "us-east-1"));
    return builder;
  }
}
