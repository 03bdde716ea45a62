package io.cellfleet.server.http;

import static com.google.common.base.Preconditions.checkState;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import com.google.protobuf.ByteString;
import io.cellfleet.core.proto.CellReply;
import io.cellfleet.server.eventloop.ConnectionLimits;
import io.cellfleet.server.testing.RawHttpClient;
import io.cellfleet.server.testing.TestCertificates;
import io.cellfleet.server.testing.TestConfigs;
import io.netty.pkitesting.X509Bundle;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.SocketTimeoutException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLEngine;
import javax.net.ssl.TrustManager;
import org.bouncycastle.openssl.jcajce.JcaPEMWriter;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

@Timeout(60)
final class HttpsTest extends HttpServerFixture {
  /** Announces a handshake record of 4,096 bytes. */
  private static final String TLS_RECORD_HEADER = "\026\003\001\020\000";

  private Path certificateFile;
  private Path keyFile;
  private X509Bundle original;

  @BeforeEach
  void writeFiles(@TempDir Path directory) throws Exception {
    original = TestCertificates.createBuilder().buildSelfSigned();
    certificateFile = Files.writeString(directory.resolve("tls.crt"), original.getCertificatePEM());
    keyFile = Files.writeString(directory.resolve("tls.key"), original.getPrivateKeyPEM());
    certificate = new ApiCertificate(certificateFile, keyFile);
    startServer(TestConfigs.HTTP_LIMITS, BearerToken.NONE);
  }

  @AfterEach
  void closeCertificate() {
    certificate.close();
  }

  @Test
  void transfersLargeBodyAndClosesOnRequest() throws Exception {
    String body = "x".repeat(2_000_000);
    try (RawHttpClient client = openTlsConnection(original)) {
      assertThat(client.sendRequest(COMMAND, "{}").readResponse().body()).isEqualTo("{}");
      assertThat(client.sendRequest(COMMAND, body, "Connection: close").readResponse().body())
          .isEqualTo(body);
      assertThat(client.isClosedByServer()).isTrue();
    }
  }

  @Test
  void sendsEventsAndEndsStreamWhenStopping() throws Exception {
    node.firstResult = CellReply.newBuilder().setBody(ByteString.copyFromUtf8("{}")).build();
    try (RawHttpClient client = openTlsConnection(original)) {
      client
          .sendRequest("GET /v1/cells/cart/c1/get", "", "Accept: text/event-stream")
          .readResponse();
      assertThat(client.readEvent()).isEqualTo("id: 0\ndata: {}");
      stopServer().get();
      assertThat(client.readEvent()).contains("node_stopping");
      assertThat(client.readEventBlock()).startsWith("retry: ");
      assertThat(client.isClosedByServer()).isTrue();
    }
  }

  @Test
  void refusesNextRequestOfIdleConnectionWhenStopping() throws Exception {
    try (RawHttpClient client = openTlsConnection(original)) {
      assertServed(client);
      stopServer().get();
      assertProblem(client.sendRequest(COMMAND, "{}").readResponse(), 503, "node_stopping");
    }
  }

  @Test
  void givesHandshakeThreeSecondsAtLowConnectionLimit() throws IOException {
    Duration timeout = Duration.ofMinutes(1);
    var connections = new ConnectionLimits(() -> 2, () -> 2);
    startServer(
        new HttpLimits(1 << 20, 10, 1 << 20, timeout, timeout, timeout, timeout, connections),
        BearerToken.NONE);
    long startNanos = System.nanoTime();

    RawHttpClient oldest = openConnection();
    openConnection();
    openConnection();

    assertThat(oldest.isClosedByServer()).isTrue();
    assertThat(Duration.ofNanos(System.nanoTime() - startNanos))
        .isGreaterThanOrEqualTo(Duration.ofSeconds(3));
  }

  /** With a further 3 s for each five of them, the client would exceed its read timeout. */
  @Test
  @EnabledOnOs(OS.LINUX)
  void silentConnectionsUseTheirGracePeriodInTheBacklog() throws Exception {
    openStalledConnections();

    try (RawHttpClient client = openTlsConnection(original)) {
      assertServed(client);
    }
  }

  @Test
  @EnabledOnOs(OS.LINUX)
  void connectionsWithOneByteUseTheirGracePeriodInTheBacklog() throws Exception {
    for (RawHttpClient stalled : openStalledConnections()) {
      stalled.sendText(TLS_RECORD_HEADER.substring(0, 1));
    }

    try (RawHttpClient client = openTlsConnection(original)) {
      assertServed(client);
    }
  }

  @Test
  @EnabledOnOs(OS.LINUX)
  void furtherBytesOfIncompleteRecordDoNotRenewGracePeriod() throws Exception {
    List<RawHttpClient> stalledClients = openStalledConnections();
    for (RawHttpClient stalled : stalledClients) {
      stalled.sendText(TLS_RECORD_HEADER);
    }

    try (var sender = Executors.newSingleThreadScheduledExecutor();
        RawHttpClient client = openTlsConnection(original)) {
      for (RawHttpClient stalled : stalledClients) {
        var _ =
            sender.scheduleWithFixedDelay(() -> sendByte(stalled), 0, 500, TimeUnit.MILLISECONDS);
      }
      assertServed(client);
    }
  }

  /** Until its 3 s have passed, each of them equals a client that is short of CPU time. */
  @Test
  @ExpectedToFail(
      value = "KI-6: A stalled handshake keeps its connection until the timeout",
      withExceptions = AssertionError.class)
  void servesClientBehindConnectionsThatStallAfterClientHello() throws Exception {
    SSLEngine engine = SSLContext.getDefault().createSSLEngine();
    engine.setUseClientMode(true);
    ByteBuffer output = ByteBuffer.allocate(engine.getSession().getPacketBufferSize());
    engine.wrap(ByteBuffer.allocate(0), output);
    for (RawHttpClient stalled : openStalledConnections()) {
      stalled.sendBytes(Arrays.copyOf(output.array(), output.position()));
    }

    try (RawHttpClient client = openTlsConnection(original)) {
      client.setReadTimeout(Duration.ofSeconds(10));
      int status = client.sendRequest(COMMAND, "{}").readResponse().status();
      checkState(status == 200, "Expected status=200, got status=%s", status);
    } catch (SocketTimeoutException e) {
      throw new AssertionError("Expected a response within 10 s", e);
    }
  }

  @Test
  void refusesPlainHttpWithReason() throws IOException {
    assertProblem(fetchResponse(COMMAND, "{}"), 400, "tls_required");
    assertThat(node.clientRequests).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(ints = {-3, 2})
  void keepsValidCertificateIfRenewedOneIsOutsideItsValidityPeriod(int startDays) throws Exception {
    Instant startTime = Instant.now().plus(Duration.ofDays(startDays));
    X509Bundle renewed =
        TestCertificates.createBuilder()
            .notBefore(startTime)
            .notAfter(startTime.plus(Duration.ofDays(1)))
            .buildSelfSigned();
    Files.writeString(certificateFile, renewed.getCertificatePEM());
    Files.writeString(keyFile, renewed.getPrivateKeyPEM());

    certificate.reloadIfChanged();

    try (RawHttpClient client = openTlsConnection(original)) {
      assertServed(client);
    }
  }

  @Test
  void keepsCertificateUntilBothFilesAreRenewed() throws Exception {
    X509Bundle renewed = TestCertificates.createBuilder().rsa2048().buildSelfSigned();
    Files.writeString(certificateFile, renewed.getCertificatePEM());
    certificate.reloadIfChanged();

    try (RawHttpClient established = openTlsConnection(original)) {
      assertServed(established);
      try (var writer = new JcaPEMWriter(Files.newBufferedWriter(keyFile))) {
        writer.writeObject(renewed.getKeyPair().getPrivate());
      }
      assertThat(keyFile).content().contains("BEGIN RSA PRIVATE KEY");

      await()
          .ignoreExceptionsInstanceOf(IOException.class)
          .untilAsserted(() -> {
            try (RawHttpClient client = openTlsConnection(renewed)) {
              assertServed(client);
            }
          });
      assertServed(established);
    }
  }

  @Test
  void namesInvalidFileAndCause() throws Exception {
    Files.writeString(
        keyFile, TestCertificates.createBuilder().buildSelfSigned().getPrivateKeyPEM());
    assertLoadFails(keyFile + " does not match the first certificate");
    Files.writeString(keyFile, original.getCertificatePEM());
    assertLoadFails(keyFile + " has no unencrypted PEM private key");
    Files.writeString(keyFile, original.getPrivateKeyPEM().substring(0, 60));
    assertLoadFails("Cannot parse --tls-key " + keyFile);
    Files.writeString(certificateFile, "");
    assertLoadFails(certificateFile + " has no PEM block");
    Files.delete(certificateFile);
    assertLoadFails("Cannot read --tls-certificate " + certificateFile);
  }

  /** Starts a server with a limit of 4 connections, and opens 120. */
  private List<RawHttpClient> openStalledConnections() throws IOException {
    Duration timeout = Duration.ofMinutes(5);
    var connections = new ConnectionLimits(() -> 4, () -> 4);
    startServer(
        new HttpLimits(1 << 20, 10, 1 << 20, timeout, timeout, timeout, timeout, connections),
        BearerToken.NONE);
    List<RawHttpClient> clients = new ArrayList<>();
    for (int index = 0; index < 120; index++) {
      clients.add(openConnection());
    }
    return clients;
  }

  /** The exception for a connection that the server has closed cancels the repeating task. */
  private static void sendByte(RawHttpClient client) {
    try {
      client.sendText("\001");
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private void assertLoadFails(String expectedMessage) {
    assertThatThrownBy(() -> new ApiCertificate(certificateFile, keyFile))
        .hasMessageContaining(expectedMessage);
  }

  private static void assertServed(RawHttpClient client) throws IOException {
    assertThat(client.sendRequest(COMMAND, "{}").readResponse().status()).isEqualTo(200);
  }

  private RawHttpClient openTlsConnection(X509Bundle trusted) throws Exception {
    SSLContext context = SSLContext.getInstance("TLS");
    context.init(null, new TrustManager[] {trusted.toTrustManager()}, null);
    return new RawHttpClient(server.getAddress(), context.getSocketFactory().createSocket());
  }
}
