package io.cellfleet.server.eventloop;

import io.netty.channel.epoll.Epoll;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetSocketAddress;
import java.net.Socket;

/**
 * A socket that is bound but does not listen. Connections to its address are refused, and the
 * kernel assigns its port to no other socket. Another process can still request that very port.
 *
 * <p>Thread-safe.
 */
public final class PortReservation implements AutoCloseable {
  /** Creates a server that listens on {@code address}. */
  @FunctionalInterface
  public interface ServerFactory<S> {
    S createServer(InetSocketAddress address) throws IOException;
  }

  private final Socket socket = new Socket();
  private final InetSocketAddress address;

  /** Throws if {@code bindAddress} is not local, or another socket listens on it. */
  public PortReservation(InetSocketAddress bindAddress) throws IOException {
    try {
      socket.setReuseAddress(true);
      socket.bind(bindAddress);
    } catch (IOException e) {
      socket.close();
      throw Listener.describeBindFailure(bindAddress, e);
    }
    address = new InetSocketAddress(bindAddress.getAddress(), socket.getLocalPort());
  }

  public InetSocketAddress getAddress() {
    return address;
  }

  /** Ends the reservation, and returns the server that {@code factory} creates on its address. */
  public <S> S replaceWithServer(ServerFactory<S> factory) throws IOException {
    try (socket) {
      // Only Linux binds two sockets to one address.
      if (!Epoll.isAvailable()) {
        socket.close();
      }
      return factory.createServer(address);
    }
  }

  @Override
  public void close() {
    try {
      socket.close();
    } catch (IOException e) {
      throw new UncheckedIOException("Cannot release " + address, e);
    }
  }
}
