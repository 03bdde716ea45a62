package io.cellfleet.core.cell.wakeup;

import com.google.protobuf.ByteString;
import io.cellfleet.core.base.async.WeightedSemaphore;
import io.cellfleet.core.proto.CellResponse;
import io.cellfleet.core.spi.memory.MemoryPlan;
import io.cellfleet.core.spi.memory.MemoryPool;
import io.cellfleet.core.spi.memory.MemoryShare;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/**
 * Bounds the unanswered commands that a node has built for alarms, or for messages. Each counts as
 * its argument plus an overhead. All other work stays in its cell's state.
 *
 * <p>A {@link Page} gets a fraction of the free bytes, so pages shrink as the node gets busier, and
 * some bytes remain for the next cell. The node's event loop owns each instance.
 */
final class CommandBudget {
  private static final int COMMAND_OVERHEAD_BYTES = 4 << 10;

  /** The ratio of the node's capacity to {@code maxPageBytes}. */
  private static final int PAGES_PER_NODE = 8;

  private static final int PAGES_PER_CELL = 2;
  private static final int PAGES_IN_FLIGHT = 2;

  /** What a further key adds to the command that releases receipts. */
  private static final int RELEASED_KEY_BYTES = 512;

  /**
   * One receiver may have {@code maxPageBytes / RECEIVERS_PER_PAGE} in flight, so three slow
   * receivers cannot fill {@code nodeLimiter}.
   */
  private static final int RECEIVERS_PER_PAGE = 2;

  private static final int MAX_IN_FLIGHT_COMMANDS_PER_CELL = 1_024;

  /** Limits one selection. Its commands must be submitted before the next page is opened. */
  static final class Page {
    private long remainingBytes;

    private Page(long remainingBytes) {
      this.remainingBytes = remainingBytes;
    }

    /** Returns how many commands without an argument still fit. */
    int getRemainingCount() {
      return (int) Math.ceilDiv(Math.max(0, remainingBytes), COMMAND_OVERHEAD_BYTES);
    }

    /** Counts a command unless the page is full. The last one may exceed it, so any size fits. */
    boolean tryAddCommand(ByteString argument) {
      return tryAddBytes(measureCommand(argument));
    }

    /** Like {@link #tryAddCommand}, for a further key of a release that has been counted. */
    boolean tryAddReleasedKey() {
      return tryAddBytes(RELEASED_KEY_BYTES);
    }

    private boolean tryAddBytes(long bytes) {
      if (remainingBytes <= 0) {
        return false;
      }
      remainingBytes -= bytes;
      return true;
    }
  }

  /** One cell's part of the budget. */
  final class Share {
    private final WeightedSemaphore cellLimiter =
        new WeightedSemaphore(MAX_IN_FLIGHT_COMMANDS_PER_CELL);
    private final MemoryPool cellPool = new MemoryPool(maxPageBytes * PAGES_PER_CELL);

    Page openPage() {
      return new Page(
          Math.min(
              nodePool.getAvailableBytes() / PAGES_PER_NODE,
              cellPool.getAvailableBytes() / PAGES_PER_CELL));
    }

    /** Reserves the command's bytes until it is answered, and calls {@code send} in its turn. */
    CompletableFuture<CellResponse> submitCommand(
        long receiverHash, ByteString argument, Supplier<CompletableFuture<CellResponse>> send) {
      long bytes = measureCommand(argument);
      MemoryPool.Reservation nodeReservation = nodePool.forceReserve(bytes);
      MemoryPool.Reservation cellReservation = cellPool.forceReserve(bytes);
      return cellLimiter
          .submit(1, () -> submitToReceiver(receiverHash, bytes, send))
          .whenComplete((_, _) -> {
            nodeReservation.close();
            cellReservation.close();
          });
    }
  }

  private final long maxPageBytes;
  private final WeightedSemaphore nodeLimiter;
  private final Map<Long, WeightedSemaphore> receiverLimiters = new HashMap<>();
  private final MemoryPool nodePool;

  CommandBudget(long capacityBytes) {
    this.maxPageBytes = capacityBytes / PAGES_PER_NODE;
    this.nodeLimiter = new WeightedSemaphore(maxPageBytes * PAGES_IN_FLIGHT);
    this.nodePool = new MemoryPool(capacityBytes);
  }

  /** Creates a budget of {@code maxBytes}, or less on a small heap. {@code name} is for errors. */
  static CommandBudget create(MemoryPlan plan, String name, long maxBytes) {
    return new CommandBudget(
        plan.addShare(new MemoryShare(name, 1.0 / 16, /* minBytes= */ 0, maxBytes)));
  }

  Share createShare() {
    return new Share();
  }

  private CompletableFuture<CellResponse> submitToReceiver(
      long receiverHash, long bytes, Supplier<CompletableFuture<CellResponse>> send) {
    WeightedSemaphore limiter =
        receiverLimiters.computeIfAbsent(
            receiverHash, _ -> new WeightedSemaphore(maxPageBytes / RECEIVERS_PER_PAGE));
    return limiter
        .submit(bytes, () -> nodeLimiter.submit(bytes, send))
        .whenComplete((_, _) -> {
          if (limiter.isIdle()) {
            receiverLimiters.remove(receiverHash, limiter);
          }
        });
  }

  private static long measureCommand(ByteString argument) {
    return (long) COMMAND_OVERHEAD_BYTES + argument.size();
  }
}
