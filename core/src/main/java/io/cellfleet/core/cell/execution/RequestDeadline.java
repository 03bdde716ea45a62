package io.cellfleet.core.cell.execution;

import static com.google.common.base.Preconditions.checkState;

import com.google.common.collect.Comparators;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;

/**
 * The deadline of a client's request, which starts when the request reaches the entry node's
 * socket, and the timeouts derived from it. Each stage ends in time for the next one to answer.
 */
public final class RequestDeadline {
  /** Every request is answered within this time. */
  public static final Duration DEADLINE = Duration.ofSeconds(10);

  /** The connection answers 504 by itself if the core has not answered. */
  public static final Duration RESPONSE_TIMEOUT = computePercentage(90);

  /** The core stops waiting for an owner. An owner, too, lets no attempt wait longer. */
  public static final Duration ROUTING_TIMEOUT = computePercentage(75);

  /** A request that has waited longer in its socket or its pipeline is not started. */
  public static final Duration SOCKET_TIMEOUT = computePercentage(50);

  /** The longest wait for the event loop, at the entry node and again at the owner. */
  public static final Duration QUEUE_TIMEOUT = computePercentage(10);

  /**
   * Replaces {@link #QUEUE_TIMEOUT} while few requests are queued, because refusing them would not
   * speed up any other request.
   */
  public static final Duration LIGHT_LOAD_QUEUE_TIMEOUT = computePercentage(30);

  /** No owner runs the request later. Allows for the age and the resolution of the store date. */
  public static final Duration STORE_DATE_TIMEOUT = computePercentage(150);

  static {
    List<Duration> timeouts =
        List.of(
            SOCKET_TIMEOUT.plus(QUEUE_TIMEOUT.multipliedBy(2)),
            ROUTING_TIMEOUT,
            SOCKET_TIMEOUT.plus(LIGHT_LOAD_QUEUE_TIMEOUT),
            RESPONSE_TIMEOUT,
            DEADLINE,
            STORE_DATE_TIMEOUT);
    checkState(
        Comparators.isInStrictOrder(timeouts, Comparator.naturalOrder()),
        "Expected increasing timeouts, got %s",
        timeouts);
  }

  private RequestDeadline() {}

  private static Duration computePercentage(int percent) {
    return DEADLINE.multipliedBy(percent).dividedBy(100);
  }
}
