package io.cellfleet.server.eventloop;

import com.google.common.base.Splitter;
import io.netty.channel.Channel;
import io.netty.channel.ChannelException;
import io.netty.channel.ServerChannel;
import io.netty.channel.epoll.EpollSocketChannel;
import io.netty.channel.unix.IntegerUnixChannelOption;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Set;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The TCP operations that only Linux has. */
public final class LinuxSockets {
  private static final Logger LOG = LoggerFactory.getLogger(LinuxSockets.class);

  private static final IntegerUnixChannelOption SO_BINDTOIFINDEX =
      new IntegerUnixChannelOption("SO_BINDTOIFINDEX", /* level= */ 1, /* optname= */ 62);

  // From the kernel's tcp_states.h.
  private static final int TCP_ESTABLISHED = 1;
  private static final int TCP_SYN_RECV = 3;
  private static final int TCP_FIN_WAIT1 = 4;
  private static final int TCP_CLOSE_WAIT = 8;

  private static final Set<Integer> STATES_BEFORE_ACCEPT =
      Set.of(TCP_SYN_RECV, TCP_ESTABLISHED, TCP_CLOSE_WAIT);

  private static final Splitter COLUMN_SPLITTER = Splitter.on(' ').omitEmptyStrings();
  private static final int LOCAL_ADDRESS_COLUMN = 1;
  private static final int STATE_COLUMN = 3;
  private static final int INODE_COLUMN = 9;

  private LinuxSockets() {}

  /** Returns whether the output is shut down, and the peer is known not to have acknowledged it. */
  public static boolean hasUnacknowledgedFin(Channel connection) {
    return connection instanceof EpollSocketChannel socket
        && socket.isOpen()
        && socket.tcpInfo().state() == TCP_FIN_WAIT1;
  }

  /**
   * Makes the kernel accept output for {@code connection} only while it has fewer than {@code
   * maxBytes} that it has not sent. By default it buffers up to 4 MiB for a peer that does not
   * read.
   */
  public static void limitUnsentBytes(Channel connection, long maxBytes) {
    if (connection instanceof EpollSocketChannel socket && socket.isOpen()) {
      socket.config().setTcpNotSentLowAt(maxBytes);
    }
  }

  /**
   * Returns the time since {@code connection} last received data, or else since its handshake. It
   * is zero if unknown.
   */
  public static Duration readInputAge(Channel connection) {
    return connection instanceof EpollSocketChannel socket && socket.isOpen()
        ? Duration.ofMillis(socket.tcpInfo().lastDataRecv())
        : Duration.ZERO;
  }

  /**
   * Returns the time since {@code connection} last sent data, or else since its handshake. It is
   * zero if unknown.
   */
  static Duration readOutputAge(Channel connection) {
    return connection instanceof EpollSocketChannel socket && socket.isOpen()
        ? Duration.ofMillis(socket.tcpInfo().lastDataSent())
        : Duration.ZERO;
  }

  /**
   * Restricts {@code listener} to an interface that does not exist. The kernel then refuses each
   * new SYN as on a closed port, but completes the handshakes that it has begun and keeps the
   * backlog.
   *
   * @return false if the transport is not epoll, or the kernel is older than 5.7
   */
  static boolean refuseNewHandshakes(ServerChannel listener) {
    try {
      return listener.config().setOption(SO_BINDTOIFINDEX, Integer.MAX_VALUE);
    } catch (ChannelException e) {
      LOG.debug("Cannot set SO_BINDTOIFINDEX on {}", listener.localAddress(), e);
      return false;
    }
  }

  /** Returns whether a connection to {@code port} is in its handshake or in the backlog. Blocks. */
  static boolean hasUnacceptedConnection(int port) {
    String portSuffix = ":%04X".formatted(port);
    return Stream.of("/proc/net/tcp", "/proc/net/tcp6")
        .anyMatch(table -> listsUnacceptedConnection(Path.of(table), portSuffix));
  }

  private static boolean listsUnacceptedConnection(Path table, String portSuffix) {
    try (Stream<String> rows = Files.lines(table)) {
      return rows.filter(row -> row.contains(portSuffix))
          .map(COLUMN_SPLITTER::splitToList)
          .anyMatch(columns ->
              columns.get(LOCAL_ADDRESS_COLUMN).endsWith(portSuffix)
                  && STATES_BEFORE_ACCEPT.contains(Integer.parseInt(columns.get(STATE_COLUMN), 16))
                  && columns.get(INODE_COLUMN).equals("0"));
    } catch (IOException | UncheckedIOException e) {
      LOG.debug("Cannot read {}", table, e);
      return false;
    }
  }
}
