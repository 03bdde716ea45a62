package io.cellfleet.bench.network;

/** The peer traffic that is held between the isolated nodes and the others. */
public enum Cut {
  ALL_TRAFFIC,
  INBOUND_CONNECTIONS,
  OUTBOUND_CONNECTIONS,
  SENT_BYTES,
  RECEIVED_BYTES
}
