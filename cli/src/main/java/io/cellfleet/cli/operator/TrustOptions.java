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
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The {@code --ca-certificate} flag. */
final class TrustOptions {
  @Option(
      names = "--ca-certificate",
      paramLabel = "FILE",
      description = "PEM certificates to trust for https:// URLs, instead of the JDK's.")
  private @Nullable Path certificateFile;

  /** Returns nothing if the JDK's certificate authorities apply. */
  Optional<TrustManagerFactory> loadTrustManagers() {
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
      var factory = TrustManagerFactory.getInstance(TrustManagerFactory.getDefaultAlgorithm());
      factory.init(trusted);
      return Optional.of(factory);
    } catch (IOException | GeneralSecurityException failure) {
      throw new CommandException("cannot read --ca-certificate " + certificateFile, failure);
    }
  }
}
