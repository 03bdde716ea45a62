package io.cellfleet.cli.rollout;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.hash.Hashing;
import io.cellfleet.cli.CommandException;
import io.cellfleet.cli.ErrorReporter;
import io.cellfleet.cli.operator.AdminClient.RolloutObject;
import io.cellfleet.cli.operator.FleetReader;
import io.cellfleet.cli.operator.FleetView;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.List;
import java.util.Optional;
import java.util.UUID;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JacksonException;
import tools.jackson.databind.json.JsonMapper;

/**
 * Loads and saves the {@link RolloutRecord} for one process. The record is in the bucket, which an
 * {@code --admin} node writes conditionally. While none can, as in an upgrade from 60a4fa4 or while
 * the only node restarts, it is in a local file.
 *
 * <p>Invariant: the process that has stored the record for the first time most recently owns it.
 * Every save of another process fails. Not thread-safe.
 */
final class RecordKeeper {
  private final FleetReader client;
  private final Path file;
  private final Consumer<String> progressHandler;
  private final String runId = UUID.randomUUID().toString();

  /** Of the bucket's object as last read or written; empty if that is absent or unknown. */
  private String etag = "";

  private @Nullable RolloutRecord savedRecord;
  private boolean ownsRecord;
  private boolean isSuperseded;
  private boolean usesFile;

  /** Runs with the same {@code command} share a file in {@code directory}. */
  RecordKeeper(
      FleetReader client, Path directory, List<String> command, Consumer<String> progressHandler) {
    this.client = client;
    this.progressHandler = progressHandler;
    file =
        directory.resolve(
            "rollout-%s.json"
                .formatted(Hashing.sha256().hashString(String.join("\0", command), UTF_8)));
  }

  /** The file applies if it concerns {@code fleet}, and the bucket has nothing newer. */
  Optional<RolloutRecord> loadRecord(FleetView fleet) {
    Optional<RolloutObject> stored = client.findRolloutObject();
    Optional<RolloutObject> local =
        readFile()
            .filter(object -> stored.isEmpty() || stored.get().etag().equals(object.etag()))
            .filter(object ->
                parseRecord(object).filter(record -> record.concernsFleet(fleet)).isPresent());
    etag = stored.or(() -> local).map(RolloutObject::etag).orElse("");
    return local.or(() -> stored).flatMap(RecordKeeper::parseRecord);
  }

  /** Returns whether another process has taken over the record. */
  boolean isSuperseded() {
    return isSuperseded;
  }

  /** Does nothing if {@code record} is unchanged, or once {@link #isSuperseded}. */
  void saveRecord(RolloutRecord record) {
    if (isSuperseded || record.equals(savedRecord)) {
      return;
    }
    var rollout =
        new StoredRollout(runId, Instant.now().truncatedTo(ChronoUnit.SECONDS).toString(), record);
    try {
      writeToBucket(rollout);
      usesFile = false;
      var _ = file.toFile().delete();
    } catch (CommandException failure) {
      if (!usesFile) {
        usesFile = true;
        progressHandler.accept(
            "No --admin node can store the rollout's record now, so it is in " + file);
      }
      writeFile(rollout);
    }
    savedRecord = record;
  }

  private void writeToBucket(StoredRollout rollout) {
    while (true) {
      RolloutObject current = client.putRolloutObject(new RolloutObject(etag, rollout.toJson()));
      etag = current.etag();
      Optional<StoredRollout> stored = StoredRollout.parseDocument(current.document());
      if (stored.equals(Optional.of(rollout))) {
        ownsRecord = true;
        return;
      }
      // A conflict with this run's own id follows a write whose response was lost.
      if (ownsRecord && stored.filter(other -> !other.runId().equals(runId)).isPresent()) {
        isSuperseded = true;
        return;
      }
    }
  }

  private Optional<RolloutObject> readFile() {
    try {
      return Optional.of(JsonMapper.shared().readValue(file, RolloutObject.class));
    } catch (JacksonException _) {
      return Optional.empty();
    }
  }

  /** A failure does not stop the rollout, because only a later run would read the file. */
  private void writeFile(StoredRollout rollout) {
    try {
      Path temporaryFile =
          Files.createTempFile(
              Files.createDirectories(file.resolveSibling("")), "rollout-", ".tmp");
      JsonMapper.shared().writeValue(temporaryFile, new RolloutObject(etag, rollout.toJson()));
      Files.move(temporaryFile, file, StandardCopyOption.ATOMIC_MOVE);
    } catch (IOException | JacksonException failure) {
      progressHandler.accept(
          "Cannot write %s: %s".formatted(file, ErrorReporter.describeFailure(failure)));
    }
  }

  private static Optional<RolloutRecord> parseRecord(RolloutObject object) {
    return StoredRollout.parseDocument(object.document()).map(StoredRollout::record);
  }
}
