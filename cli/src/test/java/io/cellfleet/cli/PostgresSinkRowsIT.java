package io.cellfleet.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.condition.EnabledIfEnvironmentVariable;
import org.junit.jupiter.api.io.TempDir;

/** Runs {@code examples/postgres-sink} with a real PostgreSQL, on the pages of a stub feed. */
@Timeout(600)
@EnabledIfEnvironmentVariable(named = PostgresServer.BINARY_DIRECTORY_VARIABLE, matches = ".+")
class PostgresSinkRowsIT {
  private static final Duration TIMEOUT = Duration.ofMinutes(2);

  @TempDir private Path databaseDirectory;
  @AutoClose private PostgresServer database;
  @AutoClose private StubServer feed;

  /** One change for each page. A cursor is the index of the next one. */
  private final List<String> changes = new CopyOnWriteArrayList<>();

  private @Nullable Process sink;

  @BeforeEach
  void startFeed() throws IOException {
    feed = new StubServer();
    feed.addRoute(
        "/v1/changes",
        exchange -> {
          String query = exchange.getRequestURI().getQuery();
          int index = query.contains("cursor=") ? Integer.parseInt(query.replaceAll(".*=", "")) : 0;
          boolean hasChange = index < changes.size();
          return new StubServer.Response(
              200,
              "{\"cursor\": \"%d\", \"changes\": [%s]}"
                  .formatted(hasChange ? index + 1 : index, hasChange ? changes.get(index) : ""));
        });
  }

  @AfterEach
  void killSink() throws InterruptedException {
    if (sink != null) {
      sink.destroyForcibly().waitFor();
    }
  }

  @Test
  void keepsKeysAndIdsWithEqualTextDistinct() throws IOException {
    database = new PostgresServer(databaseDirectory, "UTF8");
    startSink();

    applyChange(
        "a",
        formatEntry("1", "long", "1"),
        formatEntry("1", "string", "2"),
        formatEntry("", "string", "3"),
        formatEntry(null, null, "4"),
        formatEntry("\\u0000", "string", "5"),
        formatEntry("\\ufffd", "string", "6"));
    applyChange("\\u0000", formatEntry(null, null, "7"));
    applyChange("\\ufffd", formatEntry(null, null, "8"));
    assertThat(listValues()).containsExactly("1", "2", "3", "4", "5", "6", "7", "8");

    applyChange(
        "a",
        formatEntry("1", "long", "null"),
        formatEntry("", "string", "null"),
        formatEntry("\\u0000", "string", "null"));
    changes.add("{\"type\": \"cart\", \"id\": \"\\u0000\", \"reset\": true, \"entries\": []}");
    waitForChanges();
    assertThat(listValues()).containsExactly("2", "4", "6", "8");
  }

  @Test
  void storesValuesThatJsonbRefuses() throws IOException {
    database = new PostgresServer(databaseDirectory, "UTF8");
    startSink();

    applyChange(
        "a",
        formatEntry("a", "string", "\"Zoe \\ud83d\""),
        formatEntry("b", "string", "[0e-99999, 0.10000000000000000000010, true, null]"),
        formatEntry("c", "string", "{\"\\u0000\": 1, \"\\ufffd\": 2}"));
    applyChange("b", formatEntry("a", "string", "[".repeat(900) + "]".repeat(900)));

    assertThat(database.runQuery("SELECT value FROM cell_entries WHERE id = 'a' ORDER BY key"))
        .containsExactly(
            "\"Zoe \ufffd\"",
            "[\"0e-99999\", 0.10000000000000000000010, true, null]",
            "{\"\ufffd\": 2, \"\ufffd\\\"\\\\u0000\\\"\": 1}");
  }

  @Test
  void continuesTableAndFeedWithoutKeyTypes() throws IOException {
    database = new PostgresServer(databaseDirectory, "UTF8");
    database.runQuery(
        """
        CREATE TABLE cell_entries (type text COLLATE "C", id text COLLATE "C", state text COLLATE "C",
          key text COLLATE "C", value jsonb NOT NULL, key_hash bytea, PRIMARY KEY (type, id, state, key_hash));
        INSERT INTO cell_entries SELECT 'cart', 'a', 'lines', key, '0', sha256(key::bytea)
          FROM unnest(ARRAY['', '1', '2', 'tea']) AS key\
        """);
    startSink();

    applyChange(
        "a",
        formatEntry(null, null, "1"),
        formatEntry("1", "long", "2"),
        formatEntry("2", "long", "null"),
        formatEntry("3", "long", "3"),
        formatEntry("tea", "string", "4"));
    assertThat(listValues()).containsExactly("1", "2", "3", "4");

    applyChange("a", formatEntry("1", null, "5"), formatEntry("3", null, "null"));
    assertThat(listValues()).containsExactly("1", "4", "5");
    applyChange("a", formatEntry("1", "long", "6"));
    assertThat(listValues()).containsExactly("1", "4", "6");
  }

  @Test
  void survivesRestartsOfItselfAndOfSqlAsciiDatabase() throws Exception {
    database = new PostgresServer(databaseDirectory, "SQL_ASCII");
    startSink();
    applyChange("a", formatEntry("a", "string", "\"a\\u00e9\""));

    killSink();
    startSink();
    applyChange("a", formatEntry("b", "string", "\"b\""));
    database.close();
    database.start();
    applyChange("a", formatEntry("c", "string", "\"c\""));

    assertThat(listValues()).containsExactly("\"aé\"", "\"b\"", "\"c\"");
  }

  /** A prepared statement keeps the plan of an earlier page, which may scan the whole table. */
  @Test
  void preparesNoStatement() throws IOException {
    database = new PostgresServer(databaseDirectory, "UTF8");
    startSink();
    waitForChanges();
    database.runQuery(
        """
        CREATE FUNCTION count_prepared() RETURNS bigint RETURN (SELECT count(*) FROM pg_prepared_statements);
        ALTER TABLE cell_entries ADD COLUMN prepared_count bigint DEFAULT count_prepared()\
        """);

    for (int index = 0; index < 10; index++) {
      applyChange("a", formatEntry("key" + index, "string", "1"));
    }

    assertThat(database.runQuery("SELECT max(prepared_count) FROM cell_entries"))
        .containsExactly("0");
  }

  @Test
  void refusesEncodingThatLacksCharacters() throws Exception {
    database = new PostgresServer(databaseDirectory, "LATIN1");

    assertThat(startSink().waitFor()).isEqualTo(1);
  }

  private Process startSink() throws IOException {
    sink =
        new ProcessBuilder(
                System.getenv().getOrDefault("SINK_PYTHON", "python3"),
                "../examples/postgres-sink/sink.py",
                "--nodes=http://" + feed.getAddress(),
                "--database=" + database.getConnectionString())
            .redirectError(ProcessBuilder.Redirect.INHERIT)
            .start();
    return sink;
  }

  private static String formatEntry(@Nullable String key, @Nullable String keyType, String value) {
    return "{\"state\": \"lines\", \"key\": %s, %s\"value\": %s}"
        .formatted(
            key == null ? "null" : '"' + key + '"',
            keyType == null ? "" : "\"keyType\": \"" + keyType + "\", ",
            value);
  }

  private void applyChange(String id, String... entries) {
    changes.add(
        "{\"type\": \"cart\", \"id\": \"%s\", \"reset\": false, \"entries\": [%s]}"
            .formatted(id, String.join(",", entries)));
    waitForChanges();
  }

  private void waitForChanges() {
    await()
        .atMost(TIMEOUT)
        .ignoreExceptions()
        .until(() ->
            database
                .runQuery("SELECT change_count FROM feed_position")
                .equals(List.of(Integer.toString(changes.size()))));
  }

  private List<String> listValues() {
    return database.runQuery("SELECT value FROM cell_entries ORDER BY value");
  }
}
