package io.cellfleet.server;

import io.cellfleet.core.base.tenant.Tenants;
import io.cellfleet.server.http.ApiCertificate;
import io.cellfleet.server.http.BearerToken;
import io.cellfleet.server.http.BrowserApi;
import io.cellfleet.server.http.Dashboard;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The settings of a node's listeners. Port 0 selects a free port.
 *
 * @param metricsToken is accepted for {@code /metrics} only, beside {@code adminToken}
 * @param shutdownDelay the least time for which the node serves after it stops being ready. With
 *     zero, it does not wait for traffic to cease either. Null selects the default of {@link
 *     ShutdownDelay}
 * @param pauseThreshold a longer pause of the event loop closes all connections
 * @param shedsLoad whether the node refuses requests when it lacks CPU time
 * @param certificate makes the cell and admin listeners serve HTTPS
 * @param dashboard the page on the admin listener
 */
public record ServerConfig(
    InetSocketAddress cellAddress,
    InetSocketAddress peerAddress,
    InetSocketAddress adminAddress,
    BearerToken apiToken,
    BearerToken adminToken,
    BearerToken metricsToken,
    @Nullable Duration shutdownDelay,
    Duration pauseThreshold,
    boolean shedsLoad,
    Tenants tenants,
    @Nullable ApiCertificate certificate,
    Dashboard dashboard,
    BrowserApi.Settings browsers) {
  public ServerConfig {
    requireToken("--listen", cellAddress, "CELLFLEET_API_TOKEN", apiToken);
    requireToken("--admin-listen", adminAddress, "CELLFLEET_ADMIN_TOKEN", adminToken);
    if (shutdownDelay != null && shutdownDelay.compareTo(NodeServer.DRAIN_DEADLINE) > 0) {
      throw new IllegalArgumentException(
          "--shutdown-delay is %d ms, expected at most %d ms so that the node exits within 40 s"
              .formatted(shutdownDelay.toMillis(), NodeServer.DRAIN_DEADLINE.toMillis()));
    }
  }

  /** Creates the settings of listeners that serve plain HTTP. */
  public ServerConfig(
      InetSocketAddress cellAddress,
      InetSocketAddress peerAddress,
      InetSocketAddress adminAddress,
      BearerToken apiToken,
      BearerToken adminToken,
      @Nullable Duration shutdownDelay,
      Duration pauseThreshold,
      boolean shedsLoad) {
    this(
        cellAddress,
        peerAddress,
        adminAddress,
        apiToken,
        adminToken,
        BearerToken.NONE,
        shutdownDelay,
        pauseThreshold,
        shedsLoad,
        Tenants.PER_CELL,
        null,
        new Dashboard(List.of()),
        BrowserApi.Settings.DEFAULT);
  }

  private static void requireToken(
      String flag, InetSocketAddress address, String variable, BearerToken token) {
    if (!token.isRequired() && !address.getAddress().isLoopbackAddress()) {
      throw new IllegalArgumentException(
          "%s %s is not a loopback address, so %s must be set"
              .formatted(flag, address.getHostString(), variable));
    }
  }
}
