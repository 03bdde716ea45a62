package io.cellfleet.core.storage.state;

import com.google.protobuf.ByteOutput;
import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/**
 * Read access to the array behind a {@link ByteString}, which Protocol Buffers offers only through
 * a callback.
 */
final class BackingArray extends ByteOutput {
  private final int size;
  private SortedRun.@Nullable Cursor whole;

  private BackingArray(int size) {
    this.size = size;
  }

  /** The cursor reads a copy only if {@code bytes} is in several pieces. */
  static SortedRun.Cursor openCursor(ByteString bytes) {
    var output = new BackingArray(bytes.size());
    try {
      UnsafeByteOperations.unsafeWriteTo(bytes, output);
    } catch (IOException failure) {
      throw new UncheckedIOException(failure);
    }
    return output.whole == null ? new SortedRun.Cursor(bytes.toByteArray()) : output.whole;
  }

  @Override
  public void writeLazy(byte[] value, int offset, int length) {
    if (length == size) {
      whole = new SortedRun.Cursor(value, offset, offset + length);
    }
  }

  @Override
  public void writeLazy(ByteBuffer value) {}

  @Override
  public void write(byte value) {}

  @Override
  public void write(byte[] value, int offset, int length) {}

  @Override
  public void write(ByteBuffer value) {}
}
