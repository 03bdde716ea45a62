package io.cellfleet.server.peer;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import javax.net.ServerSocketFactory;
import javax.net.SocketFactory;

/** A loopback TCP proxy that can stall, slow, record or corrupt its connections. */
final class PartitionProxy implements AutoCloseable {
  final AtomicInteger connectionCount = new AtomicInteger();
  volatile long delayMillisPer64KiB;
  volatile boolean recording;
  final ByteArrayOutputStream recordedBytes = new ByteArrayOutputStream();

  final AtomicBoolean corruptNextRequest = new AtomicBoolean();
  final AtomicBoolean corruptNextResponse = new AtomicBoolean();

  private final InetAddress loopback = InetAddress.getLoopbackAddress();
  private final ServerSocket listener;
  private final SocketFactory targetSockets;
  private final ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor();
  private volatile int stalledConnectionCount;

  PartitionProxy(int targetPort) throws IOException {
    this(targetPort, ServerSocketFactory.getDefault(), SocketFactory.getDefault());
  }

  /** With TLS socket factories, the proxy terminates TLS and relays the plaintext. */
  PartitionProxy(int targetPort, ServerSocketFactory callerSockets, SocketFactory targetSockets)
      throws IOException {
    this.listener = callerSockets.createServerSocket(0, 50, loopback);
    this.targetSockets = targetSockets;
    threads.execute(() -> acceptConnections(targetPort));
  }

  int getPort() {
    return listener.getLocalPort();
  }

  /** Stalls the first {@code count} connections for good, including those not yet opened. */
  void stallConnections(int count) {
    stalledConnectionCount = count;
  }

  @Override
  public void close() throws IOException {
    listener.close();
    threads.shutdownNow();
  }

  private void acceptConnections(int targetPort) {
    try {
      while (true) {
        Socket caller = listener.accept();
        Socket target = targetSockets.createSocket(loopback, targetPort);
        int index = connectionCount.getAndIncrement();
        threads.execute(() -> forwardBytes(index, caller, target, corruptNextRequest));
        threads.execute(() -> forwardBytes(index, target, caller, corruptNextResponse));
      }
    } catch (IOException _) {
      // The proxy was closed.
    }
  }

  private void forwardBytes(
      int connectionIndex, Socket source, Socket destination, AtomicBoolean corruptNextRead) {
    byte[] buffer = new byte[64 << 10];
    try (source;
        destination) {
      for (int length; (length = source.getInputStream().read(buffer)) > 0; ) {
        boolean stalled = connectionIndex < stalledConnectionCount;
        Thread.sleep(stalled ? Long.MAX_VALUE : delayMillisPer64KiB);
        if (recording) {
          recordedBytes.write(buffer, 0, length);
        }
        if (corruptNextRead.getAndSet(false)) {
          buffer[length - 1] ^= 1;
        }
        destination.getOutputStream().write(buffer, 0, length);
      }
    } catch (IOException | InterruptedException _) {
      // One end, or the proxy, was closed.
    }
  }
}
