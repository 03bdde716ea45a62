package io.cellfleet.cli;

import static io.cellfleet.cli.CommandResult.runCommand;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.ObjectArrays;
import com.google.protobuf.ByteString;
import com.google.protobuf.MessageLite;
import io.cellfleet.core.proto.FleetSettings;
import io.cellfleet.core.proto.Lease;
import io.cellfleet.core.proto.RecordedSchema;
import io.cellfleet.core.storage.bucket.FormatVersion;
import io.cellfleet.core.storage.bucket.Frames;
import io.cellfleet.core.storage.history.HistoryKeys;
import io.cellfleet.core.storage.history.HistorySettings;
import io.cellfleet.core.storage.lease.LeaseStore;
import io.cellfleet.core.storage.schema.SchemaStore;
import io.cellfleet.core.storage.settings.SettingsStore;
import io.cellfleet.store.LocalStore;
import io.cellfleet.store.LocalStoreConfig;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpRequest.BodyPublishers;
import java.net.http.HttpResponse.BodyHandlers;
import java.util.Map;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Runs commands on a finalized backup whose object {@code settings} is missing or damaged. */
class SettingsRepairTest {
  @AutoClose
  private final HttpClient client =
      HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build();

  @AutoClose private LocalStore store;

  @BeforeEach
  void createBucket() throws Exception {
    store = LocalStore.start(LocalStoreConfig.createDefault());
    putLease(LeaseStore.BACKUP_NODE_ID);
    putMessage(
        SchemaStore.KEY,
        RecordedSchema.newBuilder().setFormatVersion(FormatVersion.FORMAT_2).build());
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void keepsHistoryAndKeysAndPausesTasks(boolean isDeleted) throws Exception {
    putLease("node");
    if (!isDeleted) {
      putObject(SettingsStore.KEY, ByteString.copyFromUtf8("damaged"));
    }
    // The keys of the ended history fill more than one page of a listing.
    for (int number = 0; number < 1_001; number++) {
      putObject(new HistoryKeys(5).getManifestKey(number), ByteString.EMPTY);
    }
    putObject(new HistoryKeys(7).getHeadKey(), ByteString.EMPTY);

    assertThat(runOnBucket("settings", "--erasure-period=1h").stderr()).contains("Rebuilt");

    FleetSettings settings = readSettings();
    assertThat(settings.getTasksPaused()).isTrue();
    assertThat(HistorySettings.getHistoryId(settings)).isEqualTo(7);
    assertThat(settings.getHistoryRetentionSeconds())
        .isEqualTo(HistorySettings.MAX_RETENTION.toSeconds());
    assertThat(SettingsStore.getKeyRetention(settings)).isEqualTo(SettingsStore.MAX_KEY_RETENTION);
    assertThat(SettingsStore.getErasurePeriod(settings)).hasHours(1);
  }

  @ParameterizedTest
  @ValueSource(strings = {"settings", "tasks resume", "tasks pause", "history set-retention 6h"})
  void appliesNoDefaultsToDeletedSettings(String command) {
    CommandResult result = runOnBucket(command.split(" "));

    assertThat(result.exitCode()).isEqualTo(1);
    assertThat(result.stderr()).contains("is missing", SettingsStore.REPAIR_ADVICE);
  }

  @Test
  void initDoesNotConcealDeletion() {
    assertThat(runOnBucket("init").exitCode()).isZero();

    assertThat(runOnBucket("settings").stderr()).contains("is missing");
  }

  @Test
  void createsSettingsOfFleetThatPreviousReleaseHasJustFinalized() throws Exception {
    putLease("node");

    assertThat(runOnBucket("init").exitCode()).isZero();

    assertThat(runOnBucket("settings").exitCode()).isZero();
    assertThat(readSettings().getTasksPaused()).isFalse();
  }

  private void putLease(String nodeId) throws Exception {
    putMessage(LeaseStore.getKey("0123456789abcdef"), Lease.newBuilder().setNodeId(nodeId).build());
  }

  private CommandResult runOnBucket(String... arguments) {
    String[] flags = {"--bucket=s3://cellfleet/shop", "--endpoint=" + store.getEndpoint()};
    return runCommand(Map.of(), ObjectArrays.concat(arguments, flags, String.class));
  }

  private FleetSettings readSettings() throws Exception {
    byte[] body =
        client.send(buildRequest(SettingsStore.KEY).build(), BodyHandlers.ofByteArray()).body();
    return Frames.decode(SettingsStore.KEY, ByteString.copyFrom(body), FleetSettings.parser());
  }

  private void putMessage(String key, MessageLite message) throws Exception {
    putObject(key, Frames.encode(key, message));
  }

  private void putObject(String key, ByteString body) throws Exception {
    var request = buildRequest(key).PUT(BodyPublishers.ofByteArray(body.toByteArray())).build();
    assertThat(client.send(request, BodyHandlers.discarding()).statusCode()).isEqualTo(200);
  }

  private HttpRequest.Builder buildRequest(String key) {
    return HttpRequest.newBuilder(store.getEndpoint().resolve("/cellfleet/shop/" + key));
  }
}
