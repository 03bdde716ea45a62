package io.cellfleet.server.s3;

import static io.cellfleet.server.s3.S3ObjectStoreTest.assertIndeterminate;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Splitter;
import com.google.protobuf.ByteString;
import com.sun.net.httpserver.HttpsConfigurator;
import com.sun.net.httpserver.HttpsServer;
import io.cellfleet.core.spi.StoreRequest;
import io.cellfleet.core.spi.StoreResult;
import io.netty.handler.ssl.SslContextBuilder;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.nio.file.Path;
import java.security.KeyStore;
import java.security.cert.X509Certificate;
import java.util.ArrayList;
import java.util.List;
import javax.net.ssl.KeyManagerFactory;
import javax.net.ssl.SSLContext;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

final class TlsTest {
  private static final String PASSWORD = "password";

  @Test
  void sendsRequestOnlyToTrustedCertificateWithMatchingHostName(@TempDir Path directory)
      throws Exception {
    KeyStore keyStore = generateKeyStore(directory.resolve("server.p12"));
    SslContextBuilder trusting =
        SslContextBuilder.forClient()
            .trustManager((X509Certificate) keyStore.getCertificate("server"));
    HttpsServer server = startServer(keyStore);
    try {
      int port = server.getAddress().getPort();
      assertThat(createObject("localhost:" + port, trusting))
          .isEqualTo(new StoreResult.Stored("1000000"));
      assertIndeterminate(createObject("127.0.0.1:" + port, trusting), "subject alternative");
      assertIndeterminate(
          createObject("localhost:" + port, SslContextBuilder.forClient()), "certification path");
    } finally {
      server.stop(0);
    }
  }

  private static StoreResult createObject(String authority, SslContextBuilder sslContextBuilder) {
    try (TestClient client =
        new TestClient(URI.create("https://" + authority), sslContextBuilder)) {
      return client.sendRequest(
          new StoreRequest.Create("key", ByteString.copyFrom(new byte[1_000_000])));
    }
  }

  private static KeyStore generateKeyStore(Path file) throws Exception {
    List<String> command =
        new ArrayList<>(
            List.of(
                System.getProperty("java.home") + "/bin/keytool", "-keystore", file.toString()));
    command.addAll(
        Splitter.on(' ')
            .splitToList(
                "-genkeypair -alias server -keyalg EC -dname CN=test -ext SAN=dns:localhost -storepass "
                    + PASSWORD));
    assertThat(new ProcessBuilder(command).start().waitFor()).isZero();
    return KeyStore.getInstance(file.toFile(), PASSWORD.toCharArray());
  }

  /** The server answers with the size of the request body as the ETag. */
  private static HttpsServer startServer(KeyStore keyStore) throws Exception {
    KeyManagerFactory keyManagers = KeyManagerFactory.getInstance("PKIX");
    keyManagers.init(keyStore, PASSWORD.toCharArray());
    SSLContext context = SSLContext.getInstance("TLS");
    context.init(keyManagers.getKeyManagers(), null, null);
    HttpsServer server =
        HttpsServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    server.setHttpsConfigurator(new HttpsConfigurator(context));
    server.createContext(
        "/",
        exchange -> {
          int size = exchange.getRequestBody().readAllBytes().length;
          exchange.getResponseHeaders().add("ETag", Integer.toString(size));
          exchange
              .getResponseHeaders()
              .add(
                  RequestEncoder.CHECKSUM_HEADER,
                  exchange.getRequestHeaders().getFirst(RequestEncoder.CHECKSUM_HEADER));
          exchange.sendResponseHeaders(200, -1);
        });
    server.start();
    return server;
  }
}
