package io.cellfleet.server;

import static io.cellfleet.server.testing.RawHttpClient.ANY_PORT;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.google.protobuf.ByteString;
import io.cellfleet.core.spi.PeerAddress;
import io.cellfleet.core.spi.PeerResult;
import io.cellfleet.core.spi.PeerTransport;
import io.cellfleet.executor.ProcessMemory;
import io.cellfleet.executor.ResultBudget;
import io.cellfleet.server.eventloop.NodeEventLoop;
import io.cellfleet.server.http.BearerToken;
import io.cellfleet.server.peer.TcpPeerTransport;
import io.cellfleet.server.testing.FakeNode;
import io.cellfleet.server.testing.RawHttpClient;
import io.cellfleet.server.testing.TestConfigs;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Scanner;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.condition.DisabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Stops a server process with SIGSTOP while requests wait in its sockets and accept backlog. */
@DisabledOnOs(OS.WINDOWS)
final class ProcessPauseTest {
  private static final String COMMAND = "POST /v1/cells/cart/c1/add";
  private static final Duration THRESHOLD = Duration.ofMillis(1200);

  /** Shorter than the 2 s after which the calling peer would close its connection itself. */
  private static final Duration PAUSE = Duration.ofMillis(1400);

  @AutoClose private final NodeEventLoop loop = new NodeEventLoop();
  private final PeerTransport transport =
      new TcpPeerTransport(
          loop,
          TestConfigs.createPauseDetector(loop),
          new ResultBudget(ProcessMemory.createDefaultPlan()));

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void runsNoRequestThatWaitedDuringPause(boolean useNio) throws Exception {
    Process process =
        new ProcessBuilder(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "-Dio.netty.transport.noNative=" + useNio,
                "--enable-native-access=ALL-UNNAMED",
                "--class-path=" + System.getProperty("java.class.path"),
                ServerProcess.class.getName())
            .redirectErrorStream(true)
            .start();
    List<RawHttpClient> clients = new ArrayList<>();
    try (var output = new Scanner(process.getInputStream(), UTF_8)) {
      assertThat(output.findWithinHorizon("PORTS", 0)).isNotNull();
      var address = new InetSocketAddress(ANY_PORT.getAddress(), output.nextInt());
      PeerAddress peer = createPeerAddress(output.nextInt());
      clients.add(new RawHttpClient(address));
      assertThat(clients.getFirst().sendRequest(COMMAND, "").readResponse().body()).isEqualTo("1");
      assertThat(callPeer(peer, Duration.ofSeconds(10))).isInstanceOf(PeerResult.Answered.class);

      sendSignal("-STOP", process);
      for (int index = 0; index < 50; index++) {
        clients.add(new RawHttpClient(address));
      }
      for (RawHttpClient client : clients) {
        client.sendRequest(COMMAND, "");
      }
      assertThat(callPeer(peer, PAUSE)).isInstanceOf(PeerResult.Indeterminate.class);
      sendSignal("-CONT", process);

      for (RawHttpClient client : clients) {
        assertThat(client.isClosedByServer()).isTrue();
      }
      // A connection that is opened while the backlog is being emptied is closed as well.
      String requestCount =
          await()
              .ignoreExceptionsInstanceOf(IOException.class)
              .until(() -> RawHttpClient.fetchResponse(address, COMMAND, "").body(), _ -> true);
      assertThat(requestCount).isEqualTo("3");
    } finally {
      process.destroyForcibly().waitFor();
      for (RawHttpClient client : clients) {
        client.close();
      }
    }
  }

  private PeerResult callPeer(PeerAddress peer, Duration timeout) {
    var channel = PeerTransport.Channel.INTERACTIVE;
    return loop.submit(() -> transport.call(peer, channel, ByteString.EMPTY, timeout)).join();
  }

  private static PeerAddress createPeerAddress(int port) {
    return new PeerAddress("i1", "127.0.0.1", port, ByteString.copyFromUtf8("secret"));
  }

  private static void sendSignal(String signal, Process process) throws Exception {
    Process kill = new ProcessBuilder("sh", "-c", "kill " + signal + " " + process.pid()).start();
    assertThat(kill.waitFor()).isZero();
  }

  /** Answers each client with the number of client and peer requests that reached the node. */
  static final class ServerProcess {
    private ServerProcess() {}

    public static void main(String[] arguments) throws IOException {
      var node = new FakeNode();
      node.clientHandler =
          _ -> {
            int count = node.clientRequests.size() + node.peerRequests.size();
            return completedFuture(FakeNode.createReply(ByteString.copyFromUtf8("" + count)));
          };
      NodeServer.NodeFactory factory =
          (_, _, _, _, ports) -> {
            node.peerAddress = createPeerAddress(ports.peerPort());
            return new NodeServer.HostedNode(node, FakeNode.APPLICATION, () -> {});
          };
      var config = TestConfigs.createServerConfig(BearerToken.NONE, Duration.ZERO, THRESHOLD);
      try (var server = NodeServer.bind(config, factory)) {
        server.startNode().join();
        System.out.println(
            "PORTS " + server.getCellAddress().getPort() + " " + node.peerAddress.port());
        System.in.transferTo(System.out);
      }
    }
  }
}
