package io.cellfleet.bench.history;

/** The kinds of {@link Event}, with the meaning of their {@code detail}. */
public enum EventType {
  /** The nodes run workerd, which exposes no generation and has other deadlines. */
  WORKERD_SELECTED,
  /** All generators of a partitioned run passed the start barrier: time 0 of its report. */
  PARTITIONS_STARTED,
  /** The detail is the step's text; the counters are cumulative. */
  STEP_STARTED,
  STEP_ENDED,
  /** The node's process was started. */
  STARTED,
  /** SIGTERM was sent. */
  TERMINATED,
  /** A node without process control was first seen draining. */
  DRAINING,
  /** During a drain, the node reported that it owns no shard. */
  DRAINED,
  /** The process ended without SIGKILL from the harness. The detail is its exit code. */
  EXITED,
  KILLED,
  PAUSED,
  RESUMED,
  /** The detail is the fault's name. The events of nodes that fail together have the same time. */
  FAULT_STARTED,
  FAULT_ENDED,
  /** The store refuses all requests of the node, or of all nodes. */
  STORE_CUT,
  /** The store fails a share of all requests. */
  STORE_DEGRADED,
  STORE_RESTORED,
  /** The detail of both is the node's admin URL. */
  READY,
  UNREADY,
  /** A probe of a remote node lost its connection. The time is that of its last answer. */
  UNREACHABLE,
  /** Likewise, but the probe timed out, so the process may only be slow or paused. */
  UNRESPONSIVE,
  /** The node reported a new incarnation, which is the detail. */
  INCARNATION,
  /** The lease of the incarnation in the detail existed when it first reported ready. */
  LEASE_FOUND,
  LEASE_MISSING,
  /** The lease of the ready incarnation in the detail was first seen to have ended. */
  LEASE_ENDED,
  /** A later probe found that incarnation ready. The time is that of the probe's start. */
  READY_AFTER_LEASE,
  /** The node's shards changed. The detail lists all of them, separated by spaces. */
  SHARDS,
  /** Every cell has been read in full. */
  READ_BACK_COMPLETED
}
