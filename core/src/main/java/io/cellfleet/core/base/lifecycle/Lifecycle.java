package io.cellfleet.core.base.lifecycle;

import static com.google.common.base.Preconditions.checkState;

import io.cellfleet.core.base.async.TaskScope;
import io.cellfleet.core.spi.NodeEnvironment;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BooleanSupplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The state machine of one incarnation. It is constructed before every subsystem, so any of them
 * can read the state, and add the conditions from which the state is derived.
 *
 * <pre>
 * join:   joining -- markJoined --&gt; joined
 * leave:  RUNNING -- beginDrain --&gt; DRAINING -- beginRetirement --&gt; RETIRING
 * end:    endIncarnation, from any state
 * </pre>
 *
 * <p>The join and the leave are independent, because a drain can begin during the join.
 *
 * <p>Invariant: each transition happens at most once, and none is reversed.
 *
 * <p>Not thread-safe. The node's event loop owns each instance.
 */
public final class Lifecycle {
  private static final Logger logger = LoggerFactory.getLogger(Lifecycle.class);

  private enum LeavePhase {
    RUNNING,
    DRAINING,
    RETIRING
  }

  private record UnreadyCondition(NodeState state, BooleanSupplier condition) {}

  private final TaskScope scope;
  private final String incarnation;
  private final Runnable endHandler;
  private final List<Runnable> joinTasks = new ArrayList<>();
  private final List<UnreadyCondition> unreadyConditions = new ArrayList<>();
  private final List<BooleanSupplier> servingConditions = new ArrayList<>();
  private final List<BooleanSupplier> drainedConditions = new ArrayList<>();
  private final List<BooleanSupplier> retirementConditions = new ArrayList<>();
  private boolean joined;
  private LeavePhase leavePhase = LeavePhase.RUNNING;
  private boolean ended;

  /** Calls {@code endHandler} once, when the incarnation is fenced, has failed or has retired. */
  public Lifecycle(NodeEnvironment environment, Runnable endHandler) {
    this.endHandler = endHandler;
    scope =
        new TaskScope(
            environment,
            failure -> {
              environment.invariantViolationHandler().accept(failure);
              endIncarnation("of an unexpected " + failure);
            });
    incarnation = scope.generateId();
  }

  /** Returns the scope that closes when the incarnation ends. */
  public TaskScope getScope() {
    return scope;
  }

  public String getIncarnation() {
    return incarnation;
  }

  /**
   * Runs {@code task} in the last step of the join, after the tasks that were added before it.
   * Subsystems start their timers this way, because no constructor may start one.
   */
  public void runAfterJoin(Runnable task) {
    checkState(!joined, "Incarnation %s has already joined", incarnation);
    joinTasks.add(task);
  }

  /**
   * Replaces {@link NodeState#READY} by {@code state} while {@code condition} is true. Of several
   * true conditions, the one that was added first applies.
   */
  public void addUnreadyCondition(NodeState state, BooleanSupplier condition) {
    unreadyConditions.add(new UnreadyCondition(state, condition));
  }

  /**
   * While {@code condition} is false, the node refuses its clients' requests and reports {@link
   * NodeState#STARTING} to operators. To its peers it is ready.
   */
  public void addServingCondition(BooleanSupplier condition) {
    servingConditions.add(condition);
  }

  /** A draining node reaches {@link NodeState#DRAINED} only while {@code condition} is true. */
  public void addDrainedCondition(BooleanSupplier condition) {
    drainedConditions.add(condition);
  }

  /** A drained node retires its lease only while {@code condition} is true. */
  public void addRetirementCondition(BooleanSupplier condition) {
    retirementConditions.add(condition);
  }

  public void markJoined() {
    checkState(!joined, "Incarnation %s has already joined", incarnation);
    joined = true;
    joinTasks.forEach(Runnable::run);
  }

  public void beginDrain() {
    changeLeavePhase(LeavePhase.RUNNING, LeavePhase.DRAINING);
  }

  public void beginRetirement() {
    changeLeavePhase(LeavePhase.DRAINING, LeavePhase.RETIRING);
  }

  /** Closes the scope, unless it has ended before. {@code reason} follows "because" in the log. */
  public void endIncarnation(String reason) {
    if (!ended) {
      ended = true;
      logger.info("Incarnation {} ends because {}", incarnation, reason);
      scope.close();
      endHandler.run();
    }
  }

  public NodeState getState() {
    if (isDraining()) {
      return areAllTrue(drainedConditions) ? NodeState.DRAINED : NodeState.DRAINING;
    }
    if (!joined) {
      return NodeState.STARTING;
    }
    for (UnreadyCondition unready : unreadyConditions) {
      if (unready.condition().getAsBoolean()) {
        return unready.state();
      }
    }
    return NodeState.READY;
  }

  /** Returns the state for load balancers and operators; see {@link #addServingCondition}. */
  public NodeState getReportedState() {
    NodeState state = getState();
    return state == NodeState.READY && !areAllTrue(servingConditions) ? NodeState.STARTING : state;
  }

  public boolean isJoined() {
    return joined;
  }

  public boolean isReady() {
    return getState() == NodeState.READY;
  }

  /** Returns whether a drain has begun. It stays true once the node is drained or retiring. */
  public boolean isDraining() {
    return leavePhase != LeavePhase.RUNNING;
  }

  public boolean isDrained() {
    return getState() == NodeState.DRAINED;
  }

  public boolean isRetiring() {
    return leavePhase == LeavePhase.RETIRING;
  }

  /** Returns whether the node has to give up its shards, which its peers can serve better. */
  public boolean isReleasingShards() {
    NodeState state = getState();
    return state == NodeState.DRAINING
        || state == NodeState.ISOLATED
        || state == NodeState.WRONG_DATE;
  }

  /** A retiring incarnation forwards requests until it is drained, and then accepts no more. */
  public boolean isAcceptingRequests() {
    return joined && areAllTrue(servingConditions) && !(isRetiring() && isDrained());
  }

  /** Returns whether the lease can be retired without interrupting any work. */
  public boolean canRetireLease() {
    return joined && isDrained() && areAllTrue(retirementConditions);
  }

  private void changeLeavePhase(LeavePhase expected, LeavePhase next) {
    checkState(
        leavePhase == expected,
        "Incarnation %s cannot enter phase %s from %s, expected %s",
        incarnation,
        next,
        leavePhase,
        expected);
    leavePhase = next;
  }

  /** Uses no stream, because every request calls it. */
  private static boolean areAllTrue(List<BooleanSupplier> conditions) {
    for (BooleanSupplier condition : conditions) {
      if (!condition.getAsBoolean()) {
        return false;
      }
    }
    return true;
  }
}
