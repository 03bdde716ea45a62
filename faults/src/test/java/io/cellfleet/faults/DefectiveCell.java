package io.cellfleet.faults;

import io.cellfleet.api.Cell;
import io.cellfleet.api.CellContext;
import io.cellfleet.api.Command;
import io.cellfleet.api.Query;
import io.cellfleet.api.StoredMap;
import java.util.ArrayList;

/** Each command writes and then fails in another way. */
@Cell("defective")
public final class DefectiveCell {
  public record Count(long count) {}

  private final StoredMap<Long, String> entries;

  public DefectiveCell(CellContext context) {
    entries = context.openMap("entries", Long.class, String.class);
  }

  @Query
  public Count countEntries() {
    return new Count(entries.size());
  }

  @Command
  public Count loopForever() {
    entries.put(0L, "");
    long odd = 1;
    while (odd != 0) {
      odd += 2;
    }
    return new Count(odd);
  }

  @Command
  public void blockForever() throws InterruptedException {
    entries.put(0L, "");
    Thread.sleep(Long.MAX_VALUE);
  }

  @Command
  public Count overflowStack() {
    entries.put(0L, "");
    return new Count(sumIntegers(Long.MAX_VALUE));
  }

  @Command
  public void growForever() {
    for (long index = 0; index < Long.MAX_VALUE; index++) {
      entries.put(index, "x".repeat(1 << 16));
    }
  }

  @Command
  public void allocateForever() {
    entries.put(0L, "");
    var buffers = new ArrayList<byte[]>();
    while (buffers.size() < Integer.MAX_VALUE) {
      buffers.add(new byte[1 << 10]);
    }
  }

  private static long sumIntegers(long last) {
    return last == 0 ? 0 : last + sumIntegers(last - 1);
  }
}
