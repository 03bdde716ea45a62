package io.cellfleet.simulator.fleet;

import io.cellfleet.core.cell.routing.ClientRequest;
import io.cellfleet.core.cell.subscription.Subscriber;
import io.cellfleet.core.cell.subscription.Subscription;
import io.cellfleet.core.proto.CellError;
import io.cellfleet.core.proto.CellReply;
import io.cellfleet.core.proto.CellResponse;
import io.cellfleet.simulator.environment.FaultKind.Category;
import io.cellfleet.simulator.environment.Nanos;
import io.cellfleet.simulator.environment.NodeProcess;
import io.cellfleet.simulator.environment.World;
import io.cellfleet.simulator.history.Attempt;
import io.cellfleet.simulator.history.CellName;
import io.cellfleet.simulator.history.HistoryChecker;
import io.cellfleet.simulator.history.InvariantViolation;
import io.cellfleet.simulator.history.Operation;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.BiConsumer;

/**
 * Holds subscriptions on every node beside the ordinary traffic, and checks their events.
 *
 * <ul>
 *   <li>Each event passes the history's checks as the reply to a query that started with the
 *       subscription. So it is the model's result at a version that is never lost.
 *   <li>Versions increase within a subscription.
 *   <li>Within 10 s in which the entry node runs with a correct clock, a subscription has an event
 *       that includes each acknowledged write, or has ended.
 *   <li>Without faults, that takes at most 3 s, and no subscription ends.
 * </ul>
 */
final class SubscriptionWorkload implements FleetInvariant {
  private static final long MAX_STALENESS_NANOS = 10 * Nanos.SECOND;
  private static final long MAX_FAULT_FREE_STALENESS_NANOS = 3 * Nanos.SECOND;
  private static final int MAX_STREAMS_PER_PROCESS = 6;

  private final World world;
  private final boolean isFaultFree;
  private final OperationGenerator generator;
  private final HistoryChecker history;
  private final BiConsumer<NodeProcess, CellName> writeSender;

  /** One query for each cell, so that subscribers share it. */
  private final Map<CellName, Operation> queries = new HashMap<>();

  private final Map<CellName, NavigableMap<Long, Long>> acknowledgementNanosByVersion =
      new HashMap<>();
  private final Map<NodeProcess, List<EventStream>> streamsByProcess = new HashMap<>();

  SubscriptionWorkload(
      World world,
      Scenario scenario,
      OperationGenerator generator,
      HistoryChecker history,
      BiConsumer<NodeProcess, CellName> writeSender) {
    this.writeSender = writeSender;
    this.world = world;
    this.isFaultFree = scenario.faultKinds().isEmpty();
    this.generator = generator;
    this.history = history;
  }

  @Override
  public void checkResponse(NodeProcess process, Attempt attempt, CellResponse response) {
    if (attempt.operation().isAcknowledgedBy(response)) {
      NavigableMap<Long, Long> acknowledgements = getAcknowledgements(attempt.operation().cell());
      // An acknowledged write includes the lower versions, so times increase with the version.
      if (acknowledgements.ceilingKey(response.getReply().getVersion()) == null) {
        acknowledgements.put(response.getReply().getVersion(), world.queue().getNowNanos());
      }
    }
  }

  @Override
  public void checkProcess(NodeProcess process) {
    List<EventStream> streams = streamsByProcess.computeIfAbsent(process, _ -> new ArrayList<>());
    if (process.getPhase() == NodeProcess.Phase.STOPPING) {
      // The server ends its streams before it stops the node.
      List.copyOf(streams).forEach(EventStream::cancel);
      return;
    }
    streams.forEach(EventStream::checkStaleness);
    if (streams.size() < MAX_STREAMS_PER_PROCESS) {
      if ((process.isReady() || !isFaultFree) && world.random().nextBoolean(0.2)) {
        openStream(process, streams);
      }
    } else if (world.random().nextBoolean(0.03)) {
      world.random().pickElement(streams).cancel();
    }
  }

  private void openStream(NodeProcess process, List<EventStream> streams) {
    // On an idle cell, no later write hides that one was missed around the registration.
    boolean addsWrites = world.random().nextBoolean(0.3);
    CellName cell =
        addsWrites ? world.random().pickElement(generator.getCells()) : generator.drawCell();
    for (int index = 0; addsWrites && index < 2; index++) {
      world
          .queue()
          .schedule(
              world.random().nextLong(world.maxStoreLatencyNanos()),
              () -> writeSender.accept(process, cell));
    }
    Operation query =
        queries.computeIfAbsent(cell, _ -> generator.createOperation(cell, Operation.Kind.QUERY));
    var stream = new EventStream(process, streams, history.startAttempt(query));
    streams.add(stream);
    world.trace().recordEvent(process.toString(), query.id(), () -> "subscribe " + stream.attempt);
    stream.subscription =
        process
            .getNode()
            .subscribe(
                ClientRequest.of(query.toRequest().toBuilder().setSubscribed(true).build()),
                /* waitedNanos= */ 0,
                stream);
  }

  private NavigableMap<Long, Long> getAcknowledgements(CellName cell) {
    return acknowledgementNanosByVersion.computeIfAbsent(cell, _ -> new TreeMap<>());
  }

  private final class EventStream implements Subscriber {
    final NodeProcess process;
    final List<EventStream> openStreams;
    final Attempt attempt;
    final long startNanos = world.queue().getNowNanos();
    Subscription subscription = Subscription.ENDED;
    long version = -1;

    EventStream(NodeProcess process, List<EventStream> openStreams, Attempt attempt) {
      this.process = process;
      this.openStreams = openStreams;
      this.attempt = attempt;
    }

    @Override
    public void acceptResult(CellReply result) {
      world
          .trace()
          .recordEvent(
              process.toString(),
              result.getVersion(),
              () -> "event " + attempt + " -> version=" + result.getVersion());
      world.trace().addToCounter("subscription events", 1);
      if (!openStreams.contains(this) || result.getVersion() <= version) {
        reportViolation("an event follows a later one or the end");
      }
      version = result.getVersion();
      checkHistory(CellResponse.newBuilder().setReply(result).build());
    }

    @Override
    public void acceptFailure(CellError error) {
      world
          .trace()
          .printLine(process.toString(), () -> "event " + attempt + " -> " + error.getCode());
      world.trace().addToCounter("subscription " + error.getCode(), 1);
      openStreams.remove(this);
      checkHistory(CellResponse.newBuilder().setError(error).build());
      if (isFaultFree
          && process.getPhase() != NodeProcess.Phase.STOPPING
          && !error.getCode().equals("feature_unavailable")
          && process.getFaults().getHealthyNanos(Category.EXIT) > 0) {
        reportViolation("a subscription has ended with code=" + error.getCode());
      }
    }

    void cancel() {
      openStreams.remove(this);
      subscription.cancel();
    }

    void checkStaleness() {
      Map.Entry<Long, Long> missed =
          getAcknowledgements(attempt.operation().cell()).higherEntry(version);
      if (missed == null) {
        return;
      }
      long stalenessNanos =
          Math.min(
              world.queue().getNowNanos() - Math.max(startNanos, missed.getValue()),
              process.getFaults().getHealthyNanos(Category.SUSPENSION, Category.CLOCK));
      boolean hasNoFault = isFaultFree && process.getFaults().getHealthyNanos(Category.EXIT) > 0;
      if (stalenessNanos > (hasNoFault ? MAX_FAULT_FREE_STALENESS_NANOS : MAX_STALENESS_NANOS)) {
        reportViolation("an acknowledged write has no event in time");
      }
    }

    /** Checks in a separate event, where the core cannot catch a violation. */
    private void checkHistory(CellResponse response) {
      world.queue().schedule(0, () -> history.checkResponse(attempt, response));
    }

    private void reportViolation(String problem) {
      String detail = "process=%s %s version=%d".formatted(process, attempt, version);
      world
          .queue()
          .schedule(
              0,
              () -> {
                throw new InvariantViolation(SubscriptionWorkload.class, problem, detail);
              });
    }
  }
}
