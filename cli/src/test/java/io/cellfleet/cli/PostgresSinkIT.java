package io.cellfleet.cli;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Random;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.condition.EnabledIfEnvironmentVariable;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/** Runs {@code examples/postgres-sink} with a real PostgreSQL, on the example application. */
@Timeout(600)
@EnabledIfEnvironmentVariable(named = PostgresServer.BINARY_DIRECTORY_VARIABLE, matches = ".+")
class PostgresSinkIT {
  private static final Path SINK_DIRECTORY = Path.of("../examples/postgres-sink");
  private static final Duration TIMEOUT = Duration.ofMinutes(3);
  private static final int KILL_COUNT = 4;

  @TempDir(cleanup = CleanupMode.ON_SUCCESS)
  private Path directory;

  @TempDir private Path databaseDirectory;
  @AutoClose private NotebookFleet fleet;
  @AutoClose private PostgresServer database;

  private @Nullable Process sink;

  @AfterEach
  void killSink() throws InterruptedException {
    if (sink != null) {
      sink.destroyForcibly().waitFor();
    }
  }

  @Test
  void mirrorsEveryChangeOnceAlthoughSinkIsKilled() throws Exception {
    database = new PostgresServer(databaseDirectory, "UTF8");
    fleet = new NotebookFleet(directory, 1, NotebookFleet.EXAMPLE_JAR, List.of());
    fleet.startNodesWithHistory();
    startSink();
    await().atMost(TIMEOUT).ignoreExceptions().until(() -> readChangeCount() == 0);

    // Each command adds a line of its own, so a gap would leave a row missing.
    int commandCount = 0;
    for (int kill = 0; kill < KILL_COUNT; kill++) {
      long countBefore = readChangeCount();
      while (readChangeCount() == countBefore) {
        addItem("m8:load", "sku" + commandCount++, 1);
      }
      killSink();
      startSink();
    }
    addItem("m7:alice", "tea", 2);
    addItem("m7:alice", "jam", 1);
    callMethod("cart/m7:alice/removeItem", "{\"sku\": \"jam\"}");
    addItem("m7:bob", "gone", 1);
    callMethod("cart/m7:bob/deleteCart", "{}");
    addItem("m7:bob", "é \\\\u0000 \\u0000", 9_007_199_254_740_991L);
    // PostgreSQL compresses an index row, so this key is random.
    String longKey =
        new Random(1)
            .ints(4_000, 0, 36)
            .mapToObj(digit -> Integer.toString(digit, 36))
            .collect(joining());
    addItem("m70:carol", longKey, 1);
    callMethod("inventory/tea/addStock", "{\"quantity\": 4}");
    callMethod("inventory/jam/addStock", "{\"quantity\": 40}");
    int expectedCount = commandCount + 9;

    Instant endTime = Instant.now().plusSeconds(2);
    await()
        .atMost(TIMEOUT)
        .untilAsserted(() ->
            assertThat(
                    database.runQuery(
                        "SELECT complete_time > '%s' FROM feed_position".formatted(endTime)))
                .containsExactly("t"));
    assertThat(readChangeCount()).isEqualTo(expectedCount);
    assertThat(database.runQuery("SELECT count(*) FROM cell_entries WHERE id = 'm8:load'"))
        .containsExactly(Integer.toString(commandCount));
    assertThat(database.runQuery("SELECT key FROM cell_entries WHERE id = 'm70:carol'"))
        .containsExactly(longKey);
    assertThat(database.runQuery(Files.readString(SINK_DIRECTORY.resolve("queries.sql"))))
        .containsExactly("m7:alice|tea|2", "m7:bob|é \\u0000 \ufffd|9007199254740991", "tea|4");
  }

  private void startSink() throws IOException {
    sink =
        new ProcessBuilder(
                System.getenv().getOrDefault("SINK_PYTHON", "python3"),
                SINK_DIRECTORY.resolve("sink.py").toString(),
                "--nodes=http://127.0.0.1:" + fleet.getCellPort(0),
                "--database=" + database.getConnectionString())
            .redirectErrorStream(true)
            .redirectOutput(
                ProcessBuilder.Redirect.appendTo(directory.resolve("sink.log").toFile()))
            .start();
  }

  private long readChangeCount() {
    return Long.parseLong(
        database
            .runQuery("SELECT change_count FROM feed_position WHERE cursor IS NOT NULL")
            .getFirst());
  }

  private void addItem(String cart, String sku, long quantity) {
    callMethod(
        "cart/" + cart + "/addItem",
        "{\"sku\": \"%s\", \"quantity\": %d}".formatted(sku, quantity));
  }

  private void callMethod(String path, String body) {
    var response = fleet.retryRequest(path, body);
    assertThat(response.statusCode()).as(response.body()).isEqualTo(200);
  }
}
