package io.cellfleet.simulator.messaging;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ListMultimap;
import com.google.protobuf.ByteString;
import io.cellfleet.simulator.environment.DateErrors;
import io.cellfleet.simulator.history.InvariantViolation;
import java.nio.charset.StandardCharsets;
import java.util.HashMap;
import java.util.Map;
import java.util.regex.Matcher;

/** No object keeps a marker that a cell stored or returned before it was deleted. */
public final class DeletedBytesPurged {
  public static final long PURGE_TIMEOUT_SECONDS = 12 * 60;

  private record Write(String marker, long dateSeconds) {}

  /** {@code delaySeconds} is how late a wrong {@code Date} may make the purge. */
  private record Deletion(String cell, long delaySeconds) {}

  private final DateErrors dateErrors;
  private final ListMultimap<String, Write> liveWritesByCell = ArrayListMultimap.create();
  private final Map<String, Deletion> deletionsByMarker = new HashMap<>();

  public DeletedBytesPurged(DateErrors dateErrors) {
    this.dateErrors = dateErrors;
  }

  /** Returns the distinct permitted delays of the recorded deletions, in ascending order. */
  public long[] listDelaysSeconds() {
    return deletionsByMarker.values().stream()
        .mapToLong(Deletion::delaySeconds)
        .distinct()
        .sorted()
        .toArray();
  }

  /** The caller must have waited for the purge timeout plus {@code delaySeconds}. */
  public void checkObject(String key, ByteString body, long delaySeconds) {
    Matcher marker = ScriptGenerator.MARKER.matcher(body.toString(StandardCharsets.ISO_8859_1));
    while (marker.find()) {
      Deletion deletion = deletionsByMarker.get(marker.group());
      if (deletion != null && deletion.delaySeconds() <= delaySeconds) {
        throw new InvariantViolation(
            getClass(),
            "deleted bytes remain under " + key.substring(0, key.indexOf('/') + 1),
            "key=%s cell=%s marker=%s".formatted(key, deletion.cell(), marker.group()));
      }
    }
  }

  void recordWrite(Execution execution, String marker) {
    liveWritesByCell.put(execution.getCell(), new Write(marker, execution.trueDateSeconds()));
  }

  void recordDeletion(Execution execution) {
    long dueSeconds = execution.trueDateSeconds() + PURGE_TIMEOUT_SECONDS;
    for (Write write : liveWritesByCell.removeAll(execution.getCell())) {
      long delaySeconds = dateErrors.getMaxPurgeDelaySeconds(write.dateSeconds(), dueSeconds);
      deletionsByMarker.put(write.marker(), new Deletion(execution.getCell(), delaySeconds));
    }
  }
}
