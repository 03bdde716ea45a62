package io.cellfleet.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.google.common.net.UrlEscapers;
import com.sun.net.httpserver.HttpServer;
import io.cellfleet.client.FleetClient;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;
import org.junitpioneer.jupiter.ExpectedToFail;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** Calls, tasks and their operator commands on node processes, with a mock provider on loopback. */
@Timeout(300)
class PendingWorkIT {
  private static final String COPY_URL = "s3://cellfleet/copy";
  private static final Duration TIMEOUT = Duration.ofMinutes(2);

  @TempDir(cleanup = CleanupMode.ON_SUCCESS)
  private Path directory;

  /** The path of each request: the cell's id and the task's idempotency key. */
  private final List<String> charges = new CopyOnWriteArrayList<>();

  /** Until this completes, the provider answers no cell whose id starts with "slow". */
  private final CompletableFuture<Void> providerRepaired = new CompletableFuture<>();

  private HttpServer provider;
  @AutoClose private NotebookFleet fleet;

  @BeforeEach
  void startProvider() throws IOException {
    provider = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    provider.setExecutor(Thread::startVirtualThread);
    provider.createContext(
        "/",
        exchange -> {
          try (exchange) {
            charges.add(exchange.getRequestURI().getPath());
            if (exchange.getRequestURI().getPath().startsWith("/slow")) {
              providerRepaired.join();
            }
            exchange.sendResponseHeaders(200, 0);
            exchange.getResponseBody().write("charged".getBytes(StandardCharsets.UTF_8));
          }
        });
    provider.start();
  }

  @AfterEach
  void stopProvider() {
    providerRepaired.complete(null);
    provider.stop(0);
  }

  @Test
  void listsAndDiscardsFailingCallHandlerAndTask() throws IOException {
    startFleet(2);
    CompletableFuture<String> brokenCall = startPayment("a/b c", "broken");
    CompletableFuture<String> brokenHandler = startPayment("b", "poison");
    CompletableFuture<String> slowTask = startPayment("slow", "receiver");
    assertThat(startPayment("c", "receiver").join()).contains("called charged");

    discardEntry("a/b c", "message", "The callee is broken");
    discardEntry("b", "continuation", "The handler is broken");
    discardEntry("slow", "task", "timed out after");

    assertThat(brokenCall.join()).contains("rejection:discarded charged");
    assertThat(brokenHandler.join()).contains("410", "reply_discarded", "\"applied\":true");
    assertThat(slowTask.join()).contains("called failure:discarded");
    await().atMost(TIMEOUT).until(() -> listEntries().isEmpty());
    assertThat(fleet.runCommand("pending", "discard", "payer/b", "1").stderr())
        .contains("no pending");
  }

  @Test
  void answersPendingUntilTaskSucceedsUnderOneKeyAfterCrash() throws IOException {
    startFleet(1);
    String pending =
        await()
            .atMost(TIMEOUT)
            .until(() -> sendPayment("slow", "receiver"), body -> body.contains("reply_pending"));
    assertThat(pending).contains("504", "\"applied\":true", "\"retryable\":true");
    await().atMost(TIMEOUT).until(() -> !charges.isEmpty());

    fleet.killNodes();
    providerRepaired.complete(null);
    fleet.startNodes();

    assertThat(startPayment("slow", "receiver").join()).contains("called charged");
    assertThat(Set.copyOf(charges)).hasSize(1);
    assertThat(readEvents("slow")).contains("\"paid;\"");
    assertThat(readEvents("receiver")).contains("\"call;\"");
  }

  @Test
  void returnsDeferredReplyToTypedClientThatRetriesWhilePending() throws IOException {
    startFleet(1);
    try (FleetClient client =
        FleetClient.builder("http://127.0.0.1:" + fleet.getCellPort(0)).build()) {
      var reply =
          client
              .getCell(PayingCell.class, "slow")
              .callMethodAsync(PayingCell::startPayment, new PayingCell.Text("receiver"));
      // The first attempt times out after the client has received reply_pending.
      await().atMost(TIMEOUT).until(() -> charges.size() > 1);
      providerRepaired.complete(null);

      assertThat(reply.join().value().value()).isEqualTo("called charged");
    }
    assertThat(readEvents("receiver")).contains("\"call;\"");
  }

  @Test
  @ExpectedToFail(
      value = "KI-46: a finished task leaves no trace",
      withExceptions = AssertionError.class)
  void refusesRestoreOfCellWhoseTaskHasRunSinceBackup() throws IOException {
    startFleet(1);
    startPayment("a", "receiver").join();
    await().atMost(TIMEOUT).until(() -> listEntries().isEmpty());
    runSuccessfully("backup", "--to", COPY_URL);
    fleet.retryRequest("payer/a/startPayment", "{\"value\": \"receiver\"}");
    await().atMost(TIMEOUT).until(() -> Set.copyOf(charges).size() > 1 && listEntries().isEmpty());

    assertThat(fleet.runCommand("restore", "--from", COPY_URL, "--all").stderr())
        .contains("--allow-external-effects");
  }

  @Test
  void restoresTaskUnderItsKeyAndPausesItInBackup() throws IOException {
    startFleet(1);
    CompletableFuture<String> reply = startPayment("slow", "receiver");
    await().atMost(TIMEOUT).until(() -> !charges.isEmpty());
    runSuccessfully("backup", "--to", COPY_URL);

    assertThat(fleet.runCommand("restore", "--from", COPY_URL, "--all").stderr())
        .contains("1 tasks", "--allow-external-effects");
    runSuccessfully("restore", "--from", COPY_URL, "--all", "--allow-external-effects");
    assertThat(reply.join()).contains("reply_discarded");
    providerRepaired.complete(null);
    await().atMost(TIMEOUT).until(() -> readEvents("slow").contains("\"paid;\""));

    fleet.killNodes();
    fleet.setBucketUrl(COPY_URL);
    fleet.startNodes();
    await().atMost(TIMEOUT).until(() -> listEntries().toString().contains("tasks_paused"));
    assertThat(readEvents("slow")).doesNotContain("paid");
    assertThat(runSuccessfully("tasks", "status")).contains("paused");
    assertThat(runSuccessfully("inspect", "payer/slow"))
        .contains("task: chargeCard", "continuation: finishPayment");
    runSuccessfully("tasks", "resume");
    await().atMost(TIMEOUT).until(() -> readEvents("slow").contains("\"paid;\""));
    assertThat(Set.copyOf(charges)).hasSize(1);
  }

  private void startFleet(int nodeCount) throws IOException {
    String config = "--app-config=provider=http://127.0.0.1:" + provider.getAddress().getPort();
    fleet = new NotebookFleet(directory, nodeCount, PayingCell.class, List.of(config));
    fleet.setBucketUrl("s3://cellfleet/live");
    fleet.startNodes();
  }

  private void discardEntry(String id, String kind, String expectedError) {
    JsonNode entry =
        await()
            .atMost(TIMEOUT)
            .until(
                () ->
                    listEntries().stream()
                        .filter(found -> found.path("id").asString().equals(id))
                        .filter(found -> found.path("lastError").asString().contains(expectedError))
                        .findFirst(),
                Optional::isPresent)
            .orElseThrow();
    assertThat(entry.path("kind").asString()).isEqualTo(kind);
    runSuccessfully("pending", "discard", "payer/" + id, entry.path("sequence").asString());
  }

  private List<JsonNode> listEntries() {
    String output = fleet.runCommand("pending", "list", "--json").stdout();
    return JsonMapper.shared().readTree(output).path("entries").valueStream().toList();
  }

  /** Completes with the first body that is not retryable. */
  private CompletableFuture<String> startPayment(String id, String receiver) {
    return CompletableFuture.supplyAsync(
        () ->
            await()
                .atMost(TIMEOUT)
                .ignoreExceptions()
                .until(
                    () -> sendPayment(id, receiver), body -> !body.contains("\"retryable\":true")),
        Thread::startVirtualThread);
  }

  private String sendPayment(String id, String receiver) {
    String path = "payer/" + UrlEscapers.urlPathSegmentEscaper().escape(id) + "/startPayment";
    return fleet.sendCommand(path, "{\"value\": \"" + receiver + "\"}", "key").body();
  }

  private String readEvents(String id) {
    return fleet.retryRequest("payer/" + id + "/getEvents", "").body();
  }

  private String runSuccessfully(String... arguments) {
    CommandResult result = fleet.runCommand(arguments);
    assertThat(result.exitCode()).as(result.stderr()).isZero();
    return result.stdout();
  }
}
