package io.cellfleet.server.eventloop;

import static io.cellfleet.server.testing.RawHttpClient.ANY_PORT;
import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.cellfleet.core.spi.PeerAddress;
import io.cellfleet.core.spi.PeerResult;
import io.cellfleet.core.spi.PeerTransport.Channel;
import io.cellfleet.executor.ProcessMemory;
import io.cellfleet.executor.ResultBudget;
import io.cellfleet.server.http.BearerToken;
import io.cellfleet.server.http.HttpLimits;
import io.cellfleet.server.http.HttpServer;
import io.cellfleet.server.peer.PeerServer;
import io.cellfleet.server.peer.TcpPeerTransport;
import io.cellfleet.server.testing.FakeNode;
import io.cellfleet.server.testing.RawHttpClient;
import io.cellfleet.server.testing.TestConfigs;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A pause between two requests of one socket read, where no timer can detect it first. */
final class EventLoopStallTest {
  @AutoClose private final NodeEventLoop loop = new NodeEventLoop();
  private volatile Instant wallTime = Instant.EPOCH;
  private volatile long pausedNanos;
  private final PauseDetector detector =
      new PauseDetector(
          loop,
          PauseDetector.DEFAULT_THRESHOLD,
          () -> System.nanoTime() + pausedNanos,
          () -> wallTime);
  private final FakeNode node = new FakeNode();

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void dropsSecondClientRequest(boolean isMonotonicClockStopped) throws IOException {
    node.clientHandler =
        _ -> {
          pausedNanos = isMonotonicClockStopped ? 0 : Duration.ofMinutes(3).toNanos();
          return pauseAndReturn(FakeNode.createReply(ByteString.EMPTY));
        };
    HttpServer server = startHttpServer();

    try (var client = new RawHttpClient(server.getAddress())) {
      client.sendText("POST /v1/cells/cart/c1/add HTTP/1.1\r\nHost: localhost\r\n\r\n".repeat(2));

      assertThat(client.readResponse().status()).isEqualTo(200);
      if (isMonotonicClockStopped) {
        // The node cannot distinguish this pause from a step of its wall clock.
        assertThat(client.readResponse().status()).isEqualTo(503);
      }
      assertThat(client.isClosedByServer()).isTrue();
      assertThat(node.clientRequests).hasSize(1);
    }
  }

  @Test
  void refusesRequestThatWaitedInBacklogDuringClockStep() throws IOException {
    var stalled = new CompletableFuture<Void>();
    var backlogFilled = new CompletableFuture<Void>();
    node.clientHandler =
        _ -> {
          stalled.complete(null);
          backlogFilled.join();
          return pauseAndReturn(FakeNode.createReply(ByteString.EMPTY));
        };
    HttpServer server = startHttpServer();
    String request = "POST /v1/cells/cart/c1/add HTTP/1.1\r\nHost: localhost\r\n\r\n";

    try (var accepted = new RawHttpClient(server.getAddress())) {
      accepted.sendText(request.repeat(2));
      stalled.join();
      try (var waiting = new RawHttpClient(server.getAddress())) {
        waiting.sendText(request);
        backlogFilled.complete(null);

        assertThat(waiting.readResponse().status()).isEqualTo(503);
        assertThat(node.clientRequests).hasSize(1);
      }
    }
  }

  @Test
  void dropsSecondPeerRequest() throws IOException {
    node.peerHandler = this::pauseAndReturn;
    int port =
        PeerServer.listen(
                loop,
                detector,
                TestConfigs.createAdmissionQueue(loop),
                ANY_PORT,
                completedFuture(node),
                new ResultBudget(ProcessMemory.createDefaultPlan()))
            .getPort();
    var target = new PeerAddress("i1", "127.0.0.1", port, ByteString.copyFromUtf8("secret"));
    node.peerAddress = target;
    var transport =
        new TcpPeerTransport(loop, detector, new ResultBudget(ProcessMemory.createDefaultPlan()));
    Supplier<CompletableFuture<PeerResult>> call =
        () -> transport.call(target, Channel.INTERACTIVE, ByteString.EMPTY, Duration.ofMinutes(1));

    PeerResult second =
        loop.submit(() -> call.get().thenCombine(call.get(), (_, result) -> result)).join();

    assertThat(second).isInstanceOf(PeerResult.Indeterminate.class);
    assertThat(node.peerRequests).hasSize(1);
  }

  private <T> CompletableFuture<T> pauseAndReturn(T response) {
    wallTime = Instant.ofEpochSecond(180);
    return completedFuture(response);
  }

  private HttpServer startHttpServer() throws IOException {
    var api = node.createCellApi(loop, BearerToken.NONE);
    return new HttpServer(
        loop,
        loop.getIoLoops(),
        detector,
        TestConfigs.createAdmissionQueue(loop),
        ANY_PORT,
        null,
        api,
        HttpLimits.DEFAULT,
        new ResultBudget(ProcessMemory.createDefaultPlan()),
        (_, _, _) -> {});
  }
}
