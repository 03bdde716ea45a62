package io.cellfleet.cli.operator;

import io.cellfleet.cli.CommandException;
import io.netty.handler.ssl.SslContextBuilder;
import java.io.BufferedInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyStore;
import java.security.cert.Certificate;
import java.security.cert.CertificateFactory;
import java.security.cert.X509Certificate;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import javax.net.ssl.TrustManagerFactory;
import javax.net.ssl.X509TrustManager;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The {@code --ca-certificate} flag. */
public final class TrustOptions {
  private static final String FLAG = "--ca-certificate";
  private static final String BUNDLE_VARIABLE = "AWS_CA_BUNDLE";

  @Option(
      names = FLAG,
      paramLabel = "FILE",
      description =
          "PEM certificates to trust for https:// URLs. For a bucket, the JDK's and AWS_CA_BUNDLE apply too.")
  private @Nullable Path certificateFile;

  public Optional<Path> findCertificateFile() {
    return Optional.ofNullable(certificateFile);
  }

  /** Returns nothing if the JDK's certificate authorities apply. */
  Optional<TrustManagerFactory> loadTrustManagers() {
    return findCertificateFile().map(file -> createTrustManagers(readCertificates(FLAG, file)));
  }

  /**
   * Returns the TLS settings with which nodes and commands reach a bucket. They trust the flag's
   * certificates, those in {@code AWS_CA_BUNDLE}, and also the JDK's, because the flag may be set
   * only for the admin API or for another store.
   */
  public SslContextBuilder createBucketTlsContext() {
    List<Certificate> certificates = new ArrayList<>();
    findCertificateFile().ifPresent(file -> certificates.addAll(readCertificates(FLAG, file)));
    String bundle = System.getenv().getOrDefault(BUNDLE_VARIABLE, "");
    if (!bundle.isEmpty()) {
      certificates.addAll(readCertificates(BUNDLE_VARIABLE, Path.of(bundle)));
    }
    if (certificates.isEmpty()) {
      return SslContextBuilder.forClient();
    }
    certificates.addAll(listJdkAuthorities());
    return SslContextBuilder.forClient().trustManager(createTrustManagers(certificates));
  }

  /** Reads {@code file}, which the flag or variable {@code settingName} names. */
  private static List<Certificate> readCertificates(String settingName, Path file) {
    try (InputStream input = new BufferedInputStream(Files.newInputStream(file))) {
      List<Certificate> certificates =
          List.copyOf(CertificateFactory.getInstance("X.509").generateCertificates(input));
      if (certificates.isEmpty()) {
        throw new CommandException("%s %s holds no certificate".formatted(settingName, file));
      }
      return certificates;
    } catch (IOException failure) {
      throw new CommandException("cannot read %s %s".formatted(settingName, file), failure);
    } catch (GeneralSecurityException failure) {
      throw new CommandException(
          "cannot read %s %s, expected only certificates and no private key"
              .formatted(settingName, file),
          failure);
    }
  }

  private static TrustManagerFactory createTrustManagers(List<Certificate> certificates) {
    try {
      KeyStore trusted = KeyStore.getInstance(KeyStore.getDefaultType());
      trusted.load(null, null);
      for (Certificate certificate : certificates) {
        trusted.setCertificateEntry("certificate-" + trusted.size(), certificate);
      }
      var factory = TrustManagerFactory.getInstance(TrustManagerFactory.getDefaultAlgorithm());
      factory.init(trusted);
      return factory;
    } catch (IOException | GeneralSecurityException failure) {
      throw new CommandException("cannot create a trust store", failure);
    }
  }

  private static List<X509Certificate> listJdkAuthorities() {
    try {
      var factory = TrustManagerFactory.getInstance(TrustManagerFactory.getDefaultAlgorithm());
      factory.init((KeyStore) null);
      return List.of(((X509TrustManager) factory.getTrustManagers()[0]).getAcceptedIssuers());
    } catch (GeneralSecurityException failure) {
      throw new CommandException("cannot read the JDK's trust store", failure);
    }
  }
}
