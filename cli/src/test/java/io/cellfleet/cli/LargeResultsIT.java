package io.cellfleet.cli;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.google.common.io.Closer;
import java.io.IOException;
import java.net.InetAddress;
import java.net.Socket;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Clients request results of several times a node's heap, and do not read them. */
class LargeResultsIT {
  private static final int FLEET_SIZE = 2;
  private static final String QUERY =
      "GET /v1/cells/notebook/a/listNotes HTTP/1.1\r\nHost: localhost\r\n\r\n";

  @Test
  void ownerAndEntryNodeRefuseTheExcessAndRecover(@TempDir Path directory) throws IOException {
    try (var fleet = new NotebookFleet(directory, FLEET_SIZE)) {
      fleet.startNodes();
      for (int index = 0; index < 8; index++) {
        assertThat(fleet.addNote("a", "x".repeat(1_000_000))).isEqualTo(200);
      }

      for (int nodeIndex = 0; nodeIndex < FLEET_SIZE; nodeIndex++) {
        int port = fleet.getCellPort(nodeIndex);
        try (Closer connections = Closer.create()) {
          Set<String> statuses = new HashSet<>(sendQueries(port, 50, connections));
          // One at a time, so that an owner has no reason to refuse what an entry node forwards.
          for (int index = 0; index < 40; index++) {
            statuses.addAll(sendQueries(port, 1, connections));
          }
          assertThat(statuses).containsExactlyInAnyOrder("HTTP/1.1 200", "HTTP/1.1 429");
          assertThat(fleet.addNote("b", "small")).isEqualTo(200);
        }
        try (Closer connections = Closer.create()) {
          await()
              .atMost(Duration.ofMinutes(1))
              .until(() -> sendQueries(port, 1, connections).contains("HTTP/1.1 200"));
        }
      }
    }
  }

  /** Sends concurrent queries, and reads each response only up to its status code. */
  private static Set<String> sendQueries(int port, int queryCount, Closer connections)
      throws IOException {
    List<Socket> sockets = new ArrayList<>();
    for (int index = 0; index < queryCount; index++) {
      sockets.add(connections.register(new Socket(InetAddress.getLoopbackAddress(), port)));
      sockets.getLast().setSoTimeout(60_000);
      sockets.getLast().getOutputStream().write(QUERY.getBytes(US_ASCII));
    }
    Set<String> statuses = new HashSet<>();
    for (Socket socket : sockets) {
      statuses.add(
          new String(socket.getInputStream().readNBytes("HTTP/1.1 200".length()), US_ASCII));
    }
    return statuses;
  }
}
