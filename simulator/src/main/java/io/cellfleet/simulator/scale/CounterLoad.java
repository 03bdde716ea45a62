package io.cellfleet.simulator.scale;

import static com.google.common.base.Preconditions.checkState;

import com.google.common.primitives.Ints;
import com.google.protobuf.ByteString;
import io.cellfleet.core.proto.CellRequest;
import io.cellfleet.core.spi.ExecutionResult;
import io.cellfleet.core.spi.StateSnapshot;
import io.cellfleet.simulator.environment.Nanos;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;

/**
 * Open-loop traffic to uniformly chosen counter cells, without retries. The controller owns it.
 *
 * <p>Every reply is checked: it includes each increment that was acknowledged before its request
 * began, it includes no more increments than were sent, and no two increments return one value.
 */
final class CounterLoad {
  static final ByteString KEY = ByteString.copyFromUtf8("count");

  /** With this, 15,000 writes per second nearly fill one shared log, as those of rumbold do. */
  private static final ByteString PADDING = ByteString.copyFrom(new byte[100]);

  private final Actor controller;
  private final RandomGenerator random;
  private final MeteredFleet fleet;
  private final Supplier<Measurements> measurements;
  private final long meanIntervalNanos;
  private final List<Counter> counters;
  private final BitSet unverifiedCells = new BitSet();
  private int verificationIndex;
  private boolean started;

  /** What the clients know of one cell. */
  static final class Counter {
    private final BitSet returnedValues = new BitSet();
    private int sentCount;
    private int observedValue;

    /** Notes the start of a request, and returns the check of the value in its reply. */
    Consumer<Integer> startRequest(int cellIndex, boolean increment) {
      int minimum = observedValue + (increment ? 1 : 0);
      sentCount += increment ? 1 : 0;
      return value -> {
        checkState(
            value >= minimum && value <= sentCount,
            "Cell %s returned value=%s, expected %s to %s",
            cellIndex,
            value,
            minimum,
            sentCount);
        if (increment) {
          checkState(
              !returnedValues.get(value),
              "Two increments of cell %s returned value=%s",
              cellIndex,
              value);
          returnedValues.set(value);
        }
        observedValue = Math.max(observedValue, value);
      };
    }
  }

  CounterLoad(
      ScaleOptions options,
      Actor controller,
      RandomGenerator random,
      MeteredFleet fleet,
      Supplier<Measurements> measurements) {
    this.controller = controller;
    this.random = random;
    this.fleet = fleet;
    this.measurements = measurements;
    meanIntervalNanos = Nanos.SECOND / options.nodeCount / options.requestRate;
    counters =
        Stream.generate(Counter::new)
            .limit((long) options.nodeCount * options.cellsPerNode)
            .toList();
  }

  /** The cell's code: a command increments the counter, and both kinds of request return it. */
  static ExecutionResult executeRequest(CellRequest request, StateSnapshot state) {
    ByteString stored = state.get(KEY);
    int value =
        (stored == null ? 0 : stored.asReadOnlyByteBuffer().getInt())
            + (request.getCommand() ? 1 : 0);
    ByteString body = ByteString.copyFrom(Ints.toByteArray(value));
    return new ExecutionResult.Returned(
        body, request.getCommand() ? Map.of(KEY, Optional.of(body.concat(PADDING))) : Map.of());
  }

  /** Idempotent. */
  void startTraffic() {
    if (!started) {
      started = true;
      sendNextRequest();
    }
  }

  /** Replaces the traffic with queries until every cell has answered one. */
  void startVerification() {
    unverifiedCells.set(0, counters.size());
  }

  boolean isVerifying() {
    return !unverifiedCells.isEmpty();
  }

  private void sendNextRequest() {
    if (isVerifying()) {
      int nextIndex = unverifiedCells.nextSetBit(verificationIndex + 1);
      verificationIndex = nextIndex < 0 ? unverifiedCells.nextSetBit(0) : nextIndex;
      sendRequest(verificationIndex, /* increment= */ false);
    } else {
      sendRequest(random.nextInt(counters.size()), random.nextBoolean());
    }
    controller.scheduleTask(
        (long) (random.nextExponential() * meanIntervalNanos), this::sendNextRequest);
  }

  private void sendRequest(int cellIndex, boolean increment) {
    Optional<MeteredProcess> entry = fleet.pickReadyProcess();
    if (entry.isEmpty()) {
      measurements.get().clientErrors.addAmount("no_ready_node", 1);
      return;
    }
    long startNanos = controller.readNanos();
    boolean verifying = isVerifying();
    Consumer<Integer> check = counters.get(cellIndex).startRequest(cellIndex, increment);
    CellRequest request =
        CellRequest.newBuilder()
            .setType("counter")
            .setId("c" + cellIndex)
            .setMethod(increment ? "increment" : "get")
            .setCommand(increment)
            .setIdempotencyKey(increment ? Long.toHexString(random.nextLong()) : "")
            .build();
    entry
        .get()
        .callNode(
            node -> node.handleClientRequest(request),
            response -> {
              if (response.hasError()) {
                measurements.get().clientErrors.addAmount(response.getError().getCode(), 1);
                return;
              }
              check.accept(response.getReply().getBody().asReadOnlyByteBuffer().getInt());
              if (increment) {
                measurements
                    .get()
                    .writeMillis
                    .recordValue((controller.readNanos() - startNanos) / Nanos.MILLISECOND);
              } else if (verifying) {
                unverifiedCells.clear(cellIndex);
              }
            });
  }
}
