package io.cellfleet.store;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.hash.HashCode;
import io.netty.buffer.Unpooled;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.epoll.Epoll;
import io.netty.channel.epoll.EpollIoHandler;
import io.netty.channel.nio.NioIoHandler;
import io.netty.handler.codec.http.DefaultHttpRequest;
import io.netty.handler.codec.http.FullHttpResponse;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpVersion;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.URI;
import java.util.LinkedHashMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

class UpstreamBackendTest {
  private static final int TIMEOUT_MS = 30_000;

  /** With a small stack, fewer connections expose a recursion over them. */
  private static final int STACK_BYTES = 160 << 10;

  private static final ReceivedRequest REQUEST =
      new ReceivedRequest(
          new DefaultHttpRequest(HttpVersion.HTTP_1_1, HttpMethod.DELETE, "/bucket/key"),
          Unpooled.EMPTY_BUFFER,
          HashCode.fromInt(0));

  @Test
  void reconnectsAfterUpstreamClosedAllIdleConnections() throws Exception {
    var eventLoops =
        new MultiThreadIoEventLoopGroup(
            1,
            Thread.ofPlatform().stackSize(STACK_BYTES).factory(),
            Epoll.isAvailable() ? EpollIoHandler.newFactory() : NioIoHandler.newFactory());
    try (var upstream = new ServerSocket(0, 0, InetAddress.getLoopbackAddress())) {
      upstream.setSoTimeout(TIMEOUT_MS);
      URI url = URI.create("http://127.0.0.1:" + upstream.getLocalPort());
      var backend = new UpstreamBackend(url, eventLoops, /* closesAfter412= */ false);
      answerAndCloseConnections(backend, upstream, 1_500);
      answerAndCloseConnections(backend, upstream, 1);
    } finally {
      eventLoops.shutdownGracefully(0, 1, TimeUnit.SECONDS).sync();
    }
  }

  private static void answerAndCloseConnections(
      UpstreamBackend backend, ServerSocket upstream, int connectionCount) throws Exception {
    var responses = new LinkedHashMap<Socket, CompletableFuture<FullHttpResponse>>();
    while (responses.size() < connectionCount) {
      CompletableFuture<FullHttpResponse> response = backend.sendRequest(REQUEST);
      responses.put(upstream.accept(), response);
    }
    for (var entry : responses.entrySet()) {
      Socket socket = entry.getKey();
      socket.setSoTimeout(TIMEOUT_MS);
      assertThat(socket.getInputStream().readNBytes(6)).asString(US_ASCII).isEqualTo("DELETE");
      socket.getOutputStream().write("HTTP/1.1 204 No Content\r\n\r\n".getBytes(US_ASCII));
      entry.getValue().get(TIMEOUT_MS, TimeUnit.MILLISECONDS).release();
    }
    for (Socket socket : responses.keySet()) {
      try (socket) {
        socket.shutdownOutput();
        // Returns once the backend has closed its side.
        socket.getInputStream().readAllBytes();
      }
    }
  }
}
