package io.cellfleet.core.storage.layer;

import java.util.ArrayList;
import java.util.List;
import java.util.function.ToLongFunction;

/** Groups items into blocks or messages of bounded size. */
public final class Batches {
  private Batches() {}

  /**
   * Cuts {@code items} into consecutive lists of at most {@code maxBytes}; a larger item is alone.
   */
  public static <T> List<List<T>> partitionByBytes(
      List<T> items, ToLongFunction<T> getBytes, long maxBytes) {
    List<List<T>> batches = new ArrayList<>();
    long batchBytes = 0;
    for (T item : items) {
      long itemBytes = getBytes.applyAsLong(item);
      if (batches.isEmpty() || batchBytes + itemBytes > maxBytes) {
        batches.add(new ArrayList<>());
        batchBytes = 0;
      }
      batches.getLast().add(item);
      batchBytes += itemBytes;
    }
    return batches;
  }
}
