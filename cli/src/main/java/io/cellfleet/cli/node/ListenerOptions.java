package io.cellfleet.cli.node;

import com.google.common.collect.ImmutableMap;
import io.cellfleet.core.base.tenant.Tenants;
import io.cellfleet.core.storage.fleet.FleetTokens;
import io.cellfleet.server.ServerConfig;
import io.cellfleet.server.eventloop.PauseDetector;
import io.cellfleet.server.http.ApiCertificate;
import io.cellfleet.server.http.BearerToken;
import io.cellfleet.server.http.BrowserApi;
import io.cellfleet.server.http.Dashboard;
import java.io.IOException;
import java.net.Inet4Address;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.NetworkInterface;
import java.net.SocketException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Help.Visibility;
import picocli.CommandLine.Option;

/** The flags of a node's listeners, and the hosts at which peers and clients reach them. */
@SuppressWarnings("NullAway.Init") // picocli sets the fields.
final class ListenerOptions extends OptionGroup {
  @Option(
      names = "--listen",
      paramLabel = "HOST:PORT",
      defaultValue = "127.0.0.1:8080",
      description = "The address of the cell API.")
  InetSocketAddress cellAddress;

  @Option(
      names = "--peer-listen",
      paramLabel = "HOST:PORT",
      defaultValue = "127.0.0.1:8180",
      description = "The address for other nodes.")
  InetSocketAddress peerAddress;

  @Option(
      names = "--admin-listen",
      paramLabel = "HOST:PORT",
      defaultValue = "127.0.0.1:8280",
      description = "The address of the admin API.")
  InetSocketAddress adminAddress;

  @Option(
      names = "--advertise-host",
      paramLabel = "HOST",
      description =
          "The host that other nodes and routing clients connect to. Default: the address of --peer-listen or, for a wildcard, this machine's only external address.")
  @Nullable String advertiseHost;

  @Option(
      names = "--dashboard-origins",
      paramLabel = "URL",
      split = ",",
      showDefaultValue = Visibility.NEVER,
      description =
          "The admin URLs of a few nodes. A dashboard opened on one of them reads from the others while it restarts.")
  List<String> dashboardOrigins = new ArrayList<>();

  @Option(
      names = "--shutdown-delay",
      paramLabel = "DURATION",
      description =
          "The least time for which the node serves after SIGTERM makes /readyz fail. It then serves until traffic ceases, unless this is 0. Default: 2s, less once steady clients have left, or up to 10s with many event streams.")
  @Nullable Duration shutdownDelay;

  @Option(
      names = "--tls-certificate",
      paramLabel = "FILE",
      description =
          "A PEM certificate chain, with which the cell and admin APIs serve HTTPS. Reloaded when it changes.")
  @Nullable Path certificateFile;

  @Option(
      names = "--tls-key",
      paramLabel = "FILE",
      description = "The unencrypted PEM private key of --tls-certificate, RSA or EC.")
  @Nullable Path keyFile;

  @Option(
      names = "--tenant-separator",
      paramLabel = "TEXT",
      showDefaultValue = Visibility.NEVER,
      description =
          "Cells whose ids are equal up to this text are one tenant, such as a merchant. Tenants share a node's capacity fairly. Default: each cell is a tenant.")
  String tenantSeparator = "";

  /** For tests whose subject is not an overload, which a saturated machine would otherwise fail. */
  @Option(names = "--no-load-shedding", hidden = true)
  boolean isLoadSheddingDisabled;

  /**
   * Refuses a listener beyond loopback unless the tokens in {@code environment} have a fleet id.
   */
  void checkFleetId(Map<String, String> environment) {
    Optional<String> problem = FleetTokens.findMissingId(environment);
    ImmutableMap.of(
            "--listen", cellAddress, "--admin-listen", adminAddress, "--peer-listen", peerAddress)
        .forEach((flag, address) -> {
          if (problem.isPresent() && !address.getAddress().isLoopbackAddress()) {
            throw new IllegalArgumentException(
                "%s %s is not a loopback address, so %s"
                    .formatted(flag, address.getHostString(), problem.get()));
          }
        });
  }

  @Nullable ApiCertificate loadCertificate() throws IOException {
    if (certificateFile != null && keyFile != null) {
      return new ApiCertificate(certificateFile, keyFile);
    }
    checkOption(certificateFile == null, "--tls-certificate requires --tls-key");
    checkOption(keyFile == null, "--tls-key requires --tls-certificate");
    return null;
  }

  ServerConfig createServerConfig(
      @Nullable ApiCertificate certificate, BrowserApi.Settings browsers) {
    return new ServerConfig(
        cellAddress,
        peerAddress,
        adminAddress,
        readToken("CELLFLEET_API_TOKEN", cellAddress),
        readToken("CELLFLEET_ADMIN_TOKEN", adminAddress),
        readToken("CELLFLEET_METRICS_TOKEN", adminAddress),
        shutdownDelay,
        PauseDetector.DEFAULT_THRESHOLD,
        !isLoadSheddingDisabled,
        new Tenants(tenantSeparator),
        certificate,
        new Dashboard(dashboardOrigins),
        browsers);
  }

  private BearerToken readToken(String variable, InetSocketAddress address) {
    return new BearerToken(
        Stream.of(variable, variable + "_SECONDARY")
            .map(name -> System.getenv().getOrDefault(name, ""))
            .toList(),
        advertiseHost == null
            ? List.of(address.getHostString())
            : List.of(address.getHostString(), advertiseHost));
  }

  String resolvePeerHost() throws SocketException {
    return advertiseHost == null ? findAdvertiseHost() : advertiseHost;
  }

  /** Returns the peer host, unless {@code --listen} has an address that it need not resolve to. */
  String resolveCellHost() throws SocketException {
    InetAddress address = cellAddress.getAddress();
    return address.isAnyLocalAddress() || (advertiseHost != null && !address.isLoopbackAddress())
        ? resolvePeerHost()
        : cellAddress.getHostString();
  }

  private String findAdvertiseHost() throws SocketException {
    if (!peerAddress.getAddress().isAnyLocalAddress()) {
      return peerAddress.getAddress().getHostAddress();
    }
    List<InetAddress> external =
        NetworkInterface.networkInterfaces()
            .flatMap(NetworkInterface::inetAddresses)
            .filter(address -> !address.isLoopbackAddress() && !address.isLinkLocalAddress())
            .toList();
    List<InetAddress> ipv4 = external.stream().filter(Inet4Address.class::isInstance).toList();
    List<InetAddress> candidates = ipv4.isEmpty() ? external : ipv4;
    checkOption(
        candidates.size() == 1,
        "--advertise-host is required: --peer-listen is a wildcard, and this machine's external addresses are %s",
        candidates);
    // An IPv6 scope names an interface of this machine, and means nothing to another.
    return candidates.getFirst().getHostAddress().replaceFirst("%.*", "");
  }
}
