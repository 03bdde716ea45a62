package io.cellfleet.core.base.trace;

import com.google.common.base.Ascii;
import com.google.common.collect.ImmutableList;

/**
 * A part of a request's time. Each is a duration on one machine's clock, or the difference of two
 * such durations, so no two clocks are compared.
 *
 * <p>The order is part of the peer protocol, so a new stage goes at the end.
 */
public enum Stage {
  /** On the entry node, from the socket to the router and back. */
  ENTRY,
  /** The round trip to the owner, without the owner's time. */
  FORWARD,
  /** On the owner: the admission queue, the cell's earlier commands, and the next log batch. */
  QUEUE,
  /** The round trip to a worker thread, and the method itself. */
  CODE,
  /** The round trip to the log's writer, without the writer's time. */
  LOG_HOP,
  /** On the log's writer, until the store has confirmed the record. */
  STORE,
  /** The confirmation of ownership for a response that has no record. */
  READ_CHECK,
  /** The wait for a log that did not answer. */
  WRITER_CHANGE,
  /** The wait for a frozen shard, and attempts that were redirected. */
  HANDOFF,
  /** The wait for a reachable owner with a live lease, and attempts without an answer. */
  RECOVERY,
  /** The cell's load from the bucket. */
  LOAD,
  /** The upload of a large change. */
  UPLOAD,
  /** The wait for the calls, tasks and handlers of a deferred reply. */
  DEFERRED_REPLY;

  public static final ImmutableList<Stage> ALL = ImmutableList.copyOf(values());

  private final String label = Ascii.toLowerCase(name());

  /** Returns the name in metrics, headers and log lines. */
  public String getLabel() {
    return label;
  }
}
