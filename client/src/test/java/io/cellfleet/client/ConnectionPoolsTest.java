package io.cellfleet.client;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBufAllocator;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.nio.NioIoHandler;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;

class ConnectionPoolsTest {
  private static final int CONNECTION_COUNT = 1_500;

  /** With a small stack, fewer connections expose a recursion over them. */
  private static final int STACK_BYTES = 160 << 10;

  private static final Duration TIMEOUT = Duration.ofSeconds(30);
  private static final byte[] RESPONSE =
      "HTTP/1.1 200 OK\r\nContent-Length: 2\r\n\r\n{}".getBytes(US_ASCII);
  private static final byte[] REFUSAL =
      "HTTP/1.1 503 Service Unavailable\r\nConnection: close\r\nContent-Length: 2\r\n\r\n{}"
          .getBytes(US_ASCII);

  private final EventLoopGroup eventLoops =
      new MultiThreadIoEventLoopGroup(
          1, Thread.ofPlatform().stackSize(STACK_BYTES).factory(), NioIoHandler.newFactory());
  private final ConnectionPools pools =
      new ConnectionPools(
          eventLoops.next(), new ClientOptions("", 1, CONNECTION_COUNT, TIMEOUT, TIMEOUT));
  private final List<Socket> sockets = new ArrayList<>();

  /** The allocator's static initializer fails on the small stack. */
  @BeforeAll
  static void initializeAllocator() {
    ByteBufAllocator.DEFAULT.directBuffer().release();
  }

  @AfterEach
  void closeConnections() throws IOException {
    eventLoops.shutdownGracefully(0, 1, TimeUnit.SECONDS).syncUninterruptibly();
    for (Socket socket : sockets) {
      socket.close();
    }
  }

  @Test
  void reconnectsAfterServerClosedAllIdleConnections() throws IOException {
    try (var server = new ServerSocket(0, 0, InetAddress.getLoopbackAddress())) {
      server.setSoTimeout((int) TIMEOUT.toMillis());
      completeConcurrentAttempts(server, CONNECTION_COUNT);
      for (Socket socket : sockets) {
        socket.shutdownOutput();
        // Returns once the client has closed its side.
        socket.getInputStream().readAllBytes();
      }
      completeConcurrentAttempts(server, 1);
    }
  }

  @Test
  void endpointIsBusyOnlyAfterAnswerWithAllConnectionsInUse() throws Exception {
    try (var server = new ServerSocket(0, 0, InetAddress.getLoopbackAddress())) {
      server.setSoTimeout((int) TIMEOUT.toMillis());
      var endpoint = (InetSocketAddress) server.getLocalSocketAddress();
      List<Boolean> busyFlags = new ArrayList<>();
      for (int connectionCount : List.of(2, 1)) {
        var options = new ClientOptions("", 1, connectionCount, TIMEOUT, TIMEOUT);
        var smallPools = new ConnectionPools(pools.eventLoop, options);
        var isBusy = new CompletableFuture<Boolean>();
        pools.eventLoop.execute(() ->
            smallPools.sendAttempt(
                createTransmission(endpoint, CellRequest.PING),
                _ -> isBusy.complete(smallPools.isBusy(endpoint, Duration.ofHours(1)))));
        sockets.add(server.accept());
        assertThat(sockets.getLast().getInputStream().read()).isEqualTo('G');
        sockets.getLast().getOutputStream().write(RESPONSE);
        busyFlags.add(isBusy.get());
      }

      assertThat(busyFlags).containsExactly(false, true);
    }
  }

  @Test
  void givesRetriesOneQuarterOfTheConnections() throws Exception {
    try (var server = new ServerSocket(0, 0, InetAddress.getLoopbackAddress())) {
      server.setSoTimeout((int) TIMEOUT.toMillis());
      var endpoint = (InetSocketAddress) server.getLocalSocketAddress();
      var smallPools =
          new ConnectionPools(pools.eventLoop, new ClientOptions("", 1, 4, TIMEOUT, TIMEOUT));
      var retry =
          new Transmission(
              endpoint,
              /* isDiscovered= */ false,
              CellRequest.PING,
              Map.of(ConnectionPools.RETRY_HEADER, "true"),
              Optional::empty);
      var excess = new CompletableFuture<Attempt>();
      var later = new CompletableFuture<Attempt>();

      pools.eventLoop.execute(() -> {
        smallPools.sendAttempt(retry, _ -> smallPools.sendAttempt(retry, later::complete));
        smallPools.sendAttempt(retry, excess::complete);
      });

      assertThat(excess.get().outcome()).isEqualTo(ConnectionPools.NO_FREE_CONNECTION);
      sockets.add(server.accept());
      sockets.getFirst().setSoTimeout((int) TIMEOUT.toMillis());
      for (int index = 0; index < 2; index++) {
        assertThat(sockets.getFirst().getInputStream().read(new byte[4_096])).isPositive();
        sockets.getFirst().getOutputStream().write(RESPONSE);
      }
      assertThat(later.get().outcome()).isInstanceOf(Outcome.Response.class);
    }
  }

  @Test
  void readsRefusalThatPrecedesResetAlthoughWriteFails() throws IOException {
    try (var server = new ServerSocket(0, 0, InetAddress.getLoopbackAddress())) {
      server.setSoTimeout((int) TIMEOUT.toMillis());
      completeConcurrentAttempts(server, 1);
      var command = CellRequest.createCommand("cart", "c1", "addItem", " ".repeat(2 << 20));
      var attempt = new CompletableFuture<Attempt>();

      // On the event loop, so that the client cannot read the refusal before it writes.
      var _ =
          pools.eventLoop.submit(() -> {
            // The first request is unread, so closing sends a reset.
            try (Socket socket = sockets.getFirst()) {
              socket.setTcpNoDelay(true);
              socket.getOutputStream().write(REFUSAL);
            }
            pools.sendAttempt(
                createTransmission((InetSocketAddress) server.getLocalSocketAddress(), command),
                attempt::complete);
            return null;
          });

      assertThat(attempt)
          .succeedsWithin(TIMEOUT)
          .extracting(Attempt::outcome)
          .isEqualTo(
              new Outcome.Response(503, -1, -1, "", false, false, false, false, false, "", "{}"));
    }
  }

  @Test
  void skipsInterimResponses() throws IOException {
    try (var server = new ServerSocket(0, 0, InetAddress.getLoopbackAddress())) {
      server.setSoTimeout((int) TIMEOUT.toMillis());
      var endpoint = (InetSocketAddress) server.getLocalSocketAddress();
      var command = CellRequest.createCommand("cart", "c1", "addItem", "{}");
      var attempt = new CompletableFuture<Attempt>();
      pools.eventLoop.execute(
          () -> pools.sendAttempt(createTransmission(endpoint, command), attempt::complete));
      sockets.add(server.accept());
      assertThat(sockets.getFirst().getInputStream().read()).isEqualTo('P');

      var output = sockets.getFirst().getOutputStream();
      output.write(
          "HTTP/1.1 100 Continue\r\n\r\nHTTP/1.1 103 Early Hints\r\n\r\n".getBytes(US_ASCII));
      output.write(RESPONSE);

      assertThat(attempt)
          .succeedsWithin(TIMEOUT)
          .extracting(Attempt::outcome)
          .isEqualTo(
              new Outcome.Response(200, -1, -1, "", false, false, false, false, false, "", "{}"));
    }
  }

  private static Transmission createTransmission(InetSocketAddress endpoint, CellRequest request) {
    return new Transmission(
        endpoint, /* isDiscovered= */ false, request, Map.of(), Optional::empty);
  }

  private void completeConcurrentAttempts(ServerSocket server, int count) throws IOException {
    var endpoint = (InetSocketAddress) server.getLocalSocketAddress();
    var query = CellRequest.createQuery("cart", "c1", "listItems", Map.of());
    var attempts = new ArrayList<CompletableFuture<Attempt>>();
    for (int index = 0; index < count; index++) {
      var attempt = new CompletableFuture<Attempt>();
      attempts.add(attempt);
      pools.eventLoop.execute(
          () -> pools.sendAttempt(createTransmission(endpoint, query), attempt::complete));
      sockets.add(server.accept());
    }
    for (Socket socket : sockets.subList(sockets.size() - count, sockets.size())) {
      socket.getOutputStream().write(RESPONSE);
    }
    for (CompletableFuture<Attempt> attempt : attempts) {
      assertThat(attempt)
          .succeedsWithin(TIMEOUT)
          .extracting(Attempt::outcome)
          .isInstanceOf(Outcome.Response.class);
    }
  }
}
