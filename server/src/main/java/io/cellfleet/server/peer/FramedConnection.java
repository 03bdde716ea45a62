package io.cellfleet.server.peer;

import io.cellfleet.core.spi.PeerTransport;
import io.cellfleet.server.eventloop.NodeEventLoop;
import io.cellfleet.server.eventloop.TlsChannels;
import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.MaxMessagesRecvByteBufAllocator;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.handler.ssl.SslHandler;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Queue;

/**
 * What both ends of a peer connection share: TLS, framing, the send queue and the measure of
 * silence.
 *
 * <p>The frames of one event loop iteration leave in one system call. Queued payloads are
 * referenced, and copied to direct memory only as fast as the socket accepts them.
 *
 * <p>Silence is counted in timer ticks, not read from a clock, so a stall of this process is not
 * attributed to the peer.
 *
 * <p>Not thread-safe. The event loop owns each instance.
 */
@SuppressWarnings("FutureReturnValueIgnored") // A failed write reaches exceptionCaught.
abstract class FramedConnection extends SimpleChannelInboundHandler<Frame> {
  static final Duration TICK_INTERVAL = Duration.ofMillis(250);

  private static final int MAX_HANDSHAKE_PAYLOAD_BYTES = 1024;
  private static final int MAX_WRITE_BYTES = 256 << 10;

  /** A read is up to 64 KiB. With Netty's 16, a shard transfer delays every other connection. */
  private static final int MAX_READS_PER_ITERATION = 1;

  final NodeEventLoop loop;
  final Channel channel;

  /** Whether the other end has proved that it knows the secret. */
  boolean authenticated;

  /** Time without input. Before authentication, only a completed step resets it. */
  long silenceMillis;

  private final Queue<ByteBuffer> sendQueue = new ArrayDeque<>();
  private long queuedBytes;
  private long dequeuedBytes;
  private boolean flushScheduled;

  FramedConnection(NodeEventLoop loop, Channel channel) {
    super(Frame.class);
    this.loop = loop;
    this.channel = channel;
  }

  /** Acts on {@link #silenceMillis}, once per tick. */
  abstract void checkTimeouts();

  /** Called after the send queue may have shrunk. */
  void handleSendProgress() {}

  /** Called before a payload is allocated. Returns false to skip its frame. */
  boolean admitPayload(Frame.Type type, long callId, int payloadBytes) {
    return true;
  }

  final void installHandlers(SslHandler tlsHandler) {
    var decoder =
        new FrameDecoder(
            () -> authenticated ? PeerTransport.MAX_MESSAGE_BYTES : MAX_HANDSHAKE_PAYLOAD_BYTES,
            this::admitPayload);
    channel
        .config()
        .<MaxMessagesRecvByteBufAllocator>getRecvByteBufAllocator()
        .maxMessagesPerRead(MAX_READS_PER_ITERATION);
    channel.pipeline().addLast(decoder, this);
    TlsChannels.installHandler(channel, tlsHandler);
  }

  final void handleTick() {
    checkTimeouts();
    silenceMillis += TICK_INTERVAL.toMillis();
  }

  final long getQueuedBytes() {
    return queuedBytes;
  }

  /** Returns how many bytes have left the send queue since the connection was opened. */
  final long getDequeuedBytes() {
    return dequeuedBytes;
  }

  final void sendFrame(Frame frame) {
    sendQueue.add(
        ByteBuffer.allocate(Frame.HEADER_BYTES)
            .put(Frame.PROTOCOL_VERSION)
            .put(frame.type().code)
            .putLong(frame.callId())
            .putInt(frame.payload().size())
            .flip());
    if (!frame.payload().isEmpty()) {
      sendQueue.addAll(frame.payload().asReadOnlyByteBufferList());
    }
    queuedBytes += Frame.HEADER_BYTES + frame.payload().size();
    if (!flushScheduled) {
      flushScheduled = true;
      loop.getNettyLoop().executeAfterEventLoopIteration(this::flushSendQueue);
    }
  }

  @Override
  public final void channelWritabilityChanged(ChannelHandlerContext context) {
    if (channel.isWritable() && queuedBytes > 0) {
      loop.schedule(NodeEventLoop.AFTER_NEXT_POLL, this::flushSendQueue);
    }
  }

  private void flushSendQueue() {
    flushScheduled = false;
    while (queuedBytes > 0 && channel.isWritable()) {
      int size = (int) Math.min(queuedBytes, MAX_WRITE_BYTES);
      channel.write(dequeueBytes(size), channel.voidPromise());
    }
    channel.flush();
    handleSendProgress();
  }

  private ByteBuf dequeueBytes(int size) {
    ByteBuf output = channel.alloc().ioBuffer(size);
    while (output.writerIndex() < size) {
      ByteBuffer head = sendQueue.element();
      int freeBytes = size - output.writerIndex();
      if (head.remaining() <= freeBytes) {
        output.writeBytes(sendQueue.remove());
      } else {
        output.writeBytes(head.slice(head.position(), freeBytes));
        head.position(head.position() + freeBytes);
      }
    }
    queuedBytes -= size;
    dequeuedBytes += size;
    return output;
  }
}
