package io.cellfleet.faults;

import io.cellfleet.api.Cell;
import io.cellfleet.api.CellContext;
import io.cellfleet.api.Command;
import io.cellfleet.api.Query;
import io.cellfleet.api.RejectionException;
import io.cellfleet.api.StoredMap;
import java.util.List;

/**
 * Stores one name per write, so the name at index {@code i} identifies version {@code i + 1}.
 * Whether a command writes depends on the version, so two runs of one command tend to disagree.
 */
@Cell("ledger")
public final class LedgerCell {
  static final int PAYLOAD_COUNT = 4;

  public record Addition(String name, String payload) {}

  public record Receipt(boolean appended, long size) {}

  public record Summary(long size, String lastName, int payloadHashSum) {}

  public record Names(List<String> names) {}

  private final CellContext context;
  private final StoredMap<Long, String> names;
  private final StoredMap<Long, String> payloads;

  public LedgerCell(CellContext context) {
    this.context = context;
    names = context.openMap("names", Long.class, String.class);
    payloads = context.openMap("payloads", Long.class, String.class);
  }

  @Command
  public Receipt appendName(Addition addition) {
    long size = names.size();
    int choice = Math.floorMod(addition.name().hashCode() + size, 4);
    if (choice == 0) {
      throw new RejectionException("rejected", "The name is rejected at size=" + size);
    }
    if (choice == 2) {
      return new Receipt(false, size);
    }
    names.put(size, addition.name());
    payloads.put(size % PAYLOAD_COUNT, addition.payload());
    return new Receipt(true, size + 1);
  }

  /** The first run ends after its write, and is repeated once the store has confirmed the time. */
  @Command
  public Receipt appendNameAndReadTime(Addition addition) {
    Receipt receipt = appendName(addition);
    var _ = context.getCurrentTime();
    return receipt;
  }

  @Query
  public Summary getSummary() {
    long size = names.size();
    return new Summary(
        size,
        names.get(size - 1).orElse(""),
        payloads.scanFirst(PAYLOAD_COUNT).stream()
            .mapToInt(entry -> entry.value().hashCode())
            .sum());
  }

  @Query
  public Names listNames() {
    return new Names(names.scanFirst(names.size()).stream().map(StoredMap.Entry::value).toList());
  }
}
