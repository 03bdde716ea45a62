package io.cellfleet.cli.operator;

import io.cellfleet.cli.CommandException;
import java.net.URI;
import java.net.http.HttpClient;
import java.security.GeneralSecurityException;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import javax.net.ssl.SSLContext;
import javax.net.ssl.TrustManagerFactory;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Help.Visibility;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** The flags shared by the commands that call the admin API. */
public final class OperatorOptions {
  public static final String DEFAULT_ADMIN_ADDRESS = "127.0.0.1:8280";

  @Option(
      names = "--admin-token",
      paramLabel = "TOKEN",
      showDefaultValue = Visibility.NEVER,
      description = "Bearer token. Prefer CELLFLEET_ADMIN_TOKEN: other users can read arguments.")
  private @Nullable String adminToken;

  @Mixin private TrustOptions trust;

  public TrustOptions getTrust() {
    return trust;
  }

  public List<AdminClient> createClients(List<URI> adminUrls, Duration timeout) {
    HttpClient.Builder builder = HttpClient.newBuilder();
    Optional<TrustManagerFactory> trustManagers = trust.loadTrustManagers();
    if (trustManagers.isPresent()) {
      adminUrls.forEach(OperatorOptions::checkHttps);
      builder.sslContext(createSslContext(trustManagers.get()));
    }
    HttpClient httpClient = builder.build();
    return adminUrls.stream()
        .map(url -> new AdminClient(httpClient, url, adminToken, timeout))
        .toList();
  }

  /** An operator who names a CA expects that the token is never sent in plain text. */
  private static void checkHttps(URI url) {
    if (!url.getScheme().equalsIgnoreCase("https")) {
      throw new CommandException(
          "--admin is %s, expected https://%s because --ca-certificate is set"
              .formatted(url, url.getAuthority()));
    }
  }

  private static SSLContext createSslContext(TrustManagerFactory trustManagers) {
    try {
      SSLContext context = SSLContext.getInstance("TLS");
      context.init(null, trustManagers.getTrustManagers(), null);
      return context;
    } catch (GeneralSecurityException failure) {
      throw new CommandException("cannot initialize TLS", failure);
    }
  }
}
