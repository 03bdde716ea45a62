package io.cellfleet.server.testing;

import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.time.Duration;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;

/**
 * Relays one loopback TCP connection with a delay in each direction. A failed write ends both
 * directions and discards the bytes in transit, as a reset can.
 */
public final class DelayingProxy implements AutoCloseable {
  public volatile Duration delay = Duration.ZERO;

  private final ServerSocket listener;
  private final Socket server;
  private final ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor();

  public DelayingProxy(InetSocketAddress serverAddress) throws IOException {
    listener = new ServerSocket(0, 1, serverAddress.getAddress());
    server = new Socket(serverAddress.getAddress(), serverAddress.getPort());
    var _ =
        threads.submit(() -> {
          try (Socket client = listener.accept()) {
            var responses = threads.submit(() -> forwardBytes(server, client));
            forwardBytes(client, server);
            return responses.get();
          }
        });
  }

  public InetSocketAddress getAddress() {
    return (InetSocketAddress) listener.getLocalSocketAddress();
  }

  @Override
  public void close() throws IOException {
    listener.close();
    server.close();
    threads.shutdownNow();
  }

  private Void forwardBytes(Socket source, Socket destination)
      throws IOException, InterruptedException {
    byte[] buffer = new byte[64 << 10];
    for (int length; (length = source.getInputStream().read(buffer)) > 0; ) {
      Thread.sleep(delay);
      destination.getOutputStream().write(buffer, 0, length);
    }
    Thread.sleep(delay);
    destination.shutdownOutput();
    return null;
  }
}
