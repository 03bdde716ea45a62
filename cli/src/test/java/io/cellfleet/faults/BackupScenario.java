package io.cellfleet.faults;

import io.cellfleet.bench.fleet.Polling;
import io.cellfleet.core.proto.BackupRequest;
import java.io.IOException;
import java.time.Duration;
import java.util.Map;

/** The fixture of scenarios that run {@code cellfleet backup}. */
abstract class BackupScenario extends LedgerScenario {
  static final Duration TIMEOUT = Duration.ofMinutes(2);

  /** Starts a backup of the fleet to {@code prefix} in its own bucket. */
  Process startBackup(String prefix) throws IOException, InterruptedException {
    // With fast reads of one shared log, even a backup that pauses nothing is usually consistent.
    fleet.getStore().setFaults(Map.of("accessKeyId", "backup", "maxLatencyMs", 1_000));
    Process backup =
        createCommand("backup", "cellfleet", "--to=s3://cellfleet/" + prefix)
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

  ProcessBuilder createCommand(String command, String bucketPath, String argument) {
    var builder =
        new ProcessBuilder(
            Host.LAUNCHER.toString(),
            command,
            "--bucket=s3://" + bucketPath,
            "--endpoint=http://127.0.0.1:" + bucket.port(),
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
