package io.cellfleet.cli.rollout;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.hash.Hashing;
import java.io.IOException;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;

/**
 * An empty temporary file that exists from before a successor's {@code start} command until that
 * node is ready or stopped. A process without a lease is in no view of the fleet, so only this file
 * shows a resumed surge that the process may be running.
 */
record StartMarker(Path file) {
  static StartMarker forNode(String nodeId, List<String> command) {
    String identity =
        String.join("\0", System.getProperty("user.name"), nodeId, String.join("\0", command));
    return new StartMarker(
        Path.of(
            System.getProperty("java.io.tmpdir"),
            "cellfleet-rollout-%s.started"
                .formatted(Hashing.sha256().hashString(identity, UTF_8))));
  }

  boolean hasFile() {
    return Files.exists(file);
  }

  /** Returns false if an earlier run has left the file. */
  boolean createFile() throws IOException {
    try {
      Files.createFile(file);
      return true;
    } catch (FileAlreadyExistsException _) {
      return false;
    }
  }

  /** A file that remains only causes another {@code stop} of a node that is not in the fleet. */
  void deleteFile() {
    var _ = file.toFile().delete();
  }
}
