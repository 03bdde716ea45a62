package io.cellfleet.cli;

import static com.google.common.base.Preconditions.checkState;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.ArrayList;
import java.util.List;

/** A PostgreSQL server that listens only on a socket in a temporary directory. */
final class PostgresServer implements AutoCloseable {
  /** The directory with {@code initdb}, {@code pg_ctl} and {@code psql}. */
  static final String BINARY_DIRECTORY_VARIABLE = "POSTGRESQL_BINARY_DIRECTORY";

  private final Path directory;

  /** {@code directory} must be empty, in a parent that every user can enter. */
  PostgresServer(Path directory, String encoding) throws IOException {
    this.directory = directory;
    Files.setPosixFilePermissions(directory, PosixFilePermissions.fromString("rwxrwxrwx"));
    runProgram(
        "initdb",
        "--no-sync",
        "--auth=trust",
        "--username=test",
        "--encoding=" + encoding,
        "--no-locale",
        "data");
    start();
  }

  void start() {
    runProgram(
        "pg_ctl",
        "start",
        "--pgdata=data",
        "--log=server.log",
        "--timeout=120",
        "--options=-c listen_addresses= -c fsync=off -c unix_socket_directories=" + directory);
  }

  String getConnectionString() {
    return "host=%s user=test dbname=postgres".formatted(directory);
  }

  /** Returns the rows of all statements in {@code sql}, with "|" between the columns. */
  List<String> runQuery(String sql) {
    return runProgram(
            "psql",
            "--no-psqlrc",
            "--tuples-only",
            "--no-align",
            "--command=" + sql,
            getConnectionString())
        .lines()
        .toList();
  }

  @Override
  public void close() {
    runProgram("pg_ctl", "stop", "--pgdata=data", "--mode=immediate");
  }

  /** The server refuses to run as root, so root runs the programs as nobody. */
  private String runProgram(String name, String... arguments) {
    List<String> command = new ArrayList<>();
    if (System.getProperty("user.name").equals("root")) {
      command.addAll(List.of("setpriv", "--reuid=nobody", "--regid=nogroup", "--clear-groups"));
    }
    command.add(Path.of(System.getenv(BINARY_DIRECTORY_VARIABLE), name).toString());
    command.addAll(List.of(arguments));
    var builder =
        new ProcessBuilder(command).directory(directory.toFile()).redirectErrorStream(true);
    builder.environment().put("PGCLIENTENCODING", "UTF8");
    try {
      Process process = builder.start();
      String output = new String(process.getInputStream().readAllBytes(), StandardCharsets.UTF_8);
      checkState(process.onExit().join().exitValue() == 0, "%s failed: %s", name, output);
      return output;
    } catch (IOException failure) {
      throw new UncheckedIOException(failure);
    }
  }
}
