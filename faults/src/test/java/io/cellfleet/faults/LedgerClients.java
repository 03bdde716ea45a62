package io.cellfleet.faults;

import static com.google.common.base.Preconditions.checkState;
import static io.cellfleet.faults.LedgerHistory.NO_VERSION;

import com.google.common.collect.EnumMultiset;
import com.google.common.collect.Multiset;
import io.cellfleet.bench.fleet.NodeMonitor;
import io.cellfleet.bench.history.Json;
import io.cellfleet.client.CellRejectedException;
import io.cellfleet.client.FleetClient;
import io.cellfleet.client.FleetUnavailableException;
import io.cellfleet.client.OutcomeUnknownException;
import io.cellfleet.client.Reply;
import io.cellfleet.faults.LedgerCell.Addition;
import io.cellfleet.faults.LedgerCell.Names;
import io.cellfleet.faults.LedgerCell.Receipt;
import io.cellfleet.faults.LedgerCell.Summary;
import io.cellfleet.faults.LedgerHistory.Command;
import io.cellfleet.faults.LedgerHistory.Outcome;
import io.cellfleet.faults.ProbeClient.Response;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ThreadLocalRandom;
import java.util.stream.Stream;

/**
 * Sends each command of a {@link LedgerCell} several times with one idempotency key, concurrently
 * and again much later, and expects every response to agree with the cell's final state.
 */
final class LedgerClients implements CheckedClients {
  static final int CELL_COUNT = 12;

  /** Most repeats then follow a fault, and all stay within the deduplication window. */
  private static final long REPEAT_DELAY_MS = 15_000;

  private static final long MAX_REPEAT_DELAY_MS = 80_000;

  enum Transport {
    /** Three concurrent attempts go to random nodes, ready or not. */
    HTTP,
    /** The hedge delay is below a commit's latency, so hedges use their whole budget. */
    JAVA_CLIENT
  }

  private record Request(int cellIndex, Command command, int payloadBytes, long startUs) {}

  /** Every eighth payload has up to this size. A change above 32 KiB has its own object. */
  int maxPayloadBytes = 100_000;

  int minPayloadBytes = 16;

  int activeCellCount = CELL_COUNT;

  /** Whether every third command reads the time. */
  boolean readsTime;

  private final FleetScenario scenario;
  private final Transport transport;
  private volatile FleetClient client;
  private final List<LedgerHistory> histories =
      Stream.generate(LedgerHistory::new).limit(CELL_COUNT).toList();
  private final List<Queue<Request>> repeatsByClient =
      Stream.<Queue<Request>>generate(ConcurrentLinkedQueue::new).limit(CLIENT_COUNT).toList();

  LedgerClients(FleetScenario scenario, Transport transport) {
    this.scenario = scenario;
    this.transport = transport;
    createClient();
  }

  /** Later calls use a new client, as after a restart of the application. */
  void createClient() {
    client =
        FleetClient.builder(
                scenario.fleet.getNodes().stream()
                    .map(node -> "http://127.0.0.1:" + node.getAddress().endpoint().getPort())
                    .toArray(String[]::new))
            .hedgeDelay(Duration.ofMillis(20))
            .build();
    scenario.resources.register(client::close);
  }

  String getCellId(int cellIndex) {
    return transport + "-" + cellIndex;
  }

  @Override
  public void sendCommands(int clientIndex, int iteration) throws Exception {
    var random = ThreadLocalRandom.current();
    int cellIndex = random.nextInt(activeCellCount);
    String name = clientIndex + "-" + iteration;
    int payloadBytes =
        random.nextInt(8) == 0 ? random.nextInt(minPayloadBytes, maxPayloadBytes) : minPayloadBytes;
    Command command =
        histories.get(cellIndex).recordCommand(name, createPayload(name, payloadBytes));
    var request = new Request(cellIndex, command, payloadBytes, scenario.history.getTimeUs());
    sendCommand(request);
    sendQuery(random.nextInt(activeCellCount));

    Queue<Request> repeats = repeatsByClient.get(clientIndex);
    repeats.removeIf(repeat -> scenario.getElapsedMs(repeat.startUs()) > MAX_REPEAT_DELAY_MS);
    if (!repeats.isEmpty()
        && scenario.getElapsedMs(repeats.element().startUs()) > REPEAT_DELAY_MS) {
      sendCommand(repeats.remove());
    }
    repeats.add(request);
  }

  @Override
  public void checkFinalState() throws Exception {
    Multiset<Outcome> outcomes = EnumMultiset.create(Outcome.class);
    var violations = new ArrayList<String>();
    for (int index = 0; index < CELL_COUNT; index++) {
      String cellId = getCellId(index);
      Names names = client.getCell("ledger", cellId).sendQuery("listNames", Names.class).value();
      LedgerHistory history = histories.get(index);
      history.listAnswers().forEach(answer -> outcomes.add(answer.outcome()));
      history
          .findViolations(names.names())
          .forEach(violation -> violations.add(cellId + ": " + violation));
    }
    Results results = scenario.results;
    results.recordCheck(
        transport + " ledger answers",
        outcomes,
        outcomes.containsAll(List.of(Outcome.APPENDED, Outcome.UNCHANGED, Outcome.REJECTED)));
    results.expectAtLeast(
        transport + " ledger reads",
        histories.stream().mapToInt(LedgerHistory::countReads).sum(),
        CLIENT_COUNT);
    results.recordCheck(
        transport + " ledger violations",
        violations.size() + " " + violations.stream().limit(5).toList(),
        violations.isEmpty());
  }

  private static String createPayload(String name, int payloadBytes) {
    return name.repeat(payloadBytes / name.length());
  }

  private void sendCommand(Request request) throws Exception {
    String name = request.command().name();
    var addition = new Addition(name, createPayload(name, request.payloadBytes()));
    if (transport == Transport.JAVA_CLIENT) {
      sendWithClient(request, addition);
      return;
    }
    ProbeClient.runConcurrently(
        3,
        index -> {
          Thread.sleep(ThreadLocalRandom.current().nextInt(1 + 50 * index));
          sendAttempt(request, addition);
          return null;
        });
  }

  private void sendWithClient(Request request, Addition addition) {
    try {
      Reply<Receipt> reply =
          client
              .getCell("ledger", getCellId(request.cellIndex()))
              .sendCommand(selectMethod(addition), addition, Receipt.class, addition.name());
      recordReceipt(request, reply.value(), reply.version());
    } catch (CellRejectedException _) {
      recordAnswer(request, Outcome.REJECTED, NO_VERSION);
    } catch (OutcomeUnknownException unknown) {
      // The history judges each call by itself, since it knows the other calls with the key.
      Outcome outcome =
          unknown.mayBeAppliedByThisCall()
              ? Outcome.UNKNOWN
              : switch (unknown.getCause()) {
                case CellRejectedException _ -> Outcome.REJECTED;
                case FleetUnavailableException _ -> Outcome.REFUSED;
                case null, default -> throw unknown;
              };
      recordAnswer(request, outcome, NO_VERSION);
    }
  }

  private void sendAttempt(Request request, Addition addition) {
    Response response =
        scenario.probes.sendRequest(
            selectNode(),
            "ledger/" + getCellId(request.cellIndex()) + "/" + selectMethod(addition),
            Json.MAPPER.writeValueAsString(addition),
            "Idempotency-Key",
            addition.name());
    switch (response.status()) {
      case 200 ->
          recordReceipt(
              request, Json.MAPPER.treeToValue(response.body(), Receipt.class), response.version());
      case 409 -> recordAnswer(request, Outcome.REJECTED, response.version());
      case 429, 503 -> recordAnswer(request, Outcome.REFUSED, NO_VERSION);
      case 0, 504 -> recordAnswer(request, Outcome.UNKNOWN, NO_VERSION);
      default -> throw new IllegalStateException(request + " got the unexpected " + response);
    }
  }

  private void recordReceipt(Request request, Receipt receipt, long version) {
    checkState(receipt.size() == version, "%s got %s at version=%s", request, receipt, version);
    recordAnswer(request, receipt.appended() ? Outcome.APPENDED : Outcome.UNCHANGED, version);
  }

  private void recordAnswer(Request request, Outcome outcome, long version) {
    histories.get(request.cellIndex()).recordAnswer(request.command(), outcome, version);
  }

  private void sendQuery(int cellIndex) {
    LedgerHistory history = histories.get(cellIndex);
    long minVersion = history.getMaxVersion();
    if (transport == Transport.JAVA_CLIENT) {
      try {
        Reply<Summary> reply =
            client.getCell("ledger", getCellId(cellIndex)).sendQuery("getSummary", Summary.class);
        history.recordRead(minVersion, reply.version(), reply.value());
      } catch (FleetUnavailableException _) {
        // A refused query reveals no state.
      }
      return;
    }
    Response response =
        scenario.probes.sendRequest(
            selectNode(), "ledger/" + getCellId(cellIndex) + "/getSummary", "");
    if (!response.isRetryable()) {
      checkState(response.status() == 200, "getSummary got %s, expected 200", response);
      history.recordRead(
          minVersion, response.version(), Json.MAPPER.treeToValue(response.body(), Summary.class));
    }
  }

  private String selectMethod(Addition addition) {
    return readsTime && addition.name().hashCode() % 3 == 0
        ? "appendNameAndReadTime"
        : "appendName";
  }

  private NodeMonitor selectNode() {
    List<NodeMonitor> nodes = scenario.fleet.getNodes();
    return nodes.get(ThreadLocalRandom.current().nextInt(nodes.size()));
  }
}
