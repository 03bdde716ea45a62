package io.cellfleet.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sun.net.httpserver.HttpsConfigurator;
import com.sun.net.httpserver.HttpsServer;
import io.netty.pkitesting.CertificateBuilder;
import io.netty.pkitesting.X509Bundle;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import javax.net.ssl.SSLContext;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class TlsTest {
  @TempDir private Path directory;
  @AutoClose private FakeNode node;

  @Test
  void acceptsCertificateOfCustomAuthority() throws Exception {
    Path authority = startNode("127.0.0.1");

    assertThat(sendCommand(FleetClient.builder(node.getUrl()).trustedCertificates(authority)))
        .isEqualTo(7);
  }

  @Test
  void rejectsUnknownAuthorityWithoutRetry() throws Exception {
    startNode("127.0.0.1");

    assertCertificateRejected(FleetClient.builder(node.getUrl()));
  }

  @Test
  void rejectsCertificateOfAnotherHostWithoutRetry() throws Exception {
    Path authority = startNode("127.0.0.2");

    assertCertificateRejected(FleetClient.builder(node.getUrl()).trustedCertificates(authority));
  }

  private void assertCertificateRejected(FleetClient.Builder builder) {
    assertThatThrownBy(() -> sendCommand(builder))
        .isInstanceOf(FleetUnavailableException.class)
        .hasMessageContainingAll("attempt 1 ", "CERTIFICATE_REJECTED");
    assertThat(node.requests).isEmpty();
  }

  private static long sendCommand(FleetClient.Builder builder) {
    try (FleetClient client = builder.build()) {
      return client.getCell("cart", "a").sendCommand("addItem", Map.of(), Void.class).version();
    }
  }

  /** Returns the PEM file of the authority that issued the node's certificate. */
  private Path startNode(String certifiedAddress) throws Exception {
    X509Bundle authority =
        new CertificateBuilder()
            .subject("CN=authority")
            .setIsCertificateAuthority(true)
            .buildSelfSigned();
    X509Bundle leaf =
        new CertificateBuilder()
            .subject("CN=node")
            .addSanIpAddress(certifiedAddress)
            .buildIssuedBy(authority);
    SSLContext context = SSLContext.getInstance("TLS");
    context.init(leaf.toKeyManagerFactory().getKeyManagers(), null, null);
    HttpsServer server = HttpsServer.create();
    server.setHttpsConfigurator(new HttpsConfigurator(context));
    node = new FakeNode(server);
    return Files.writeString(directory.resolve("ca.pem"), authority.getCertificatePEM());
  }
}
