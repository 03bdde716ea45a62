package io.cellfleet.server.peer;

import com.google.protobuf.UnsafeByteOperations;
import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelHandlerContext;
import io.netty.handler.codec.ByteToMessageDecoder;
import io.netty.handler.codec.CorruptedFrameException;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.function.IntSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Decodes {@link Frame}s. Each payload byte is copied once, as it arrives, so a large frame neither
 * accumulates in direct memory nor occupies the event loop with one long copy.
 */
final class FrameDecoder extends ByteToMessageDecoder {
  private static final Frame.Type[] TYPES = Frame.Type.values();

  /** Decides from a frame's header whether its payload is received or skipped. */
  interface PayloadFilter {
    boolean admitPayload(Frame.Type type, long callId, int payloadBytes);
  }

  private record PartialFrame(Frame.Type type, long callId, ByteBuffer payload) {}

  private final IntSupplier maxPayloadBytes;
  private final PayloadFilter filter;
  private @Nullable PartialFrame partial;
  private int bytesToSkip;

  FrameDecoder(IntSupplier maxPayloadBytes, PayloadFilter filter) {
    this.maxPayloadBytes = maxPayloadBytes;
    this.filter = filter;
  }

  @Override
  protected void decode(ChannelHandlerContext context, ByteBuf input, List<Object> output) {
    if (!context.channel().isOpen()) {
      input.skipBytes(input.readableBytes());
      return;
    }
    if (bytesToSkip > 0) {
      int skippedBytes = Math.min(bytesToSkip, input.readableBytes());
      input.skipBytes(skippedBytes);
      bytesToSkip -= skippedBytes;
      return;
    }
    if (partial == null) {
      if (input.readableBytes() < Frame.HEADER_BYTES) {
        return;
      }
      partial = readHeader(input);
      if (partial == null) {
        return;
      }
    }
    ByteBuffer payload = partial.payload();
    payload.limit(Math.min(payload.capacity(), payload.position() + input.readableBytes()));
    input.readBytes(payload);
    if (payload.position() == payload.capacity()) {
      output.add(
          new Frame(
              partial.type(), partial.callId(), UnsafeByteOperations.unsafeWrap(payload.flip())));
      partial = null;
    }
  }

  /** Returns null if the frame is skipped. */
  private @Nullable PartialFrame readHeader(ByteBuf input) {
    byte version = input.readByte();
    if (version != Frame.PROTOCOL_VERSION) {
      throw new CorruptedFrameException(
          "Frame has version=%d, expected %d".formatted(version, Frame.PROTOCOL_VERSION));
    }
    Frame.Type type = decodeType(input.readByte());
    long callId = input.readLong();
    long length = input.readUnsignedInt();
    int limit = maxPayloadBytes.getAsInt();
    if (length > limit) {
      throw new CorruptedFrameException(
          "Frame has length=%d, expected at most %d".formatted(length, limit));
    }
    if (!filter.admitPayload(type, callId, (int) length)) {
      bytesToSkip = (int) length;
      return null;
    }
    return new PartialFrame(type, callId, ByteBuffer.allocate((int) length));
  }

  private static Frame.Type decodeType(byte code) {
    for (Frame.Type type : TYPES) {
      if (type.code == code) {
        return type;
      }
    }
    throw new CorruptedFrameException("Frame has unknown type=" + code);
  }
}
