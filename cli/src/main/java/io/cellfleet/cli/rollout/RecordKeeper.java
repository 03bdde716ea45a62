package io.cellfleet.cli.rollout;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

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
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JacksonException;
import tools.jackson.databind.json.JsonMapper;

/**
 * Loads and saves the {@link RolloutRecord} for one process. The record is in the bucket, which an
 * {@code --admin} node writes conditionally. While none can, as in an upgrade from 0.3.0 or while
 * the only node restarts, it is in a local file.
 *
 * <p>Invariant: the process that has stored the record for the first time most recently owns it.
 * Every save of another process fails. Not thread-safe.
 */
final class RecordKeeper {
  static final String SUPERSEDED_REASON = "another rollout has started in this fleet";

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

  /**
   * Saves and returns the record that {@code planner} derives from the previous one. If another run
   * changes that one meanwhile, it has begun another command, so {@code planner} is called again.
   */
  RolloutRecord takeOverRecord(
      FleetView fleet, Function<Optional<RolloutRecord>, RolloutRecord> planner) {
    Optional<RolloutRecord> previous = loadRecord(fleet);
    while (true) {
      RolloutRecord record = planner.apply(previous);
      Optional<RolloutObject> conflict = tryWrite(record);
      if (conflict.isEmpty()) {
        return record;
      }
      previous = parseRecord(conflict.get());
    }
  }

  /** The file applies if it concerns {@code fleet}, and the bucket has nothing newer. */
  private Optional<RolloutRecord> loadRecord(FleetView fleet) {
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
    if (!record.equals(savedRecord)) {
      writeRecord(record);
    }
  }

  /** Updates {@link #isSuperseded}, for a command that does not change the record. */
  void checkOwnership() {
    writeRecord(requireNonNull(savedRecord));
  }

  private void writeRecord(RolloutRecord record) {
    while (!isSuperseded) {
      Optional<RolloutObject> conflict = tryWrite(record);
      if (conflict.isEmpty()) {
        return;
      }
      // A conflict with this run's own id follows a write whose response was lost.
      isSuperseded =
          ownsRecord
              && StoredRollout.parseDocument(conflict.get().document())
                  .filter(other -> !other.runId().equals(runId))
                  .isPresent();
    }
  }

  /** Returns the bucket's object if that has changed. Otherwise {@code record} has been saved. */
  private Optional<RolloutObject> tryWrite(RolloutRecord record) {
    var rollout =
        new StoredRollout(runId, Instant.now().truncatedTo(ChronoUnit.SECONDS).toString(), record);
    try {
      RolloutObject current = client.putRolloutObject(new RolloutObject(etag, rollout.toJson()));
      etag = current.etag();
      if (!StoredRollout.parseDocument(current.document()).equals(Optional.of(rollout))) {
        return Optional.of(current);
      }
      ownsRecord = true;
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
    return Optional.empty();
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
