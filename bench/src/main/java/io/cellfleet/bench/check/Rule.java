package io.cellfleet.bench.check;

/** A property that the checker verifies, and the number of the promise that depends on it. */
public enum Rule {
  /** No two acknowledged commands have the same version. */
  UNIQUE_VERSION(1),
  /** The read-back has the latest version and the model's content. */
  READ_BACK_STATE(1),
  /** The read-back covers every entry of every cell. */
  READ_BACK_COVERAGE(1),
  /** Every version belongs to one command that was acknowledged or has an unknown outcome. */
  GAPLESS_VERSIONS(2),
  /** A write is ordered after everything that was answered before it began. */
  WRITE_ORDER(2),
  /** A read reflects everything that was answered before it began. */
  READ_ORDER(2),
  /** A response equals the model's at its version. */
  MODEL_RESPONSE(2),
  /** A repeat of an acknowledged command gets the first status, version and body. */
  EXACTLY_ONCE(2),
  /** Versions increase within a stream, and do not decrease from one connection to the next. */
  EVENT_ORDER(2),
  /** The generation decreases neither along the version order nor in real time. */
  GENERATION_ORDER(3),
  /** A generation has one owner. */
  SINGLE_OWNER(3),
  /** An attempt that was refused or never sent has no effect. */
  REFUSAL_NOT_APPLIED(4),
  /** No read is served under a generation whose successor had already answered. */
  CURRENT_OWNER_READ(4),
  /** A running node answers every attempt within 10 s. */
  RESPONSE_DEADLINE(4),
  /** Within 10 s of a write, a running node has sent its result or has closed the stream. */
  EVENT_DEADLINE(4),
  /** A valid request gets 200, 409, 429, 503 or 504, the first two with the cell headers. */
  PERMITTED_STATUS(4),
  /** Cell code answers some request of the history, and some request of its load. */
  SOME_REQUEST_SERVED(4),
  /** After SIGTERM a node releases its cells and exits within 40 s. */
  DRAIN_DEADLINE(5),
  /** A node exits only after SIGTERM, and with code 0. */
  CLEAN_EXIT(5),
  /** A node is ready only while it has a lease that it can renew. */
  READY_WITH_LEASE(5),
  /** A running node is not ready 3 s after a peer has fenced its lease. */
  UNREADY_DEADLINE(5);

  final int promiseNumber;

  Rule(int promiseNumber) {
    this.promiseNumber = promiseNumber;
  }
}
