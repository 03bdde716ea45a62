package io.cellfleet.simulator;

import io.cellfleet.core.proto.CellRequest;
import io.cellfleet.core.spi.ExecutionResult;
import io.cellfleet.core.spi.StateSnapshot;
import io.cellfleet.core.spi.TaskExecutor;
import io.cellfleet.simulator.checkout.CheckoutCell;
import io.cellfleet.simulator.checkout.CheckoutWorkload;
import io.cellfleet.simulator.checkout.TaskAttempts;
import io.cellfleet.simulator.environment.CellCode;
import io.cellfleet.simulator.environment.Choice;
import io.cellfleet.simulator.environment.EventLoop;
import io.cellfleet.simulator.environment.EventQueue;
import io.cellfleet.simulator.environment.FaultKind;
import io.cellfleet.simulator.environment.Nanos;
import io.cellfleet.simulator.environment.NoUnexpectedException;
import io.cellfleet.simulator.environment.NodeProcess;
import io.cellfleet.simulator.environment.SeededRandom;
import io.cellfleet.simulator.environment.Trace;
import io.cellfleet.simulator.environment.TraceAppender;
import io.cellfleet.simulator.environment.World;
import io.cellfleet.simulator.fault.DeliveryFaults;
import io.cellfleet.simulator.fault.FaultInjector;
import io.cellfleet.simulator.fault.Finalization;
import io.cellfleet.simulator.fault.ObjectCorruption;
import io.cellfleet.simulator.fleet.Clients;
import io.cellfleet.simulator.fleet.Fleet;
import io.cellfleet.simulator.fleet.NodeFactory;
import io.cellfleet.simulator.fleet.Operator;
import io.cellfleet.simulator.fleet.Scenario;
import io.cellfleet.simulator.history.InvariantViolation;
import io.cellfleet.simulator.history.Operation;
import io.cellfleet.simulator.history.TestCell;
import io.cellfleet.simulator.invariant.AccurateCorruptionErrors;
import io.cellfleet.simulator.invariant.BoundedBucketGrowth;
import io.cellfleet.simulator.invariant.BoundedOwnershipRecords;
import io.cellfleet.simulator.invariant.Convergence;
import io.cellfleet.simulator.invariant.DrainDeadline;
import io.cellfleet.simulator.invariant.FailoverDeadline;
import io.cellfleet.simulator.invariant.FormatOrder;
import io.cellfleet.simulator.invariant.HealthyNodeNeverFenced;
import io.cellfleet.simulator.invariant.InitialDates;
import io.cellfleet.simulator.invariant.MutableKeysNeverDeleted;
import io.cellfleet.simulator.invariant.NoFailureWithoutFault;
import io.cellfleet.simulator.invariant.ReadyOnlyWithLiveLease;
import io.cellfleet.simulator.invariant.ReferencedObjectsNeverDeleted;
import io.cellfleet.simulator.invariant.ResponseDeadline;
import io.cellfleet.simulator.messaging.ScriptCell;
import io.cellfleet.simulator.restore.RestoreWorkload;
import io.cellfleet.simulator.restore.StockCell;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * One seed's run: traffic with faults and operator actions, convergence, then a crash of every node
 * and a read of every cell from new nodes.
 *
 * <p>Invariant: the seed, the mode and the focus determine every event.
 */
public final class Simulation {
  private final World world;
  private final Scenario scenario;
  private final Fleet fleet;
  private final Clients clients;
  private final Operator operator;
  private final FaultInjector faultInjector;
  private final ObjectCorruption corruption;
  private final Finalization finalization;
  private final Convergence convergence;
  private final BoundedBucketGrowth bucketGrowth;
  private final ScriptCell scriptCell;
  private final TaskAttempts taskAttempts;

  private Simulation(
      EventQueue queue,
      Trace trace,
      Scenario.Mode mode,
      Scenario scenario,
      NodeFactory nodeFactory) {
    this.scenario = scenario;
    world = World.create(queue, trace, scenario.listPageSize(), scenario.maxStoreLatencyNanos());
    corruption = new ObjectCorruption(world);
    bucketGrowth = new BoundedBucketGrowth(world);
    var invariants =
        new ArrayList<>(
            List.of(
                new ResponseDeadline(queue),
                new DrainDeadline(queue, world.bucket()),
                new ReadyOnlyWithLiveLease(queue),
                new HealthyNodeNeverFenced(),
                new MutableKeysNeverDeleted(),
                new ReferencedObjectsNeverDeleted(world, corruption),
                new BoundedOwnershipRecords(),
                new FormatOrder(),
                new AccurateCorruptionErrors(corruption),
                bucketGrowth,
                new InitialDates(world)));
    if (scenario.faultKinds().isEmpty()) {
      invariants.add(new NoFailureWithoutFault());
    }
    var testCell = new TestCell();
    scriptCell = new ScriptCell(world::getTrueTime, line -> trace.printLine("script", line));
    taskAttempts = new TaskAttempts(world, /* faultFree= */ scenario.faultKinds().isEmpty());
    var checkoutCell = new CheckoutCell(world.random());
    CellCode cellCode =
        new CellCode() {
          @Override
          public TaskExecutor createTaskExecutor(EventLoop loop) {
            return mode.usesCalls() ? taskAttempts.createExecutor(loop) : TaskExecutor.NONE;
          }

          @Override
          public ExecutionResult execute(CellRequest request, StateSnapshot state) {
            return switch (request.getType()) {
              case CheckoutCell.TYPE -> checkoutCell.execute(request, state);
              case ScriptCell.TYPE -> scriptCell.execute(request, state);
              case StockCell.TYPE -> StockCell.execute(request, state);
              default -> testCell.execute(request, state);
            };
          }
        };
    fleet = new Fleet(world, scenario, nodeFactory, cellCode, invariants);
    clients = new Clients(world, scenario, fleet, testCell, invariants);
    operator = new Operator(world, scenario, fleet, invariants);
    faultInjector = new FaultInjector(world, fleet, operator, clients, corruption);
    finalization = new Finalization(world, fleet, operator, faultInjector);
    convergence = new Convergence(queue, fleet, clients);
  }

  /** Runs one seed, and passes each line of its trace to {@code traceOutput} if that is given. */
  static SeedResult runSeed(
      long seed,
      Scenario.Mode mode,
      NodeFactory nodeFactory,
      @Nullable Consumer<String> traceOutput) {
    return runSeed(seed, mode, Set.of(), nodeFactory, traceOutput);
  }

  public static SeedResult runSeed(
      long seed,
      Scenario.Mode mode,
      Set<Choice> focus,
      NodeFactory nodeFactory,
      @Nullable Consumer<String> traceOutput) {
    var queue = new EventQueue(seed);
    queue.getRandom().setFocus(focus);
    var trace = new Trace(queue, traceOutput);
    if (traceOutput == null) {
      TraceAppender.disableLogging();
    } else {
      TraceAppender.enableLogging(trace);
    }
    Scenario scenario = Scenario.drawScenario(mode, queue.getRandom());
    trace.printLine("phase", () -> "start seed=" + seed + " " + scenario);
    InvariantViolation violation = null;
    try {
      new Simulation(queue, trace, mode, scenario, nodeFactory).runPhases(mode);
    } catch (InvariantViolation e) {
      violation = e;
    } catch (RuntimeException | AssertionError | StackOverflowError e) {
      violation = NoUnexpectedException.createViolation(e, "uncaught");
    }
    return new SeedResult(
        seed,
        mode,
        focus,
        queue.getNowNanos(),
        trace.getHash(),
        trace.getCounters(),
        Optional.ofNullable(violation));
  }

  private void runPhases(Scenario.Mode mode) {
    startNodes(scenario.nodeCount());
    if (scenario.faultKinds().isEmpty() || world.random().nextBoolean(0.8)) {
      convergence.waitUntilNodesAreReady();
    }
    clients.startTraffic();
    if (mode == Scenario.Mode.SUBSCRIPTIONS) {
      clients.startSubscriptions();
    }
    switch (mode) {
      case MESSAGING -> runMessagingPhases();
      case HISTORY -> runHistoryPhases();
      case RESTORE -> runRestorePhases();
      case CHECKOUT, CHECKOUT_HISTORY -> runCheckoutPhases(mode == Scenario.Mode.CHECKOUT_HISTORY);
      default -> {
        // In a long run, replies expire while the faults go on.
        long endNanos =
            world.random().drawChoice(Choice.LONG_RUN, 0.15)
                ? world.queue().getNowNanos() + 6 * Nanos.MINUTE
                : 0;
        do {
          runActions();
        } while (world.queue().getNowNanos() < endNanos);
        checkConvergence();
      }
    }
    checkDurability();
  }

  private void runMessagingPhases() {
    SeededRandom random = world.random();
    var workload = new MessagingWorkload(world, scriptCell);
    clients.setAttemptListener(workload::drawRequest);
    Runnable stopBackups =
        random.drawChoice(Choice.BACKUPS, 0.4) ? workload.startBackups() : () -> {};
    runActions();
    if (!scenario.faultKinds().isEmpty() && random.drawChoice(Choice.DELIVERY_FAULT, 0.3)) {
      fleet
          .pickProcess(NodeProcess::isReady)
          .ifPresent(new DeliveryFaults(world, fleet, scriptCell, faultInjector)::runFault);
    }
    checkConvergence();
    clients.stopTraffic();
    clients.setAttemptListener(_ -> {});
    stopBackups.run();
    if (random.drawChoice(Choice.FULL_RESTART, 0.5) && !random.isForced(Choice.NO_RESTART)) {
      if (random.nextBoolean(0.3)) {
        stopEveryNode();
      }
      Runnable endFault = crashEveryNode();
      // A request that has left its process still takes effect.
      world.queue().runFor(2 * World.MAX_DELAY_NANOS);
      workload.checkStoredCells();
      endFault.run();
      startNodes(random.nextInt(1, 4));
      convergence.waitUntilNodesAreReady();
    }
    workload.waitUntilQuiescent();
    if (random.drawChoice(Choice.PURGE_CHECK, 0.3)) {
      workload.checkPurge();
    }
  }

  private void runHistoryPhases() {
    SeededRandom random = world.random();
    var workload = new MessagingWorkload(world, scriptCell);
    HistoryWorkload history = workload.createHistoryWorkload(scenario.faultKinds().isEmpty());
    clients.setAttemptListener(workload::drawRequest);
    convergence.waitUntilNodesAreReady();
    history.startHistory();
    if (random.nextBoolean(0.7)) {
      history.waitUntilReadable();
    }
    runActions();
    checkConvergence();
    clients.stopTraffic();
    clients.setAttemptListener(_ -> {});
    if (random.nextBoolean(0.3)) {
      crashEveryNode().run();
      startNodes(random.nextInt(1, 4));
      convergence.waitUntilNodesAreReady();
    }
    workload.waitUntilQuiescent();
    history.finishHistory();
    if (random.drawChoice(Choice.PURGE_CHECK, 0.1)) {
      world.queue().runFor(history.getErasureDelayNanos());
      workload.checkPurge();
    }
  }

  private void runRestorePhases() {
    convergence.waitUntilNodesAreReady();
    var workload =
        new RestoreWorkload(
            world, fleet, () -> StoredCells.readCells(world.bucket(), StockCell.TYPE));
    workload.startCycles();
    runActions();
    checkConvergence();
    clients.stopTraffic();
    workload.finishRestores();
  }

  private void runCheckoutPhases(boolean usesHistory) {
    convergence.waitUntilNodesAreReady();
    var workload =
        new CheckoutWorkload(
            world,
            fleet,
            taskAttempts,
            () -> StoredCells.readCells(world.bucket(), CheckoutCell.TYPE));
    Optional<PastCheckouts> cuts =
        usesHistory
            ? Optional.of(new PastCheckouts(world, workload::addPastCut))
            : Optional.empty();
    cuts.ifPresent(PastCheckouts::startCuts);
    workload.startOrders(usesHistory);
    runActions();
    checkConvergence();
    clients.stopTraffic();
    workload.finishOrders();
    cuts.ifPresent(PastCheckouts::stopCuts);
  }

  private void stopEveryNode() {
    // The requests in progress must finish while their cells have owners.
    world.queue().runFor(2 * Nanos.MINUTE);
    fleet
        .getServingProcesses()
        .forEach(process -> operator.terminateNode(process, 0, /* restart= */ false));
    convergence.waitUntilOperatorIsIdle(operator);
  }

  /** The result ends the fault. */
  private Runnable crashEveryNode() {
    Runnable endFault = world.faults().startFault(FaultKind.CRASH_ALL, 1);
    fleet
        .getProcesses()
        .forEach(process -> fleet.endProcess(process, /* silent= */ world.random().nextBoolean()));
    return endFault;
  }

  private void runActions() {
    List<FaultKind> faultKinds = List.copyOf(scenario.faultKinds());
    // A fifth of the fleets that postpone their finalization end without it.
    int finalizationIndex =
        scenario.startsFinalized()
            ? -1
            : world.random().nextInt(scenario.actionCount() * 5 / 4 + 1);
    for (int index = 0; index < scenario.actionCount(); index++) {
      if (index == finalizationIndex) {
        finalization.startFinalization(/* addsFaults= */ !faultKinds.isEmpty());
      }
      world
          .queue()
          .runFor(
              world
                  .random()
                  .nextLogUniform(50 * Nanos.MILLISECOND, scenario.maxActionIntervalNanos()));
      if (faultKinds.isEmpty() || world.random().nextBoolean(0.25)) {
        operator.startRandomAction();
      } else {
        faultInjector.injectFault(world.random().pickElement(faultKinds));
      }
    }
    world.queue().runFor(world.random().nextLong(10 * Nanos.SECOND));
  }

  private void checkConvergence() {
    world.trace().printLine("phase", () -> "faults stop");
    faultInjector.stopFaults();
    if (fleet.getServingProcesses().isEmpty()) {
      fleet.addNode();
    }
    world.trace().printLine("phase", () -> "write every cell");
    convergence.waitUntilFleetServes(Operation.Kind.WRITE);
    convergence.waitUntilOperatorIsIdle(operator);
    // Without traffic the final crash finds only checkpoints; with traffic it also finds log tails.
    if (!scenario.soak() && world.random().nextBoolean()) {
      clients.stopTraffic();
      // The most delayed messages arrive after idempotency keys expire and garbage is collected.
      if (world.random().nextBoolean(0.25)) {
        world.queue().runFor(World.MAX_DELAY_NANOS);
      }
    }
    if (corruption.getDamagedKeys().isEmpty()) {
      finalization.waitUntilUpgraded();
    }
    world.trace().printLine("phase", () -> "wait for stable ownership");
    convergence.waitUntilOwnershipIsStable();
    new FailoverDeadline(world, fleet, clients, faultInjector).runFailover(scenario);
    convergence.waitUntilNodesAreReady();
    if (scenario.soak() && corruption.getDamagedKeys().isEmpty()) {
      world.trace().printLine("phase", () -> "soak");
      bucketGrowth.runSoak();
    }
  }

  private void checkDurability() {
    world.trace().printLine("phase", () -> "crash every node and read every cell");
    clients.stopTraffic();
    crashEveryNode();
    if (scenario.faultKinds().contains(FaultKind.OBJECT_CORRUPTION)
        && corruption.getDamagedKeys().isEmpty()) {
      corruption.damageObject();
    }
    startNodes(world.random().nextInt(1, 4));
    convergence.waitUntilFleetServes(Operation.Kind.QUERY);
    clients.repeatOldCommands();
    world.queue().runFor(3 * Nanos.SECOND);
    convergence.waitUntilFleetServes(Operation.Kind.QUERY);
  }

  private void startNodes(int nodeCount) {
    for (int index = 0; index < nodeCount; index++) {
      fleet.addNode();
    }
  }
}
