package io.cellfleet.simulator.scale;

import static com.google.common.base.Preconditions.checkState;
import static java.util.Objects.requireNonNull;

import com.google.common.collect.Maps;
import io.cellfleet.core.proto.CellReply;
import io.cellfleet.core.proto.CellRequest;
import io.cellfleet.core.proto.CellResponse;
import io.cellfleet.simulator.environment.Nanos;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;
import org.HdrHistogram.Histogram;

/**
 * Open-loop traffic to the warm, dormant and new cells of a {@link SaleBucket}. Half of the
 * requests to stored cells are commands, each with an idempotency key. Every reply is checked, and
 * a latency includes the retries. The controller owns each instance.
 */
final class SaleLoad {
  private static final long RETRY_DELAY_NANOS = 100 * Nanos.MILLISECOND;

  enum Kind {
    WARM_WRITE,
    WARM_READ,
    DORMANT_WRITE,
    DORMANT_READ,
    NEW_CELL
  }

  /** The figures of the requests that were scheduled in one phase. */
  static final class Figures {
    final Map<Kind, Histogram> latenciesMs =
        Maps.toMap(List.of(Kind.values()), _ -> new Histogram(3));
    final Totals refusals = new Totals();
    int pendingCount;

    String formatReport() {
      var text = new StringBuilder();
      latenciesMs.forEach((kind, latencies) ->
          text.append(
              "  %-19s p50 %d, p99 %d, p99.9 %d, maximum %d ms of %d\n"
                  .formatted(
                      kind.name().toLowerCase(Locale.ROOT),
                      latencies.getValueAtPercentile(50),
                      latencies.getValueAtPercentile(99),
                      latencies.getValueAtPercentile(99.9),
                      latencies.getMaxValue(),
                      latencies.getTotalCount())));
      return text + "  refusals            " + refusals.formatSums("%.0f", 1) + "\n";
    }
  }

  private final Actor controller;
  private final RandomGenerator random;
  private final MeteredFleet fleet;
  private final int usedCellCount;

  /** The warm cells have the lowest indexes. */
  private final List<CounterLoad.Counter> warmCounters;

  private Figures figures = new Figures();
  private int nextDormantIndex;
  private int preloadedCount;
  private long commandCount;

  SaleLoad(
      Actor controller,
      RandomGenerator random,
      MeteredFleet fleet,
      int warmCellCount,
      int usedCellCount) {
    this.controller = controller;
    this.random = random;
    this.fleet = fleet;
    this.usedCellCount = usedCellCount;
    warmCounters = Stream.generate(CounterLoad.Counter::new).limit(warmCellCount).toList();
    nextDormantIndex = warmCellCount;
  }

  /** Returns the figures of the requests from now on. */
  Figures startPhase() {
    figures = new Figures();
    return figures;
  }

  /** Returns whether each warm cell has had a request. */
  boolean isPreloaded() {
    return preloadedCount == warmCounters.size();
  }

  /** Writes each warm cell once at {@code preloadRate}, and then starts the other traffic. */
  void startTraffic(double preloadRate, double warmRate, double dormantRate, double newCellRate) {
    if (!isPreloaded()) {
      sendWarmRequest(preloadedCount++, /* isCommand= */ true);
      controller.scheduleTask(
          (long) (Nanos.SECOND / preloadRate),
          () -> startTraffic(preloadRate, warmRate, dormantRate, newCellRate));
      return;
    }
    // A log-uniform rank approximates a Zipf distribution with exponent 1.
    repeatAtRate(
        warmRate,
        () ->
            sendWarmRequest(
                (int) Math.pow(warmCounters.size() + 1, random.nextDouble()) - 1,
                random.nextBoolean()));
    repeatAtRate(dormantRate, this::sendDormantRequest);
    repeatAtRate(
        newCellRate,
        () -> sendRequest(Kind.NEW_CELL, "new" + commandCount, reply -> checkReply(reply, 1, 1)));
  }

  private void repeatAtRate(double rate, Runnable action) {
    if (rate > 0) {
      controller.scheduleTask(
          (long) (random.nextExponential() * Nanos.SECOND / rate),
          () -> {
            action.run();
            repeatAtRate(rate, action);
          });
    }
  }

  private void sendWarmRequest(int cellIndex, boolean isCommand) {
    Consumer<Integer> check = warmCounters.get(cellIndex).startRequest(cellIndex, isCommand);
    sendRequest(
        isCommand ? Kind.WARM_WRITE : Kind.WARM_READ,
        SaleBucket.formatId(cellIndex),
        reply -> {
          int value = decodeValue(reply);
          checkReply(reply, value, value + 1);
          check.accept(value + 1 - SaleBucket.getVersion(cellIndex));
        });
  }

  private void sendDormantRequest() {
    int cellIndex = nextDormantIndex++;
    checkState(
        cellIndex < usedCellCount, "All %s cells are used; raise --used-cells", usedCellCount);
    boolean isCommand = random.nextBoolean();
    int version = SaleBucket.getVersion(cellIndex) + (isCommand ? 1 : 0);
    sendRequest(
        isCommand ? Kind.DORMANT_WRITE : Kind.DORMANT_READ,
        SaleBucket.formatId(cellIndex),
        reply -> checkReply(reply, version - 1, version));
  }

  private void sendRequest(Kind kind, String id, Consumer<CellReply> check) {
    boolean isCommand = kind != Kind.WARM_READ && kind != Kind.DORMANT_READ;
    CellRequest request =
        CellRequest.newBuilder()
            .setType(SaleBucket.TYPE)
            .setId(id)
            .setMethod(isCommand ? "increment" : "get")
            .setCommand(isCommand)
            .setIdempotencyKey(isCommand ? Long.toString(commandCount++) : "")
            .build();
    long startNanos = controller.readNanos();
    Figures phase = figures;
    phase.pendingCount++;
    sendAttempt(
        request,
        phase.refusals,
        reply -> {
          check.accept(reply);
          phase.pendingCount--;
          requireNonNull(phase.latenciesMs.get(kind))
              .recordValue((controller.readNanos() - startNanos) / Nanos.MILLISECOND);
        });
  }

  private void sendAttempt(CellRequest request, Totals refusals, Consumer<CellReply> callback) {
    Optional<MeteredProcess> entry =
        fleet
            .pickReadyProcess()
            .or(() -> fleet.getProcesses().stream().filter(MeteredProcess::isReady).findFirst());
    var attempt = new Attempt(request, refusals, callback);
    if (entry.isEmpty()) {
      attempt.retryRequest("no_ready_node");
      return;
    }
    entry.get().callNode(node -> node.handleClientRequest(request), attempt::handleResponse);
    attempt.watchEntry(entry.get());
  }

  private final class Attempt {
    private final CellRequest request;
    private final Totals refusals;
    private final Consumer<CellReply> callback;
    private boolean ended;

    Attempt(CellRequest request, Totals refusals, Consumer<CellReply> callback) {
      this.request = request;
      this.refusals = refusals;
      this.callback = callback;
    }

    void handleResponse(CellResponse response) {
      if (response.hasError()) {
        retryRequest(response.getError().getCode());
      } else if (!ended) {
        ended = true;
        callback.accept(response.getReply());
      }
    }

    /** A process that has exited sends no response. */
    void watchEntry(MeteredProcess entry) {
      controller.scheduleTask(
          RETRY_DELAY_NANOS,
          () -> {
            if (!ended && fleet.getProcesses().contains(entry)) {
              watchEntry(entry);
            } else {
              retryRequest("connection_lost");
            }
          });
    }

    void retryRequest(String cause) {
      if (!ended) {
        ended = true;
        refusals.addAmount(cause, 1);
        controller.scheduleTask(RETRY_DELAY_NANOS, () -> sendAttempt(request, refusals, callback));
      }
    }
  }

  private static int decodeValue(CellReply reply) {
    return reply.getBody().asReadOnlyByteBuffer().getInt();
  }

  private static void checkReply(CellReply reply, int expectedValue, int expectedVersion) {
    checkState(
        decodeValue(reply) == expectedValue && reply.getVersion() == expectedVersion,
        "A reply has value=%s and version=%s, expected %s and %s",
        decodeValue(reply),
        reply.getVersion(),
        expectedValue,
        expectedVersion);
  }
}
