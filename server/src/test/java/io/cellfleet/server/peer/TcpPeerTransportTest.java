package io.cellfleet.server.peer;

import static io.cellfleet.server.testing.RawHttpClient.ANY_PORT;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import com.google.protobuf.ByteString;
import io.cellfleet.core.spi.PeerAddress;
import io.cellfleet.core.spi.PeerResult;
import io.cellfleet.core.spi.PeerResult.Answered;
import io.cellfleet.core.spi.PeerResult.Gone;
import io.cellfleet.core.spi.PeerResult.Indeterminate;
import io.cellfleet.core.spi.PeerResult.NotSent;
import io.cellfleet.core.spi.PeerTransport.Channel;
import io.cellfleet.core.spi.memory.MemoryPool;
import io.cellfleet.executor.ResultBudget;
import io.cellfleet.server.eventloop.NodeEventLoop;
import io.cellfleet.server.testing.FakeNode;
import io.cellfleet.server.testing.TestCertificates;
import io.cellfleet.server.testing.TestConfigs;
import java.io.IOException;
import java.net.Socket;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.Stream;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLException;
import javax.net.ssl.SSLSocket;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
final class TcpPeerTransportTest {
  private static final ByteString SECRET = ByteString.copyFromUtf8("secret");
  private static final ByteString REQUEST = ByteString.copyFromUtf8("request");
  private static final Duration LONG = Duration.ofMinutes(5);
  private static final Duration SHORT = Duration.ofMillis(50);

  @AutoClose private final NodeEventLoop callerLoop = new NodeEventLoop();
  @AutoClose private final NodeEventLoop targetLoop = new NodeEventLoop();
  @AutoClose private PartitionProxy proxy;
  private final ResultBudget callerBudget = new ResultBudget(100 << 20);
  private final ResultBudget targetBudget = new ResultBudget(100 << 20);
  private final TcpPeerTransport transport =
      new TcpPeerTransport(callerLoop, TestConfigs.createPauseDetector(callerLoop), callerBudget);
  private final FakeNode node = new FakeNode();
  private final Random random = new Random(1);
  private PeerAddress direct;
  private PeerAddress proxied;

  @BeforeEach
  void startTarget() throws IOException {
    var detector = TestConfigs.createPauseDetector(targetLoop);
    int port =
        PeerServer.listen(
                targetLoop,
                detector,
                TestConfigs.createAdmissionQueue(targetLoop),
                ANY_PORT,
                completedFuture(node),
                targetBudget)
            .getPort();
    proxy = new PartitionProxy(port);
    direct = new PeerAddress("i1", "127.0.0.1", port, SECRET);
    proxied = new PeerAddress("i1", "localhost", proxy.getPort(), SECRET);
    node.peerAddress = direct;
  }

  @Test
  void matchesReorderedResponsesOnOneConnectionPerChannel() {
    node.peerHandler =
        request -> {
          var response = new CompletableFuture<ByteString>();
          targetLoop.schedule(
              Duration.ofMillis(request.size() % 20), () -> response.complete(request));
          return response;
        };
    Map<ByteString, CompletableFuture<PeerResult>> results = new HashMap<>();
    for (int size = 0; size < 3000; size++) {
      ByteString request = createBytes(size);
      Channel channel = size % 2 == 0 ? Channel.INTERACTIVE : Channel.BULK;
      results.put(
          request, callerLoop.submit(() -> transport.call(proxied, channel, request, LONG)));
    }

    results.forEach(
        (request, result) -> assertThat(result.join()).isEqualTo(new Answered(request)));
    assertThat(proxy.connectionCount).hasValue(2);
  }

  @Test
  void replacesOnlyTheResponseThatDoesNotFitTheBudget() {
    ByteString large = createBytes(12 << 20);
    ByteString small = createBytes(1 << 20);
    ByteString overloadResponse = ByteString.copyFromUtf8("overloaded");
    Function<ByteString, PeerResult> echo =
        request ->
            callerLoop
                .submit(() ->
                    transport.call(proxied, Channel.INTERACTIVE, request, LONG, overloadResponse))
                .join();
    var reservations =
        List.of(callerBudget.forceReserve(40 << 20), callerBudget.forceReserve(40 << 20));

    assertThat(echo.apply(large)).isEqualTo(new Answered(overloadResponse));
    assertThat(echo.apply(small)).isEqualTo(new Answered(small));
    assertThat(startCall(proxied, large, LONG).join()).isEqualTo(new Answered(large));

    reservations.forEach(MemoryPool.Reservation::close);
    assertThat(echo.apply(large)).isEqualTo(new Answered(large));
    assertThat(proxy.connectionCount).hasValue(1);
    await().until(() -> callerBudget.getReservedBytes() + targetBudget.getReservedBytes() == 0);
  }

  @Test
  void reservesUnreadResponseUntilConnectionCloses() {
    ByteString response = createBytes(32 << 20);
    var heldResponse = new CompletableFuture<ByteString>();
    node.peerHandler = _ -> heldResponse;
    var _ = startCall(direct, REQUEST, LONG);
    await().until(() -> !node.peerRequests.isEmpty());

    // The caller reads nothing while its event loop runs this task.
    CompletableFuture.runAsync(
            () -> {
              targetLoop.execute(() -> heldResponse.complete(response));
              await().until(() -> targetBudget.getReservedBytes() == response.size());
              targetLoop.close();
            },
            callerLoop)
        .join();

    await().until(() -> callerBudget.getReservedBytes() + targetBudget.getReservedBytes() == 0);
  }

  @Test
  void transfersMessageLargerThanSendBuffer() {
    ByteString request =
        createBytes(TcpPeerTransport.SEND_BUFFER_BYTES).concat(createBytes(999_999));

    assertThat(startCall(direct, request, LONG).join()).isEqualTo(new Answered(request));
    assertThat(callPeer(direct)).isEqualTo(new Answered(REQUEST));
  }

  @Test
  void keepsConnectionDuringSlowTransferAndSlowHandler() {
    var slowResponse = new CompletableFuture<ByteString>();
    node.peerHandler = request -> request.equals(REQUEST) ? slowResponse : completedFuture(REQUEST);
    CompletableFuture<PeerResult> slowCall = startCall(direct, REQUEST, LONG);
    proxy.delayMillisPer64KiB = 50;

    assertThat(startCall(proxied, createBytes(4 << 20), LONG).join()).isInstanceOf(Answered.class);

    targetLoop.execute(() -> slowResponse.complete(REQUEST));
    assertThat(slowCall.join()).isInstanceOf(Answered.class);
  }

  @Test
  void reportsIndeterminateForCallInProgressAndGoneAfterTargetExits() {
    node.peerHandler = _ -> new CompletableFuture<>();
    CompletableFuture<PeerResult> inProgress = startCall(direct, REQUEST, LONG);
    await().until(() -> node.peerRequests.size() == 1);

    targetLoop.close();
    targetLoop.getNettyLoop().terminationFuture().syncUninterruptibly();

    assertThat(inProgress.join()).isInstanceOf(Indeterminate.class);
    assertThat(callPeer(direct)).isEqualTo(new Gone());
  }

  @Test
  void reportsGoneOnOldAndNewConnectionsAfterTargetRejoins() {
    assertThat(callPeer(direct)).isInstanceOf(Answered.class);

    node.peerAddress = null;
    assertThat(callPeer(direct)).isEqualTo(new Gone());
    assertThat(callPeer(proxied)).isInstanceOf(NotSent.class);

    node.peerAddress = new PeerAddress("i2", direct.host(), direct.port(), createBytes(32));
    assertThat(callPeer(direct)).isEqualTo(new Gone());
    assertThat(callPeer(proxied)).isEqualTo(new Gone());
    assertThat(node.peerRequests).hasSize(1);
    assertThat(callPeer(node.peerAddress)).isInstanceOf(Answered.class);
  }

  @Test
  void sendsNothingToTargetWithAnotherSecret() {
    node.peerAddress = new PeerAddress("i1", direct.host(), direct.port(), createBytes(32));

    assertThat(callPeer(direct))
        .isInstanceOfSatisfying(
            NotSent.class, result -> assertThat(result.reason()).contains("Authentication failed"));
    assertThat(node.peerRequests).isEmpty();
  }

  @Test
  void deliversNothingFromCallerThatReturnsTargetsOwnProof() throws Exception {
    try (SSLSocket socket = openTlsSocket()) {
      ByteString hello = createBytes(Handshake.NONCE_BYTES).concat(ByteString.copyFromUtf8("i1"));
      encodeFrame(Frame.Type.HELLO, hello).writeTo(socket.getOutputStream());
      socket.getInputStream().skipNBytes(Frame.HEADER_BYTES + Handshake.NONCE_BYTES);
      ByteString proof = ByteString.copyFrom(socket.getInputStream().readNBytes(32));

      ByteString frames =
          encodeFrame(Frame.Type.PROOF, proof).concat(encodeFrame(Frame.Type.REQUEST, REQUEST));
      socket.getOutputStream().write(frames.toByteArray());

      assertThat(socket.getInputStream().read()).isEqualTo(-1);
      assertThat(node.peerRequests).isEmpty();
    }
  }

  @Test
  void closesConnectionOnLargeFrameBeforeAuthentication() throws Exception {
    try (SSLSocket socket = openTlsSocket()) {
      socket
          .getOutputStream()
          .write(encodeFrame(Frame.Type.HELLO, createBytes(1025)).toByteArray());

      assertThat(socket.getInputStream().read()).isEqualTo(-1);
    }
  }

  @Test
  void neverSendsCallThatTimedOutDuringHandshake() {
    proxy.delayMillisPer64KiB = 200;

    assertThat(startCall(proxied, createBytes(9), SHORT).join()).isInstanceOf(NotSent.class);

    assertThat(callPeer(proxied)).isInstanceOf(Answered.class);
    assertThat(node.peerRequests).containsExactly(REQUEST);
  }

  @Test
  void failsCallBeforeItsTimeoutWhenHandshakeStalls() {
    proxy.stallConnections(1);

    assertThat(callPeer(proxied)).isInstanceOf(NotSent.class);
    assertThat(callPeer(proxied)).isInstanceOf(Answered.class);
  }

  @Test
  void timesOutOneCallWithoutAffectingOthers() {
    var response = new CompletableFuture<ByteString>();
    node.peerHandler = _ -> response;
    CompletableFuture<PeerResult> longCall = startCall(direct, REQUEST, LONG);
    await().until(() -> node.peerRequests.size() == 1);

    assertThat(startCall(direct, REQUEST, SHORT).join()).isInstanceOf(Indeterminate.class);

    targetLoop.execute(() -> response.complete(REQUEST));
    assertThat(longCall.join()).isInstanceOf(Answered.class);
  }

  @Test
  void replacesSilentConnectionEvenIfEveryCallTimesOutFirst() {
    assertThat(callPeer(proxied)).isInstanceOf(Answered.class);
    proxy.stallConnections(1);

    await().until(() -> startCall(proxied, REQUEST, SHORT).join() instanceof Answered);

    assertThat(proxy.connectionCount).hasValue(2);
  }

  @Test
  void refusesCallWhileSendBufferIsFull() {
    assertThat(callPeer(proxied)).isInstanceOf(Answered.class);
    proxy.stallConnections(1);
    ByteString half = createBytes(TcpPeerTransport.SEND_BUFFER_BYTES);
    CompletableFuture<PeerResult> buffered = startCall(proxied, half.concat(half), LONG);

    assertThat(callPeer(proxied)).isInstanceOf(NotSent.class);
    assertThat(buffered.join()).isInstanceOf(Indeterminate.class);
  }

  @Test
  void totalBacklogLimitsOnlyConnectionsThatHaveOne() {
    var limited =
        new TcpPeerTransport(
            callerLoop,
            TestConfigs.createPauseDetector(callerLoop),
            callerBudget,
            /* maxTotalBytes= */ 3 << 20);
    ByteString large = createBytes(2 << 20);

    // Nothing is sent during one task of the loop.
    List<CompletableFuture<PeerResult>> results =
        CompletableFuture.supplyAsync(
                () ->
                    Stream.of(proxied, proxied, proxied, direct, direct)
                        .map(target -> limited.call(target, Channel.INTERACTIVE, large, LONG))
                        .toList(),
                callerLoop)
            .join();

    assertThat(results)
        .map(result -> result.join() instanceof NotSent)
        .containsExactly(false, false, true, false, true);
  }

  @Test
  void exposesNoPlaintextToRecordingProxy() {
    String marker = "confidential-marker";
    ByteString request = ByteString.copyFromUtf8(marker.repeat(5000));
    node.peerAddress =
        new PeerAddress(marker, proxied.host(), proxied.port(), ByteString.copyFromUtf8(marker));
    proxy.recording = true;

    assertThat(startCall(node.peerAddress, request, LONG).join()).isEqualTo(new Answered(request));

    assertThat(proxy.recordedBytes.size()).isGreaterThan(2 * request.size());
    assertThat(proxy.recordedBytes.toString(ISO_8859_1)).doesNotContain(marker);
  }

  @Test
  void deliversNoRequestThatProxyModified() {
    assertThat(callPeer(proxied)).isInstanceOf(Answered.class);
    proxy.corruptNextRequest.set(true);

    assertThat(callPeer(proxied)).isInstanceOf(Indeterminate.class);

    assertThat(node.peerRequests).hasSize(1);
    assertThat(callPeer(proxied)).isInstanceOf(Answered.class);
  }

  @Test
  void acceptsNoResponseThatProxyModified() {
    node.peerHandler =
        request -> {
          proxy.corruptNextResponse.set(true);
          return completedFuture(request);
        };

    assertThat(callPeer(proxied)).isInstanceOf(Indeterminate.class);
  }

  @Test
  void sendsNothingThroughProxyThatTerminatesTls() throws Exception {
    SSLContext context = TestCertificates.createTrustAllContext();
    try (var terminating =
        new PartitionProxy(
            direct.port(), context.getServerSocketFactory(), context.getSocketFactory())) {
      terminating.recording = true;
      var target = new PeerAddress("i1", direct.host(), terminating.getPort(), SECRET);

      // The proxy's first handshake can exceed the caller's timeout while its classes load.
      await().until(() -> ((NotSent) callPeer(target)).reason().contains("Authentication failed"));

      assertThat(terminating.recordedBytes.toString(ISO_8859_1))
          .contains("i1")
          .doesNotContain(REQUEST.toStringUtf8(), SECRET.toStringUtf8());
      assertThat(node.peerRequests).isEmpty();
    }
  }

  @Test
  void refusesTls12() throws Exception {
    try (SSLSocket socket = openTlsSocket()) {
      socket.setEnabledProtocols(new String[] {"TLSv1.2"});

      assertThatThrownBy(socket::startHandshake).isInstanceOf(SSLException.class);
    }
  }

  @Test
  void sendsNoChallengeToPlaintextCaller() throws IOException {
    try (var socket = new Socket(ANY_PORT.getAddress(), direct.port())) {
      ByteString hello = createBytes(Handshake.NONCE_BYTES).concat(ByteString.copyFromUtf8("i1"));
      socket.getOutputStream().write(encodeFrame(Frame.Type.HELLO, hello).toByteArray());

      // At most a TLS alert precedes the end of the stream.
      assertThat(socket.getInputStream().readAllBytes()).hasSizeLessThan(Frame.HEADER_BYTES);
    }
  }

  private SSLSocket openTlsSocket() throws Exception {
    return (SSLSocket)
        TestCertificates.createTrustAllContext()
            .getSocketFactory()
            .createSocket(ANY_PORT.getAddress(), direct.port());
  }

  private PeerResult callPeer(PeerAddress target) {
    return startCall(target, REQUEST, LONG).join();
  }

  private CompletableFuture<PeerResult> startCall(
      PeerAddress target, ByteString request, Duration timeout) {
    return callerLoop.submit(() -> {
      var result = transport.call(target, Channel.INTERACTIVE, request, timeout);
      assertThat(result).isNotDone();
      return result;
    });
  }

  private ByteString createBytes(int size) {
    byte[] bytes = new byte[size];
    random.nextBytes(bytes);
    return ByteString.copyFrom(bytes);
  }

  private static ByteString encodeFrame(Frame.Type type, ByteString payload) {
    ByteBuffer header = ByteBuffer.allocate(14).put((byte) 1).put(type.code).putLong(0);
    return ByteString.copyFrom(header.putInt(payload.size()).flip()).concat(payload);
  }
}
