package io.cellfleet.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/** Runs the commands that read and write the stored keys and their retention, on a real node. */
@Timeout(300)
class IdempotencyKeysIT {
  private static final String LIVE_URL = "s3://cellfleet/live";
  private static final String COPY_URL = "s3://cellfleet/copy";

  @TempDir(cleanup = CleanupMode.ON_SUCCESS)
  private Path directory;

  @AutoClose private NotebookFleet fleet;

  @BeforeEach
  void createFleet() throws IOException {
    fleet = new NotebookFleet(directory, 1);
    fleet.setBucketUrl(LIVE_URL);
  }

  @Test
  void settingsRefusesEmptyPrefixAndTooLongRetention() throws Exception {
    assertThat(fleet.runCommand("settings", "--key-retention=6h").stderr())
        .contains("holds no fleet");
    assertThat(fleet.runCommand("settings", "--key-retention=31d").stderr())
        .contains("expected at most 30d");
    assertThat(fleet.runCommand("settings", "--erasure-period=9m").stderr())
        .contains("expected 10m to 7d");
    assertThat(fleet.getBucket().listKeys()).isEmpty();
  }

  @Test
  void backupCopiesSettingsAndKeyFilesAndDoctorFindsTheirDamage() throws Exception {
    fleet.startNodes();
    assertThat(fleet.runCommand("settings").stdout())
        .isEqualTo("Key retention: 24h\nErasure period: 10m\n");
    assertThat(fleet.runCommand("settings", "--erasure-period=1d").stdout())
        .contains("Erasure period: 24h");
    assertThat(fleet.runCommand("settings", "--key-retention=2d").stdout()).contains("48h");
    List<Integer> statuses =
        IntStream.range(0, 2_100)
            .boxed()
            .gather(Gatherers.mapConcurrent(100, _ -> fleet.addNote("busy", "text")))
            .toList();
    assertThat(statuses).containsOnly(200);
    await().atMost(Duration.ofMinutes(2)).until(() -> !listKeyFiles("live/").isEmpty());
    fleet.stopNode("n0", Process::destroy);

    assertThat(fleet.runCommand("backup", "--to", COPY_URL).exitCode()).isZero();

    fleet.setBucketUrl(COPY_URL);
    assertThat(fleet.runCommand("settings", "--json").stdout())
        .isEqualTo("{\"keyRetentionSeconds\":172800,\"erasurePeriodSeconds\":86400}\n");
    assertThat(fleet.runCommand("doctor").exitCode()).isZero();
    String key = listKeyFiles("copy/").getFirst();
    byte[] body = fleet.getBucket().readObject(key);
    body[100] ^= 1;
    fleet.getBucket().writeObject(key, body);
    fleet.getBucket().writeObject("copy/settings", new byte[] {1});
    CommandResult diagnosis = fleet.runCommand("doctor");
    assertThat(diagnosis.exitCode()).isOne();
    assertThat(diagnosis.stdout())
        .contains(key.substring("copy/".length()) + " has checksum", "settings has a frame");
  }

  private List<String> listKeyFiles(String prefix) throws IOException, InterruptedException {
    return fleet.getBucket().listKeys().stream()
        .filter(key -> key.startsWith(prefix + "keys/"))
        .toList();
  }
}
