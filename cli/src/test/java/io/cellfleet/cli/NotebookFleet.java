package io.cellfleet.cli;

import static com.google.common.base.Preconditions.checkState;
import static org.awaitility.Awaitility.await;

import com.google.common.collect.ImmutableList;
import com.google.common.collect.Iterables;
import io.cellfleet.bench.fleet.LocalBucket;
import io.cellfleet.cli.dev.DevPorts;
import io.cellfleet.store.LocalStore;
import io.cellfleet.store.LocalStoreConfig;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpRequest.BodyPublishers;
import java.net.http.HttpResponse;
import java.net.http.HttpResponse.BodyHandlers;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/**
 * Node processes that run {@link NotebookCell}, or another class, on a store in the test's JVM.
 * Thread-safe.
 */
final class NotebookFleet implements AutoCloseable {
  private static final Duration TIMEOUT = Duration.ofMinutes(2);

  static final Path EXAMPLE_JAR =
      Path.of("../examples/target/cellfleet-examples.jar").toAbsolutePath();

  private final HttpClient http =
      HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build();
  private final Map<String, Process> nodes = new ConcurrentHashMap<>();
  private final LocalStore store = LocalStore.start(LocalStoreConfig.createDefault());
  private final Path directory;
  private final Path applicationJar;
  private final DevPorts ports;
  private final List<String> nodeFlags;
  private volatile String bucketUrl = "s3://cellfleet";

  NotebookFleet(Path directory, int nodeCount) throws IOException {
    this(directory, nodeCount, NotebookCell.class, List.of());
  }

  NotebookFleet(Path directory, int nodeCount, Class<?> cellClass, List<String> nodeFlags)
      throws IOException {
    this(directory, nodeCount, TestProcesses.writeApplicationJar(directory, cellClass), nodeFlags);
  }

  NotebookFleet(Path directory, int nodeCount, Path applicationJar, List<String> nodeFlags)
      throws IOException {
    this.directory = directory;
    this.nodeFlags = nodeFlags;
    this.applicationJar = applicationJar;
    ports = TestProcesses.findFreePorts(nodeCount);
  }

  /** Applies to the nodes and commands that start later. */
  void setBucketUrl(String url) {
    bucketUrl = url;
  }

  void startNodes() {
    IntStream.range(0, ports.nodeCount()).forEach(index -> restartNode("n" + index, "v1"));
    await()
        .atMost(TIMEOUT)
        .until(() ->
            runCommand("status")
                    .stdout()
                    .lines()
                    .filter(line -> line.matches("n\\d +ready .*"))
                    .count()
                == ports.nodeCount());
  }

  /** Returns once the history can be read. A restart saves the wait for a poll of the settings. */
  void startNodesWithHistory() {
    startNodes();
    CommandResult result = runCommand("history", "set-retention", "6h");
    checkState(result.exitCode() == 0, "Cannot turn history on: %s", result.stderr());
    startNodes();
    await().atMost(TIMEOUT).until(() -> findLatestTime().isPresent());
  }

  /** Returns the latest time that the history can restore. */
  Optional<Instant> findLatestTime() {
    return runCommand("history", "status", "--json")
        .parseJson()
        .path("latestTime")
        .stringValueOpt()
        .map(Instant::parse);
  }

  void restartNode(String nodeId, String version) {
    stopNode(nodeId, Process::destroy);
    int index = Integer.parseInt(nodeId.substring(1));
    var builder =
        TestProcesses.buildNodeCommand(
            nodeId,
            ports,
            index,
            "--app=" + applicationJar,
            "--listen=" + ports.getCellUrl(index).getPort(),
            "--warm-up=0",
            "--shutdown-delay=0");
    builder.command(ImmutableList.copyOf(Iterables.concat(builder.command(), nodeFlags)));
    builder.environment().putAll(getEnvironment());
    builder.environment().putAll(Map.of("JAVA_OPTS", "-Xmx256m", "CELLFLEET_APP_VERSION", version));
    builder
        .redirectErrorStream(true)
        .redirectOutput(
            ProcessBuilder.Redirect.appendTo(directory.resolve(nodeId + ".log").toFile()));
    try {
      nodes.put(nodeId, builder.start());
    } catch (IOException failure) {
      throw new UncheckedIOException(failure);
    }
  }

  void stopNode(String nodeId, Consumer<Process> signalSender) {
    Process node = nodes.remove(nodeId);
    if (node != null) {
      signalSender.accept(node);
      node.onExit().join();
    }
  }

  void killNodes() {
    nodes.values().forEach(Process::destroyForcibly);
    nodes.keySet().forEach(nodeId -> stopNode(nodeId, Process::destroyForcibly));
  }

  /** Points commands at this fleet's bucket and first node. */
  Map<String, String> getEnvironment() {
    return Map.of(
        "CELLFLEET_BUCKET", bucketUrl,
        "CELLFLEET_ENDPOINT", store.getEndpoint().toString(),
        "CELLFLEET_ADMIN", ports.getAdminUrl(0).toString());
  }

  CommandResult runCommand(String... arguments) {
    return CommandResult.runCommand(getEnvironment(), arguments);
  }

  int getCellPort(int nodeIndex) {
    return ports.getCellUrl(nodeIndex).getPort();
  }

  LocalBucket getBucket() {
    return new LocalBucket(http, store.getEndpoint().getPort());
  }

  /** Retries until the outcome is definite, and returns the HTTP status. */
  int addNote(String encodedId, String text) {
    return retryRequest("notebook/" + encodedId + "/addNote", "{\"text\": \"" + text + "\"}")
        .statusCode();
  }

  /** Like {@link #sendRequest}, and retries until the outcome is definite. */
  HttpResponse<String> retryRequest(String path, String body) {
    HttpRequest request = buildRequest(path, body);
    return await()
        .atMost(TIMEOUT)
        .pollDelay(Duration.ZERO)
        .ignoreExceptionsInstanceOf(IOException.class)
        .until(
            () -> http.send(request, BodyHandlers.ofString()),
            response -> !Set.of(429, 503, 504).contains(response.statusCode()));
  }

  /** Sends a query if {@code body} is empty, and otherwise a command. */
  HttpResponse<String> sendRequest(String path, String body) {
    return http.sendAsync(buildRequest(path, body), BodyHandlers.ofString()).join();
  }

  HttpResponse<String> sendCommand(String path, String body, String idempotencyKey) {
    HttpRequest request =
        HttpRequest.newBuilder(buildRequest(path, body), (_, _) -> true)
            .setHeader("Idempotency-Key", idempotencyKey)
            .build();
    return http.sendAsync(request, BodyHandlers.ofString()).join();
  }

  private HttpRequest buildRequest(String path, String body) {
    var request = HttpRequest.newBuilder(ports.getCellUrl(0).resolve("/v1/cells/" + path));
    if (!body.isEmpty()) {
      request
          .header("Idempotency-Key", UUID.randomUUID().toString())
          .POST(BodyPublishers.ofString(body));
    }
    return request.build();
  }

  String scrapeMetrics() throws IOException, InterruptedException {
    return http.send(
            HttpRequest.newBuilder(ports.getAdminUrl(0).resolve("/metrics")).build(),
            BodyHandlers.ofString())
        .body();
  }

  @Override
  public void close() throws IOException {
    killNodes();
    http.shutdownNow();
    store.close();
  }
}
