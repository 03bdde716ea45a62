package io.cellfleet.server.http;

import io.cellfleet.core.proto.CellReply;
import io.cellfleet.core.spi.memory.MemoryPool;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.util.AbstractReferenceCounted;

/** A result that is encoded, and counted in memory, once for all streams of an I/O loop. */
final class SharedEvent extends AbstractReferenceCounted {
  final CellReply result;

  private final ByteBuf encoded;
  private final MemoryPool.Reservation reservation;

  SharedEvent(CellReply result, ByteBufAllocator allocator, MemoryPool memory) {
    this.result = result;
    encoded = EventEncoder.encodeResult(allocator, result);
    reservation = memory.forceReserve(encoded.readableBytes());
  }

  /** Returns a view for one write, which releases it. */
  ByteBuf createView() {
    return encoded.retainedDuplicate();
  }

  @Override
  public SharedEvent touch(Object hint) {
    return this;
  }

  @Override
  protected void deallocate() {
    encoded.release();
    reservation.close();
  }
}
