package io.cellfleet.cli;

import static io.cellfleet.cli.CommandResult.runCommand;
import static org.assertj.core.api.Assertions.assertThat;

import io.netty.pkitesting.CertificateBuilder;
import io.netty.pkitesting.X509Bundle;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.KeyStore;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junitpioneer.jupiter.RestoreSystemProperties;

/** Checks which servers a command with {@code --ca-certificate} trusts. */
@RestoreSystemProperties
class BucketTrustTest {
  /** Shows that the TLS handshake has succeeded. */
  private static final String STORE_ERROR = "AccessDenied";

  private X509Bundle jdkAuthority;
  private X509Bundle privateAuthority;
  private String authorityFlag;

  @BeforeEach
  void createAuthorities(@TempDir Path directory) throws Exception {
    jdkAuthority = createCertificate("jdk");
    privateAuthority = createCertificate("private");
    authorityFlag =
        "--ca-certificate="
            + Files.writeString(directory.resolve("ca.pem"), privateAuthority.getCertificatePEM());
    KeyStore trustStore = KeyStore.getInstance("PKCS12");
    trustStore.load(null, null);
    trustStore.setCertificateEntry("jdk", jdkAuthority.getCertificate());
    Path file = directory.resolve("trust.p12");
    try (OutputStream output = Files.newOutputStream(file)) {
      trustStore.store(output, "password".toCharArray());
    }
    System.setProperty("javax.net.ssl.trustStore", file.toString());
    System.setProperty("javax.net.ssl.trustStorePassword", "password");
  }

  @Test
  void restoreTrustsBucketWithAuthorityOfJdkOrFlagOnly() throws Exception {
    assertThat(runRestore(jdkAuthority)).contains(STORE_ERROR);
    assertThat(runRestore(privateAuthority)).contains(STORE_ERROR);
    assertThat(runRestore(createCertificate("unknown")))
        .contains("certification path")
        .doesNotContain(STORE_ERROR);
  }

  @Test
  void namesPrivateKeyAsCauseOfUnreadableFile(@TempDir Path directory) throws Exception {
    Path file =
        Files.writeString(
            directory.resolve("combined.pem"),
            privateAuthority.getCertificatePEM() + privateAuthority.getPrivateKeyPEM());

    assertThat(
            runCommand("status", "--admin=https://127.0.0.1:1", "--ca-certificate=" + file)
                .stderr())
        .contains("no private key");
  }

  @Test
  void statusTrustsOnlyAuthorityOfFlag() throws Exception {
    try (StubServer server = StubServer.startWithTls(jdkAuthority)) {
      assertThat(
              runCommand("status", "--admin=https://" + server.getAddress(), authorityFlag)
                  .stderr())
          .contains("TLS handshake");
    }
  }

  /** Returns stderr. */
  private String runRestore(X509Bundle storeCertificate) throws Exception {
    try (StubServer server = StubServer.startWithTls(storeCertificate)) {
      server.addRoute(
          "/",
          _ ->
              new StubServer.Response(
                  403, "<Error><Code>%s</Code></Error>".formatted(STORE_ERROR)));
      String url = "https://" + server.getAddress();
      return runCommand(
              "restore",
              "--from=s3://backups/monday",
              "--endpoint=" + url,
              "--admin=" + url,
              "--type=cart",
              authorityFlag)
          .stderr();
    }
  }

  private static X509Bundle createCertificate(String name) throws Exception {
    return new CertificateBuilder()
        .subject("CN=" + name)
        .addSanIpAddress("127.0.0.1")
        .setIsCertificateAuthority(true)
        .buildSelfSigned();
  }
}
