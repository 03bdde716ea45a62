package io.cellfleet.simulator.fleet;

import io.cellfleet.core.proto.CellResponse;
import io.cellfleet.core.spi.Scheduler;
import io.cellfleet.simulator.environment.EventLoop;
import io.cellfleet.simulator.environment.FaultKind.Category;
import io.cellfleet.simulator.environment.Messages;
import io.cellfleet.simulator.environment.Nanos;
import io.cellfleet.simulator.environment.NodeProcess;
import io.cellfleet.simulator.environment.SeededRandom;
import io.cellfleet.simulator.environment.World;
import io.cellfleet.simulator.history.Attempt;
import io.cellfleet.simulator.history.CellName;
import io.cellfleet.simulator.history.HistoryChecker;
import io.cellfleet.simulator.history.Operation;
import io.cellfleet.simulator.history.TestCell;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Supplier;

/**
 * Sends open-loop traffic, retries on any node, and passes each response to the checkers.
 *
 * <p>Client connections have no latency: an attempt starts when a node receives it and ends when
 * the node answers. That is the strictest interval for real-time order.
 */
public final class Clients {
  /** The window of replays, 2 minutes, less the 10 s for which an attempt may run. */
  private static final long MAX_OPERATION_AGE_NANOS = 110 * Nanos.SECOND;

  /** The default retention of keys, less the time for which an attempt may run. */
  private static final long MAX_KEY_AGE_NANOS = 24 * 60 * Nanos.MINUTE - 10 * Nanos.SECOND;

  /** After a longer pause, the server closes its connections without reading them. */
  private static final long MAX_SOCKET_PAUSE_NANOS = 20 * Nanos.SECOND;

  private static final int MAX_RETRY_COUNT = 4;
  private static final int FINAL_REPEAT_COUNT = 60;
  private static final int WRITE_BURST_SIZE = 200;
  private static final int SMALL_BURST_SIZE = 40;
  private static final int OPERATIONS_PER_QUERY_BURST = 16;
  private static final int IDENTICAL_QUERY_COUNT = 3;

  private final World world;
  private final SeededRandom random;
  private final Scenario scenario;
  private final Fleet fleet;
  private final OperationGenerator generator;
  private final HistoryChecker history;
  private final List<FleetInvariant> invariants;

  /** Oldest first. */
  private final List<Operation> keyedCommands = new ArrayList<>();

  private final Set<Integer> recordedOperationIds = new HashSet<>();
  private Scheduler.Timer nextBurst = () -> {};
  private Consumer<NodeProcess> attemptListener = _ -> {};

  public Clients(
      World world,
      Scenario scenario,
      Fleet fleet,
      TestCell testCell,
      List<FleetInvariant> invariants) {
    this.world = world;
    this.scenario = scenario;
    this.fleet = fleet;
    this.invariants = invariants;
    random = world.random();
    generator = new OperationGenerator(world, scenario);
    history = new HistoryChecker(testCell, scenario.startsFinalized());
  }

  /** Makes every node hold subscriptions from now on. */
  public void startSubscriptions() {
    invariants.add(
        new SubscriptionWorkload(
            world,
            scenario,
            generator,
            history,
            (process, cell) ->
                sendAttempt(
                    process, generator.createOperation(cell, Operation.Kind.WRITE), _ -> {})));
  }

  /** Calls {@code listener} in the task in which a node receives an attempt. */
  public void setAttemptListener(Consumer<NodeProcess> listener) {
    attemptListener = listener;
  }

  public void startTraffic() {
    stopTraffic();
    nextBurst =
        world
            .queue()
            .schedule(
                random.nextLong(2 * scenario.load().meanIntervalNanos()),
                () -> {
                  long burstSize = random.nextLogUniform(1, scenario.load().maxBurstSize());
                  for (long index = 0; index < burstSize; index++) {
                    world
                        .queue()
                        .schedule(
                            random.nextLong(world.maxStoreLatencyNanos()), this::startOperation);
                  }
                  repeatOldCommand();
                  startTraffic();
                });
  }

  public void stopTraffic() {
    nextBurst.cancel();
  }

  /** Repeats some commands whose replies may have expired, within the next second. */
  public void repeatOldCommands() {
    for (int index = 0; index < FINAL_REPEAT_COUNT; index++) {
      world.queue().schedule(random.nextLong(Nanos.SECOND), this::repeatOldCommand);
    }
  }

  /** Keeps the log of {@code process} busy for {@code durationNanos}, after {@code delayNanos}. */
  public void sendWriteBurst(NodeProcess process, long delayNanos, long durationNanos) {
    for (int index = 0; index < WRITE_BURST_SIZE; index++) {
      scheduleOperation(
          process, Operation.Kind.WRITE, delayNanos + random.nextLong(durationNanos), _ -> {});
    }
  }

  public void sendOperations(NodeProcess process, Operation.Kind kind, long durationNanos) {
    for (int index = 0; index < SMALL_BURST_SIZE; index++) {
      scheduleOperation(process, kind, random.nextLong(durationNanos), _ -> {});
    }
  }

  /** Sends commands for {@code durationNanos}, and each of them again that much later. */
  public void sendRepeatedCommands(Operation.Kind kind, long durationNanos) {
    for (int index = 0; index < WRITE_BURST_SIZE; index++) {
      Operation command = generator.createOperation(random.pickElement(generator.getCells()), kind);
      long delayNanos = random.nextLogUniform(Nanos.MILLISECOND, durationNanos);
      world.queue().schedule(delayNanos, () -> sendWithRetries(command, 0));
      world.queue().schedule(delayNanos + durationNanos, () -> sendWithRetries(command, 0));
    }
  }

  /** Writes through the other nodes, and queries {@code reader} as soon as each write completes. */
  public void sendQueriesAfterWrites(NodeProcess reader, long durationNanos) {
    Consumer<CellName> sendQuery =
        cell -> sendAttempt(reader, generator.createOperation(cell, Operation.Kind.QUERY), _ -> {});
    for (int index = 0; index < SMALL_BURST_SIZE; index++) {
      long delayNanos = random.nextLogUniform(20 * Nanos.MILLISECOND, durationNanos);
      fleet
          .pickProcess(process -> !process.equals(reader))
          .ifPresent(
              writer -> scheduleOperation(writer, Operation.Kind.WRITE, delayNanos, sendQuery));
    }
  }

  /**
   * Sends an operation of {@code kind} to every cell and retries it until its response is final.
   * Returns a live view of the cells that have no final response yet.
   */
  public Set<CellName> probeCells(Operation.Kind kind, Supplier<List<NodeProcess>> entryNodes) {
    var pendingCells = new LinkedHashSet<>(generator.getCells());
    generator
        .getCells()
        .forEach(
            cell -> sendProbe(generator.createOperation(cell, kind), entryNodes, pendingCells));
    return pendingCells;
  }

  private void scheduleOperation(
      NodeProcess process, Operation.Kind kind, long delayNanos, Consumer<CellName> callback) {
    CellName cell = random.pickElement(generator.getCells());
    world
        .queue()
        .schedule(
            delayNanos,
            () ->
                sendAttempt(
                    process, generator.createOperation(cell, kind), _ -> callback.accept(cell)));
  }

  private void sendProbe(
      Operation operation, Supplier<List<NodeProcess>> entryNodes, Set<CellName> pendingCells) {
    sendAttempt(
        random.pickElement(entryNodes.get()),
        operation,
        response -> {
          if (HistoryChecker.isRetryable(response)) {
            world
                .queue()
                .schedule(
                    200 * Nanos.MILLISECOND, () -> sendProbe(operation, entryNodes, pendingCells));
          } else {
            pendingCells.remove(operation.cell());
          }
        });
  }

  private void startOperation() {
    Operation operation = generator.drawOperation();
    if (operation.kind() == Operation.Kind.VERSIONED_WRITE) {
      operation = operation.withExpectedVersion(history.getLatestVersion(operation.cell()));
    }
    if (!operation.idempotencyKey().isEmpty() && operation.kind() != Operation.Kind.QUERY) {
      keyedCommands.add(operation);
    }
    if (operation.kind() == Operation.Kind.WRITE
        && operation.id() % OPERATIONS_PER_QUERY_BURST == 0) {
      sendAmidIdenticalQueries(operation);
      return;
    }
    boolean repeatable =
        operation.kind() == Operation.Kind.QUERY || !operation.idempotencyKey().isEmpty();
    sendWithRetries(operation, repeatable ? random.nextInt(MAX_RETRY_COUNT + 1) : 0);
  }

  /**
   * Sends {@code write} through a node that has identical queries in flight, which it may coalesce.
   * Further ones follow the write's response, and must not share an earlier result.
   */
  private void sendAmidIdenticalQueries(Operation write) {
    pickEntryNode()
        .ifPresent(process -> {
          Runnable sendQueries =
              () -> {
                for (int index = 0; index < IDENTICAL_QUERY_COUNT; index++) {
                  sendAttempt(
                      process,
                      generator.createOperation(write.cell(), Operation.Kind.QUERY),
                      _ -> {});
                }
              };
          world.queue().schedule(random.nextLong(world.maxStoreLatencyNanos()), sendQueries);
          sendAttempt(process, write, _ -> sendQueries.run());
        });
  }

  private void sendWithRetries(Operation operation, int retryCount) {
    // A short client timeout makes attempts of one operation run concurrently.
    long timeoutNanos = random.nextLogUniform(20 * Nanos.MILLISECOND, 30 * Nanos.SECOND);
    Scheduler.Timer retry =
        retryCount == 0
            ? () -> {}
            : world
                .queue()
                .schedule(timeoutNanos, () -> sendWithRetries(operation, retryCount - 1));
    pickEntryNode()
        .ifPresent(process ->
            sendAttempt(
                process,
                operation,
                response -> {
                  if (!HistoryChecker.isRetryable(response)) {
                    retry.cancel();
                  }
                  if (response.getReply().getRecorded() || response.getError().getRecorded()) {
                    recordedOperationIds.add(operation.id());
                  }
                  if ((response.hasReply() || response.getError().getRecorded())
                      && !operation.idempotencyKey().isEmpty()
                      && random.nextBoolean(0.2)) {
                    world
                        .queue()
                        .schedule(
                            random.nextLogUniform(100 * Nanos.MILLISECOND, MAX_OPERATION_AGE_NANOS),
                            () -> repeatKey(operation));
                  }
                }));
  }

  /** Acts as a phone that was offline, or as a proxy that held an attempt for minutes. */
  private void repeatOldCommand() {
    if (keyedCommands.isEmpty() || !history.remembersKeys()) {
      return;
    }
    Operation command = random.pickElement(keyedCommands);
    if (getAgeNanos(command) > MAX_OPERATION_AGE_NANOS) {
      boolean reuseKey =
          random.nextBoolean(0.1)
              && recordedOperationIds.contains(command.id())
              && getAgeNanos(command) < MAX_KEY_AGE_NANOS - MAX_SOCKET_PAUSE_NANOS;
      sendRepeat(command, reuseKey);
    }
  }

  private void repeatKey(Operation answered) {
    boolean reuseKey =
        random.nextBoolean(0.1)
            && getAgeNanos(answered) < MAX_OPERATION_AGE_NANOS - MAX_SOCKET_PAUSE_NANOS;
    sendRepeat(answered, reuseKey);
  }

  private void sendRepeat(Operation command, boolean reuseKey) {
    sendWithRetries(
        reuseKey
            ? generator.createOperation(
                command.cell(), Operation.Kind.KEY_REUSE, command.idempotencyKey())
            : command,
        0);
  }

  /** Acts as a load balancer that reacts late to a drain, or sends straight to a faulty node. */
  private Optional<NodeProcess> pickEntryNode() {
    if (scenario.faultKinds().isEmpty() || random.nextBoolean(0.6)) {
      return fleet.pickProcess(process ->
          switch (process.getPhase()) {
            case SERVING -> process.isReady();
            case DRAINING, DRAINED -> true;
            case STOPPING -> false;
          });
    }
    return fleet
        .pickProcess(process ->
            process
                    .getFaults()
                    .getHealthyNanos(
                        Category.SUSPENSION, Category.CLOCK, Category.NETWORK, Category.STORE)
                < Nanos.SECOND)
        .or(() -> fleet.pickProcess(_ -> true));
  }

  private void sendAttempt(
      NodeProcess process, Operation operation, Consumer<CellResponse> callback) {
    EventLoop loop = process.getLoop();
    boolean waitsInSocket = loop.isPaused();
    long sendNanos = world.queue().getNowNanos();
    loop.submit(() -> {
      long pauseNanos = Math.max(loop.getLastPauseNanos(), world.queue().getNowNanos() - sendNanos);
      // The server also closes its listener before it stops the node.
      boolean closedByServer =
          (waitsInSocket && pauseNanos > MAX_SOCKET_PAUSE_NANOS)
              || process.getPhase() == NodeProcess.Phase.STOPPING;
      long maxAgeNanos = history.remembersKeys() ? MAX_KEY_AGE_NANOS : MAX_OPERATION_AGE_NANOS;
      if (!closedByServer && getAgeNanos(operation) <= maxAgeNanos) {
        deliverAttempt(process, operation, callback);
        attemptListener.accept(process);
      }
    });
  }

  private void deliverAttempt(
      NodeProcess process, Operation operation, Consumer<CellResponse> callback) {
    Attempt attempt =
        history.startAttempt(operation, getAgeNanos(operation) > MAX_OPERATION_AGE_NANOS);
    world.trace().recordEvent(process.toString(), operation.id(), () -> "client " + attempt);
    invariants.forEach(invariant -> invariant.recordAttempt(process, attempt));
    process
        .getLoop()
        .observeFuture(
            process.getNode().handleClientRequest(operation.toRequest()),
            response -> {
              world
                  .trace()
                  .recordEvent(
                      process.toString(),
                      response.getReply().getBody().hashCode(),
                      () -> "client " + attempt + " -> " + Messages.describeResponse(response));
              world
                  .trace()
                  .addToCounter(
                      response.hasReply()
                          ? "response reply"
                          : "response " + response.getError().getKind(),
                      1);
              history.checkResponse(attempt, response);
              invariants.forEach(invariant -> invariant.checkResponse(process, attempt, response));
              callback.accept(response);
            });
  }

  private long getAgeNanos(Operation operation) {
    return world.queue().getNowNanos() - operation.startNanos();
  }
}
