package io.cellfleet.simulator.messaging;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ListMultimap;
import com.google.protobuf.ByteString;
import io.cellfleet.simulator.history.InvariantViolation;
import java.nio.charset.StandardCharsets;
import java.util.HashMap;
import java.util.Map;
import java.util.regex.Matcher;

/** No object keeps a marker that a cell stored or returned before it was deleted. */
public final class DeletedBytesPurged {
  private final ListMultimap<String, String> liveMarkersByCell = ArrayListMultimap.create();
  private final Map<String, String> cellsByDeletedMarker = new HashMap<>();

  /** The caller must have waited for the purge of every recorded deletion. */
  public void checkObject(String key, ByteString body) {
    Matcher marker = ScriptGenerator.MARKER.matcher(body.toString(StandardCharsets.ISO_8859_1));
    while (marker.find()) {
      String cell = cellsByDeletedMarker.get(marker.group());
      if (cell != null) {
        throw new InvariantViolation(
            getClass(),
            "deleted bytes remain under " + key.substring(0, key.indexOf('/') + 1),
            "key=%s cell=%s marker=%s".formatted(key, cell, marker.group()));
      }
    }
  }

  void recordWrite(String cell, String marker) {
    liveMarkersByCell.put(cell, marker);
  }

  void recordDeletion(String cell) {
    liveMarkersByCell.removeAll(cell).forEach(marker -> cellsByDeletedMarker.put(marker, cell));
  }
}
