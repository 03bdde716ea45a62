package io.cellfleet.cli.dev;

import static io.cellfleet.cli.converter.SocketAddressConverter.LOOPBACK_HOST;

import io.cellfleet.cli.CommandException;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.URI;

/** The loopback addresses of a development fleet: one block of 100 ports per kind of listener. */
public record DevPorts(int basePort, int nodeCount) {
  private static final int BLOCK_SIZE = 100;
  private static final int STORE_OFFSET = 3 * BLOCK_SIZE;
  private static final int SHOP_OFFSET = STORE_OFFSET + 1;
  private static final int MAX_BASE_PORT = 65_535 - SHOP_OFFSET;

  public DevPorts {
    checkRange("--nodes", nodeCount, BLOCK_SIZE);
    checkRange("--port", basePort, MAX_BASE_PORT);
  }

  public URI getCellUrl(int nodeIndex) {
    return createUrl(nodeIndex);
  }

  public URI getPeerUrl(int nodeIndex) {
    return createUrl(BLOCK_SIZE + nodeIndex);
  }

  public URI getAdminUrl(int nodeIndex) {
    return createUrl(2 * BLOCK_SIZE + nodeIndex);
  }

  public URI getShopUrl() {
    return createUrl(SHOP_OFFSET);
  }

  URI getStoreUrl() {
    return createUrl(STORE_OFFSET);
  }

  /** Throws if a port is in use, so that no readiness probe can reach another program. */
  public void checkAvailability() {
    for (int nodeIndex = 0; nodeIndex < nodeCount; nodeIndex++) {
      checkBindable(getCellUrl(nodeIndex), "the cell API of node-" + nodeIndex);
      checkBindable(getPeerUrl(nodeIndex), "the peer listener of node-" + nodeIndex);
      checkBindable(getAdminUrl(nodeIndex), "the admin API of node-" + nodeIndex);
    }
    checkBindable(getStoreUrl(), "the store");
    checkBindable(getShopUrl(), "the example shop");
  }

  private URI createUrl(int portOffset) {
    return URI.create("http://" + LOOPBACK_HOST + ":" + (basePort + portOffset));
  }

  private static void checkBindable(URI url, String purpose) {
    try (ServerSocket socket = new ServerSocket()) {
      socket.bind(new InetSocketAddress(url.getHost(), url.getPort()));
    } catch (IOException failure) {
      throw new CommandException(
          "cannot listen on %s for %s: %s. Choose another --port."
              .formatted(url.getAuthority(), purpose, failure.getMessage()),
          failure);
    }
  }

  private static void checkRange(String flag, int value, int maximum) {
    if (value < 1 || value > maximum) {
      throw new CommandException("%s is %d, expected 1 to %d".formatted(flag, value, maximum));
    }
  }
}
