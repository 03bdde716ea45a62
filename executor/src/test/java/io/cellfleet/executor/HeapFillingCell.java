package io.cellfleet.executor;

import io.cellfleet.api.Cell;
import io.cellfleet.api.CellContext;
import io.cellfleet.api.Query;
import io.cellfleet.api.RejectionException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Future;
import java.util.concurrent.FutureTask;

/** Has one method for each way in which cell code can use the whole heap. */
@Cell("heap")
public record HeapFillingCell(CellContext context) {
  public record Count(long count) {}

  @Query
  public Count countNothing() {
    return new Count(0);
  }

  @Query
  public Count retainSmallArrays() {
    return new Count(retainArrays(1000, Integer.MAX_VALUE));
  }

  @Query
  public Count retainLargeArrays() {
    return new Count(retainArrays(200_000, Integer.MAX_VALUE));
  }

  @Query
  public Count discardArrays() {
    long count = 0;
    while (count < 10_000) {
      count += retainArrays(100_000, 100);
    }
    return new Count(count);
  }

  /** The test fills the heap when the method reads its state. */
  @Query
  public Count discardArraysAndReadState() {
    long count = discardArrays().count() + context.openValue("count", Long.class, 0L).get();
    return new Count(count + discardArrays().count());
  }

  /** Has no check between its read and its allocation. */
  @Query
  public Count readStateAndAllocateArray() {
    long count = context.openValue("count", Long.class, 0L).get();
    return new Count(count + new byte[31 << 20].length);
  }

  @Query
  public Count catchRefusedAllocation() {
    try {
      return (Count) getClass().getMethod("readStateAndAllocateArray").invoke(this);
    } catch (ReflectiveOperationException _) {
      return new Count(-1);
    }
  }

  @Query
  public Count catchRefusedAllocationInFuture() {
    return CompletableFuture.completedFuture(0)
        .thenApply(_ -> allocateHugeArray())
        .exceptionally(_ -> new Count(-1))
        .join();
  }

  /** No method of the application receives the error. */
  @Query
  public Count ignoreFailedFuture() {
    var future = CompletableFuture.supplyAsync(this::readStateAndAllocateArray, Runnable::run);
    return future.isCompletedExceptionally() ? new Count(-1) : future.join();
  }

  @Query
  public Count ignoreFailedCallOfTheJdk() {
    var future = CompletableFuture.completedFuture(1 << 30).thenApply(ByteBuffer::allocate);
    return new Count(future.isCompletedExceptionally() ? -1 : future.join().capacity());
  }

  @Query
  public Count ignoreFailedTask() {
    var task = new FutureTask<>(this::readStateAndAllocateArray);
    task.run();
    return task.state() == Future.State.FAILED ? new Count(-1) : task.resultNow();
  }

  @Query
  public Count recoverFromExceptionInFuture() {
    return CompletableFuture.completedFuture("x")
        .thenApply(text -> new Count(Long.parseLong(text)))
        .exceptionally(_ -> new Count(-1))
        .join();
  }

  @Query
  @SuppressWarnings({"finally", "Finally"})
  public Count returnFromFinally() {
    Count count = new Count(-1);
    try {
      count = allocateHugeArray();
    } finally {
      return count;
    }
  }

  /**
   * The compiler lets the handler of this {@code finally} block cover its own first instruction.
   */
  @Query
  @SuppressWarnings({"finally", "Finally"})
  public Count returnFromFinallyAfterCatch() {
    Count count = new Count(-1);
    try {
      count = allocateHugeArray();
    } catch (ArithmeticException e) {
      throw new IllegalStateException(e);
    } finally {
      return count;
    }
  }

  @Query
  public Count allocateHugeArray() {
    return new Count(new byte[1 << 30].length);
  }

  public record Rows(List<List<String>> lists, List<Map<String, String>> maps) {}

  /** The test supplies a value whose objects exceed the heap. */
  @Query
  public Count decodeLists() {
    return new Count(readRows().lists().size());
  }

  @Query
  public Count decodeMaps() {
    return new Count(readRows().maps().size());
  }

  private Rows readRows() {
    return context.openValue("rows", Rows.class, new Rows(List.of(), List.of())).get();
  }

  @Query
  public Count retainWithinJdk() {
    return new Count(
        new ConcurrentLinkedQueue<>(Collections.nCopies(Integer.MAX_VALUE, "")).size());
  }

  private static int retainArrays(int length, int count) {
    List<byte[]> arrays = new ArrayList<>();
    while (arrays.size() < count) {
      arrays.add(new byte[length]);
    }
    return arrays.size();
  }

  @Query
  public Count catchHeapError() {
    try {
      return retainLargeArrays();
    } catch (OutOfMemoryError _) {
      return new Count(0);
    }
  }

  @Query
  public Count wrapHeapError() {
    try {
      return retainLargeArrays();
    } catch (OutOfMemoryError failure) {
      throw new RejectionException("fallback", "The method has caught " + failure.getClass());
    }
  }
}
