package io.cellfleet.bench.network;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.io.Closer;
import io.cellfleet.bench.fleet.Polling;
import java.io.IOException;
import java.net.ConnectException;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.SocketTimeoutException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;

@EnabledOnOs(OS.LINUX)
@Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class RelayNetworkTest {
  private final Closer resources = Closer.create();
  private final List<ServerSocket> listeners = new ArrayList<>();
  private RelayNetwork network;
  private Socket caller;
  private Socket target;

  @BeforeEach
  void connectNodes() throws IOException {
    for (int index = 0; index < 3; index++) {
      listeners.add(
          resources.register(new ServerSocket(0, 1, RelayNetwork.getPrivateAddress(index))));
    }
    network = new RelayNetwork(listeners.getLast().getLocalPort());
    resources.register(network::close);
    for (int index = 0; index < 2; index++) {
      ServerSocket listener = listeners.get(index);
      network.attachNode(
          new RelayNetwork.Node(
              "node" + index, listener.getInetAddress(), listener.getLocalPort(), List.of()));
    }
    caller = resources.register(connectToTarget());
    target = resources.register(listeners.get(1).accept());
  }

  @AfterEach
  void closeResources() throws IOException {
    resources.close();
  }

  @Test
  void holdsBytesAndCloseInOneDirectionUntilCutEnds() throws IOException {
    network.cutNodes(List.of("node1"), Cut.SENT_BYTES);
    caller.getOutputStream().write(1);
    assertThat(target.getInputStream().read()).isEqualTo(1);
    target.getOutputStream().write(2);
    target.close();
    caller.setSoTimeout(200);
    assertThatThrownBy(caller.getInputStream()::read).isInstanceOf(SocketTimeoutException.class);
    caller.setSoTimeout(0);
    network.endCut();
    assertThat(caller.getInputStream().readAllBytes()).containsExactly(2);
  }

  @Test
  void delaysSentBytes() throws IOException {
    var delay = Duration.ofMillis(300);
    network.setDelay(List.of("node0"), delay);
    long startNanos = System.nanoTime();
    caller.getOutputStream().write(1);
    assertThat(target.getInputStream().read()).isEqualTo(1);
    assertThat(System.nanoTime() - startNanos).isGreaterThanOrEqualTo(delay.toNanos());
  }

  @Test
  void refusesConnectionsToDetachedNode() throws InterruptedException {
    network.detachNode("node1");
    // The selector releases a closed listener's socket in its next iteration.
    Polling.waitUntil(
        "the connection is refused",
        Duration.ofSeconds(30),
        () -> {
          try (var _ = connectToTarget()) {
            return false;
          } catch (ConnectException _) {
            return true;
          }
        });
  }

  @Test
  void attachesNodeAgainRightAfterItsDetachment() throws Exception {
    ServerSocket listener = listeners.get(1);
    for (int count = 0; count < 50; count++) {
      network.detachNode("node1");
      network.attachNode(
          new RelayNetwork.Node(
              "node1", listener.getInetAddress(), listener.getLocalPort(), List.of()));
    }
    resources.register(connectToTarget()).getOutputStream().write(1);

    assertThat(resources.register(listener.accept()).getInputStream().read()).isEqualTo(1);
  }

  @Test
  void waitsForPortThatIsStillBound() throws Exception {
    ServerSocket listener =
        resources.register(new ServerSocket(0, 1, RelayNetwork.getPrivateAddress(3)));
    ServerSocket occupant =
        resources.register(
            new ServerSocket(listener.getLocalPort(), 1, listeners.getFirst().getInetAddress()));
    var attachment =
        new FutureTask<>(() -> {
          network.attachNode(
              new RelayNetwork.Node(
                  "node3", listener.getInetAddress(), listener.getLocalPort(), List.of()));
          return null;
        });
    Thread.startVirtualThread(attachment);
    assertThatThrownBy(() -> attachment.get(200, TimeUnit.MILLISECONDS))
        .isInstanceOf(TimeoutException.class);

    occupant.close();

    attachment.get();
    resources
        .register(new Socket(occupant.getInetAddress(), listener.getLocalPort()))
        .getOutputStream()
        .write(1);
    assertThat(resources.register(listener.accept()).getInputStream().read()).isEqualTo(1);
  }

  private Socket connectToTarget() throws IOException {
    return new Socket(listeners.getFirst().getInetAddress(), listeners.get(1).getLocalPort());
  }
}
