package io.cellfleet.core.cluster.membership;

import io.cellfleet.core.base.async.TaskScope;
import io.cellfleet.core.base.time.ClockReading;
import io.cellfleet.core.base.time.StoreClock;
import io.cellfleet.core.proto.NodeStatus;
import java.time.Duration;
import java.util.HashSet;
import java.util.OptionalLong;
import java.util.Set;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Exchanges wall clocks in statuses, so that {@link StoreClock} can check the store's {@code Date},
 * and decides when this node must give up its shards because only its {@code Date} is wrong.
 *
 * <p>If most nodes see a disputed {@code Date}, no peer could serve a shard better. Each node then
 * keeps its shards, and refuses only the methods that read the time.
 *
 * <p>Not thread-safe. The node's event loop owns each instance.
 */
public final class DateMonitor {
  private static final Logger logger = LoggerFactory.getLogger(DateMonitor.class);

  private static final Duration CHECK_INTERVAL = Duration.ofMillis(500);

  /**
   * When the {@code Date} jumps for all nodes, each learns within this time that it is not alone.
   */
  private static final Duration MIN_OUTLIER_DURATION = Duration.ofSeconds(5);

  private final TaskScope scope;
  private final StoreClock clock;
  private final Membership membership;
  private final StatusExchange statuses;

  /** The incarnations of the members whose responses have no wall clock, as in release 0.3.0. */
  private final Set<String> nonVoters = new HashSet<>();

  /**
   * The latest check at which this node was no outlier. Empty if it has been one since its join.
   */
  private OptionalLong agreementNanos = OptionalLong.empty();

  private boolean wrongDate;
  private boolean disputeLogged;

  /** The fleet's time at the latest check that found a wrong date, or 0. */
  private long wrongDateSeconds;

  public DateMonitor(
      TaskScope scope, StoreClock clock, Membership membership, StatusExchange statuses) {
    this.scope = scope;
    this.clock = clock;
    this.membership = membership;
    this.statuses = statuses;
    statuses.addExchangeObserver(this::startSample);
    clock.clearWallClocks();
    membership.addDepartureListener(lease -> {
      nonVoters.remove(lease.getIncarnation());
      clock.removeWallClock(lease.getIncarnation());
    });
  }

  /** Returns whether this node must own no shard, because its peers see a better {@code Date}. */
  public boolean hasWrongDate() {
    return wrongDate;
  }

  /** Must follow the first exchange of statuses. */
  public void startTimers() {
    checkDate();
    scope.repeat(CHECK_INTERVAL, this::checkDate);
  }

  /**
   * Returns the handler for the response to a status request that is sent to {@code member} now.
   */
  private Consumer<NodeStatus> startSample(Member member) {
    ClockReading requestReading = clock.readLocalClocks();
    return status -> {
      if (membership.findMember(member.getIncarnation()) == null) {
        return;
      }
      if (!status.hasWallMillis()) {
        nonVoters.add(member.getIncarnation());
      } else {
        nonVoters.remove(member.getIncarnation());
        clock.observeWallClock(
            member.getIncarnation(),
            status.getWallMillis(),
            status.getDateDisputed(),
            requestReading);
      }
    };
  }

  /**
   * Adds this node's wall clock and its result to {@code status}. To its peers, a node with a wrong
   * date is isolated: they do not wait for it to claim shards, and may return its shards
   * afterwards.
   */
  public void addStatusFields(NodeStatus.Builder status) {
    status
        .setWallMillis(scope.readWallMillis())
        .setDateDisputed(clock.isDisputed())
        .setIsolationDateSeconds(Math.max(status.getIsolationDateSeconds(), wrongDateSeconds));
  }

  private void checkDate() {
    clock.recountVote();
    clock.retainMajority(membership.getMembers().size() - nonVoters.size());
    logDispute();
    if (!clock.isOutlier()) {
      agreementNanos = OptionalLong.of(scope.readNanos());
    }
    boolean previous = wrongDate;
    wrongDate =
        agreementNanos.isEmpty()
            || scope.hasElapsed(agreementNanos.getAsLong(), MIN_OUTLIER_DURATION);
    if (wrongDate) {
      wrongDateSeconds = clock.getLatestSeconds();
    }
    // The periodic statuses replace too few samples of a large fleet within MIN_OUTLIER_DURATION.
    if (wrongDate != previous || (clock.isOutlier() && !wrongDate)) {
      statuses.announceChange();
    }
  }

  private void logDispute() {
    if (clock.isDisputed() == disputeLogged) {
      return;
    }
    disputeLogged = clock.isDisputed();
    if (disputeLogged) {
      logger.error(
          "The store's Date header differs from the wall clocks of most nodes by leadSeconds={}."
              + " Methods that read the time get time_unavailable. Check the clocks of the store,"
              + " of any gateway in front of it, and of the nodes",
          clock.getDateLeadSeconds());
    } else {
      logger.info("The store's Date header is no longer disputed");
    }
  }
}
