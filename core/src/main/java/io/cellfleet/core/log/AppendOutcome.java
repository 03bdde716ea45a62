package io.cellfleet.core.log;

/** How a log's writer answers an append. Its client learns only whether it is {@link #DURABLE}. */
enum AppendOutcome {
  DURABLE,
  /** The log holds too many bytes to accept more. */
  OVERLOADED,
  /** A recovery of the client has begun. */
  CLIENT_FENCED,
  /** The log is sealed or stopped. */
  NOT_LOGGED,
  /** The request was a probe, which has nothing to log. */
  PROBE_ANSWERED
}
