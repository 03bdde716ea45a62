package io.cellfleet.server;

import io.netty.util.NetUtil;

/** The ports that a node publishes in its lease. With port 0 they are known only after binding. */
public record BoundPorts(int peerPort, int cellPort, boolean cellPortUsesTls) {
  /** Returns the base URL of the cell API, for clients that reach this node at {@code host}. */
  public String formatCellUrl(String host) {
    return (cellPortUsesTls ? "https://" : "http://")
        + NetUtil.toSocketAddressString(host, cellPort);
  }
}
