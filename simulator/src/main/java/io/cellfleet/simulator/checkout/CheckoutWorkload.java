package io.cellfleet.simulator.checkout;

import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.common.collect.Maps;
import com.google.common.collect.Streams;
import io.cellfleet.core.cell.execution.SystemCommands;
import io.cellfleet.core.operations.restore.RestoreOptions;
import io.cellfleet.core.operations.restore.RestorePlan;
import io.cellfleet.core.operations.restore.RestoreRecordWriter;
import io.cellfleet.core.operations.restore.RestoreRun;
import io.cellfleet.core.proto.CellError;
import io.cellfleet.core.proto.CellRequest;
import io.cellfleet.core.proto.ErrorKind;
import io.cellfleet.core.proto.OutboxEntry;
import io.cellfleet.core.proto.StoredTask;
import io.cellfleet.core.storage.state.CellId;
import io.cellfleet.core.storage.state.CellState;
import io.cellfleet.core.storage.state.Continuations;
import io.cellfleet.core.storage.state.Inbox;
import io.cellfleet.core.storage.state.Outbox;
import io.cellfleet.core.storage.state.PendingWork;
import io.cellfleet.core.storage.state.Tasks;
import io.cellfleet.simulator.environment.Choice;
import io.cellfleet.simulator.environment.Nanos;
import io.cellfleet.simulator.environment.NoUnexpectedException;
import io.cellfleet.simulator.environment.SeededRandom;
import io.cellfleet.simulator.environment.World;
import io.cellfleet.simulator.fleet.Fleet;
import io.cellfleet.simulator.history.InvariantViolation;
import io.cellfleet.simulator.restore.SimulatedTarget;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import java.util.stream.Stream;

/**
 * Places orders whose clients repeat them until they are answered, and sometimes afterwards. Some
 * seeds also restore all cells in place, or discard random pending work. Every order must end.
 */
public final class CheckoutWorkload {
  private static final int MAX_ORDER_COUNT = 200;
  private static final long TIMEOUT_NANOS = 10 * Nanos.MINUTE;

  /** Exceeds every timeout and backoff of a task, and is half of {@code TIMEOUT_NANOS}. */
  private static final long MAX_TASK_DELAY_SECONDS = 300;

  private static final RestoreOptions ALL_CELLS =
      new RestoreOptions(
          "backup", _ -> true, "--all", /* deleteNewer= */ true, /* allowExternalEffects= */ true);

  private final World world;
  private final SeededRandom random;
  private final Fleet fleet;
  private final TaskAttempts provider;
  private final Supplier<Map<CellId, CellState>> cellReader;
  private final List<OrdersEndOnce.Order> orders = new ArrayList<>();
  private final int cartCount;
  private final long meanIntervalNanos;
  private final boolean restores;
  private final boolean discards;
  private CompletableFuture<Void> restore = completedFuture(null);
  private boolean restoredPastCut;
  private boolean stopped;

  /** {@code cellReader} reads all checkout cells from the bucket, at one instant. */
  public CheckoutWorkload(
      World world,
      Fleet fleet,
      TaskAttempts provider,
      Supplier<Map<CellId, CellState>> cellReader) {
    this.world = world;
    this.random = world.random();
    this.fleet = fleet;
    this.provider = provider;
    this.cellReader = cellReader;
    cartCount = (int) random.nextLogUniform(1, 16);
    meanIntervalNanos = random.nextLogUniform(100 * Nanos.MILLISECOND, Nanos.SECOND);
    restores = random.drawChoice(Choice.RESTORED_ORDERS, 0.2);
    discards = !restores && random.drawChoice(Choice.DISCARDED_WORK, 0.2);
  }

  /** With {@code usesHistory}, a restore has its cells from {@link #addPastCut}. */
  public void startOrders(boolean usesHistory) {
    placeOrder();
    if (restores) {
      provider.allowRewind();
      if (!usesHistory) {
        world.queue().schedule(random.nextLong(20 * meanIntervalNanos), this::takeBackup);
      }
    }
  }

  /** Checks the cells of a past time, and may restore them if they have pending work. */
  public void addPastCut(Map<CellId, CellState> cells) {
    if (!discards) {
      new ConsistentCheckouts(cells).checkCut();
    }
    if (restores
        && !restoredPastCut
        && !cells.values().stream().allMatch(CheckoutWorkload::isIdle)
        && random.nextBoolean(0.3)) {
      restoredPastCut = true;
      startRestore(cells);
    }
  }

  /** Waits until every order is answered and no work is pending, and checks the cells. */
  public void finishOrders() {
    stopped = true;
    waitUntil("a restore does not end", restore::isDone);
    waitUntil("an order gets no reply", () -> orders.stream().allMatch(order -> order.answered));
    waitUntil(
        "work stays pending",
        () -> cellReader.get().values().stream().allMatch(CheckoutWorkload::isIdle));
    new OrdersEndOnce(provider, restores, discards).checkOrders(orders, cellReader.get());
  }

  private static boolean isIdle(CellState state) {
    return PendingWork.countBytes(state.data()) == 0
        && Inbox.streamReceipts(state.data()).findAny().isEmpty();
  }

  private void waitUntil(String problem, BooleanSupplier condition) {
    long startNanos = world.queue().getNowNanos();
    while (!condition.getAsBoolean()) {
      if (world.queue().getNowNanos() - startNanos > TIMEOUT_NANOS) {
        throw new InvariantViolation(getClass(), problem, describePendingWork());
      }
      discardMisdatedTasks();
      world.queue().runFor(10 * Nanos.SECOND);
    }
  }

  /**
   * A node that has accepted a {@code Date} from the future, as docs/guarantees.md permits,
   * postpones a task by that error. This discards the tasks whose distant date such an error
   * explains, as an operator would.
   */
  private void discardMisdatedTasks() {
    long nowSeconds = world.getTrueDateSeconds();
    long leadSeconds = world.bucket().getDateErrors().getMaxLeadSeconds(0, nowSeconds);
    if (leadSeconds == 0) {
      return;
    }
    long minDateSeconds = nowSeconds + MAX_TASK_DELAY_SECONDS;
    cellReader
        .get()
        .forEach((cell, state) ->
            Tasks.streamTasks(state.data())
                .filter(task -> task.getDateSeconds() > minDateSeconds)
                .filter(task -> task.getDateSeconds() <= minDateSeconds + leadSeconds)
                .forEach(
                    task -> fleet.sendRequest(buildDiscard(cell, task.getSequence()), _ -> {})));
  }

  private static CellRequest buildDiscard(CellId cell, long sequence) {
    return SystemCommands.buildCommand(cell.type(), cell.id())
        .setDiscardedSequence(sequence)
        .build();
  }

  private String describePendingWork() {
    var text = new StringBuilder("date=" + world.getTrueTime().getEpochSecond());
    Maps.filterValues(cellReader.get(), state -> !isIdle(state))
        .forEach((cell, state) ->
            text.append(
                "%n%s: wakeupDate=%d receiptCount=%d outbox=%s tasks=%s continuations=%s"
                    .formatted(
                        cell.id(),
                        state.wakeupDateSeconds(),
                        Inbox.streamReceipts(state.data()).count(),
                        Outbox.streamEntries(state.data()).toList(),
                        Tasks.streamTasks(state.data()).toList(),
                        Continuations.streamContinuations(state.data()).toList())));
    return text.toString();
  }

  private void placeOrder() {
    if (stopped || orders.size() == MAX_ORDER_COUNT) {
      return;
    }
    List<String> productIds =
        Stream.generate(() -> "product" + random.nextInt(4)).limit(random.nextInt(4)).toList();
    var order =
        new OrdersEndOnce.Order(orders.size(), "cart" + random.nextInt(cartCount), productIds);
    orders.add(order);
    repeatOrder(order);
    if (random.nextBoolean(0.3)) {
      world
          .queue()
          .schedule(
              random.nextLogUniform(Nanos.MILLISECOND, 5 * Nanos.MINUTE), () -> sendOrder(order));
    }
    if (discards) {
      world
          .queue()
          .schedule(random.nextLogUniform(Nanos.MILLISECOND, Nanos.SECOND), this::discardWork);
    }
    world.queue().schedule(random.nextLong(2 * meanIntervalNanos), this::placeOrder);
  }

  private void repeatOrder(OrdersEndOnce.Order order) {
    if (!order.answered) {
      sendOrder(order);
      world
          .queue()
          .schedule(
              random.nextLogUniform(Nanos.SECOND, 20 * Nanos.SECOND), () -> repeatOrder(order));
    }
  }

  private void sendOrder(OrdersEndOnce.Order order) {
    fleet.sendRequest(
        order.request,
        response -> {
          CellError error = response.getError();
          if (response.hasReply()) {
            order.replies.add(response.getReply().getBody().toStringUtf8());
          }
          order.reportedApplied |= response.hasReply() || error.getApplied();
          order.reportedDiscarded |= error.getCode().equals("reply_discarded");
          order.answered |= response.hasReply() || error.getKind() == ErrorKind.OUTCOME_EXPIRED;
          world
              .trace()
              .addToCounter("order " + (response.hasReply() ? "reply" : error.getCode()), 1);
        });
  }

  /** Discards a random entry of what the bucket shows, which may have finished meanwhile. */
  private void discardWork() {
    List<CellRequest> discardRequests = new ArrayList<>();
    cellReader
        .get()
        .forEach((cell, state) ->
            Streams.concat(
                    Outbox.streamEntries(state.data()).map(OutboxEntry::getSequence),
                    Tasks.streamTasks(state.data()).map(StoredTask::getSequence),
                    Continuations.streamContinuations(state.data())
                        .map(stored -> stored.getContinuation().getSequence()))
                .forEach(sequence -> discardRequests.add(buildDiscard(cell, sequence))));
    if (!stopped && !discardRequests.isEmpty()) {
      fleet.sendRequest(random.pickElement(discardRequests), _ -> {});
    }
  }

  private void takeBackup() {
    Map<CellId, CellState> backup = cellReader.get();
    world.queue().schedule(random.nextLong(5 * meanIntervalNanos), () -> startRestore(backup));
  }

  private void startRestore(Map<CellId, CellState> backup) {
    if (stopped) {
      return;
    }
    var target = new SimulatedTarget(world, fleet, /* requestCountUntilCrash= */ Long.MAX_VALUE);
    var listener =
        new RestoreRun.Listener() {
          @Override
          public void onLocked(int cellCount) {}

          @Override
          public void onReplaced(CellId cell, long changedKeyCount) {}

          @Override
          public void onEnded() {
            world.trace().addToCounter("restore finished", 1);
          }
        };
    restore =
        new RestoreRun(
                new RestorePlan(ALL_CELLS, backup::forEach),
                backup::forEach,
                handler -> cellReader.get().forEach(handler),
                _ -> true,
                target,
                new RestoreRecordWriter(target, random),
                listener)
            .restoreCells(/* minNumber= */ 0)
            .whenComplete((_, failure) -> {
              if (failure != null) {
                new NoUnexpectedException(world.queue(), "restore").accept(failure);
              }
            });
  }
}
