package io.cellfleet.bench.network;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFutureListener;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.LongSupplier;

/**
 * Copies one direction of a connection, in order. The end of the input, by a reset too, is held and
 * delayed like any other packet. Owned by the event loop of both channels.
 */
@SuppressWarnings("FutureReturnValueIgnored") // After a failed write, the channel's input ends.
final class RelayHandler extends ChannelInboundHandlerAdapter {
  /** Like a TCP window, it limits the throughput of a delayed link. */
  private static final int MAX_UNWRITTEN_BYTES = 4 << 20;

  private static final long HOLD_CHECK_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(10);

  private record Packet(ByteBuf bytes, long dueNanos, boolean isLast) {}

  private final Channel source;
  private final Channel destination;
  private final BooleanSupplier isHeld;
  private final LongSupplier delayNanos;
  private final Queue<Packet> packets = new ArrayDeque<>();
  private int unwrittenBytes;
  private boolean isWriteScheduled;

  RelayHandler(
      Channel source, Channel destination, BooleanSupplier isHeld, LongSupplier delayNanos) {
    this.source = source;
    this.destination = destination;
    this.isHeld = isHeld;
    this.delayNanos = delayNanos;
  }

  @Override
  public void channelRead(ChannelHandlerContext context, Object message) {
    addPacket((ByteBuf) message, /* isLast= */ false);
  }

  @Override
  public void channelInactive(ChannelHandlerContext context) {
    addPacket(Unpooled.EMPTY_BUFFER, /* isLast= */ true);
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
    source.close();
  }

  private void addPacket(ByteBuf bytes, boolean isLast) {
    packets.add(new Packet(bytes, System.nanoTime() + delayNanos.getAsLong(), isLast));
    addUnwrittenBytes(bytes.readableBytes());
    writeDuePackets();
  }

  private void writeDuePackets() {
    while (!isWriteScheduled && !packets.isEmpty()) {
      long remainingNanos =
          isHeld.getAsBoolean()
              ? HOLD_CHECK_INTERVAL_NANOS
              : packets.element().dueNanos() - System.nanoTime();
      if (remainingNanos > 0) {
        isWriteScheduled = true;
        source.eventLoop().schedule(this::resumeWrites, remainingNanos, TimeUnit.NANOSECONDS);
      } else {
        Packet packet = packets.remove();
        int byteCount = packet.bytes().readableBytes();
        ChannelFutureListener listener =
            packet.isLast() ? ChannelFutureListener.CLOSE : _ -> addUnwrittenBytes(-byteCount);
        destination.writeAndFlush(packet.bytes()).addListener(listener);
      }
    }
  }

  private void resumeWrites() {
    isWriteScheduled = false;
    writeDuePackets();
  }

  private void addUnwrittenBytes(int byteCount) {
    unwrittenBytes += byteCount;
    source.config().setAutoRead(unwrittenBytes < MAX_UNWRITTEN_BYTES);
  }
}
