package io.cellfleet.cli.operator;

import io.cellfleet.cli.CommandException;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyStore;
import java.security.cert.Certificate;
import java.security.cert.CertificateFactory;
import java.util.Optional;
import javax.net.ssl.TrustManagerFactory;
import javax.net.ssl.X509TrustManager;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The {@code --ca-certificate} flag. */
public final class TrustOptions {
  @Option(
      names = "--ca-certificate",
      paramLabel = "FILE",
      description =
          "PEM certificates to trust for https:// URLs. For a bucket, the JDK's apply too.")
  private @Nullable Path certificateFile;

  public Optional<Path> findCertificateFile() {
    return Optional.ofNullable(certificateFile);
  }

  /** Returns nothing if the JDK's certificate authorities apply. */
  Optional<TrustManagerFactory> loadTrustManagers() {
    return loadTrustManagers(/* includeJdkAuthorities= */ false);
  }

  /**
   * Also trusts the JDK's certificate authorities, as a node does for its bucket, because the flag
   * may be set only for the admin API or for another store.
   */
  public Optional<TrustManagerFactory> loadBucketTrustManagers() {
    return loadTrustManagers(/* includeJdkAuthorities= */ true);
  }

  private Optional<TrustManagerFactory> loadTrustManagers(boolean includeJdkAuthorities) {
    if (certificateFile == null) {
      return Optional.empty();
    }
    try (InputStream input = Files.newInputStream(certificateFile)) {
      KeyStore trusted = KeyStore.getInstance(KeyStore.getDefaultType());
      trusted.load(null, null);
      for (Certificate certificate :
          CertificateFactory.getInstance("X.509").generateCertificates(input)) {
        trusted.setCertificateEntry("certificate-" + trusted.size(), certificate);
      }
      if (trusted.size() == 0) {
        throw new CommandException(
            "--ca-certificate %s holds no certificate".formatted(certificateFile));
      }
      if (includeJdkAuthorities) {
        for (Certificate certificate : listJdkAuthorities()) {
          trusted.setCertificateEntry("certificate-" + trusted.size(), certificate);
        }
      }
      var factory = TrustManagerFactory.getInstance(TrustManagerFactory.getDefaultAlgorithm());
      factory.init(trusted);
      return Optional.of(factory);
    } catch (IOException | GeneralSecurityException failure) {
      throw new CommandException("cannot read --ca-certificate " + certificateFile, failure);
    }
  }

  private static Certificate[] listJdkAuthorities() throws GeneralSecurityException {
    var factory = TrustManagerFactory.getInstance(TrustManagerFactory.getDefaultAlgorithm());
    factory.init((KeyStore) null);
    return ((X509TrustManager) factory.getTrustManagers()[0]).getAcceptedIssuers();
  }
}
