package io.cellfleet.server.http;

import com.google.protobuf.ByteString;
import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelPromise;
import java.util.Iterator;

/**
 * Writes a body in slices, each after the socket has accepted the previous one. Every slice is a
 * task of its own, so the loop serves other connections in between.
 *
 * <p>Not thread-safe. The channel's I/O loop owns each instance.
 */
@SuppressWarnings("FutureReturnValueIgnored") // The listener gets the outcome of each write.
final class BodyStream {
  private static final int MAX_SLICE_BYTES = 256 << 10;

  /** The client must read this much within each transfer timeout. */
  private static final long PROGRESS_BYTES = 16 << 20;

  private final Channel channel;
  private final Iterator<ByteString> parts;
  private final Runnable progressListener;
  private final ChannelPromise completion;
  private ByteString unsentPart = ByteString.EMPTY;
  private long bytesSinceProgress;

  BodyStream(Channel channel, Iterator<ByteString> parts, Runnable progressListener) {
    this.channel = channel;
    this.parts = parts;
    this.progressListener = progressListener;
    this.completion = channel.newPromise();
  }

  /** Writes {@code head} and then the body. The result completes with the last write. */
  ChannelPromise startWriting(ByteBuf head) {
    writeBuffer(head);
    return completion;
  }

  private void writeBuffer(ByteBuf buffer) {
    channel
        .writeAndFlush(buffer)
        .addListener(write -> {
          if (write.isSuccess()) {
            channel.eventLoop().execute(this::continueWriting);
          } else {
            completion.setFailure(write.cause());
          }
        });
  }

  private void continueWriting() {
    try {
      if (unsentPart.isEmpty() && !parts.hasNext()) {
        completion.setSuccess();
      } else {
        writeBuffer(takeSlice());
      }
    } catch (Throwable failure) {
      channel.pipeline().fireExceptionCaught(failure);
      completion.tryFailure(failure);
    }
  }

  private ByteBuf takeSlice() {
    if (unsentPart.isEmpty()) {
      unsentPart = parts.next();
    }
    ByteString slice = unsentPart.substring(0, Math.min(unsentPart.size(), MAX_SLICE_BYTES));
    unsentPart = unsentPart.substring(slice.size());
    bytesSinceProgress += slice.size();
    if (bytesSinceProgress >= PROGRESS_BYTES) {
      bytesSinceProgress = 0;
      progressListener.run();
    }
    ByteBuf buffer = channel.alloc().ioBuffer(slice.size());
    slice.asReadOnlyByteBufferList().forEach(buffer::writeBytes);
    return buffer;
  }
}
