package io.cellfleet.core.storage.layer;

import io.cellfleet.core.proto.Layer;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.SequencedMap;
import org.jspecify.annotations.Nullable;

/**
 * The opened layers of recently used cell files, within a bound on their heap size. Files are
 * immutable and their keys unique, so no entry is stale. The event loop owns each instance.
 */
public final class IndexCache {
  private static final long BYTES_PER_FILE = 300;
  private static final long BYTES_PER_BLOCK = 110;

  private record Entry(Layer opened, long heapBytes) {}

  private final long maxBytes;

  /** Least recently used first. */
  private final SequencedMap<String, Entry> entries =
      new LinkedHashMap<>(16, 0.75f, /* accessOrder= */ true);

  private long heapBytes;

  public IndexCache(long maxBytes) {
    this.maxBytes = maxBytes;
  }

  public long getHeapBytes() {
    return heapBytes;
  }

  /** Returns whether further entries could soon displace others. */
  public boolean isNearlyFull() {
    return heapBytes > maxBytes / 8 * 7;
  }

  public boolean contains(String key) {
    return entries.containsKey(key);
  }

  public List<String> listKeys() {
    return List.copyOf(entries.keySet());
  }

  public void removeIndex(String key) {
    Entry removed = entries.remove(key);
    heapBytes -= removed == null ? 0 : removed.heapBytes();
  }

  public @Nullable Layer findIndex(String key) {
    Entry entry = entries.get(key);
    return entry == null ? null : entry.opened();
  }

  public void addIndex(Layer opened) {
    removeIndex(opened.getKey());
    long bytes =
        BYTES_PER_FILE + opened.getSerializedSize() + BYTES_PER_BLOCK * opened.getBlocksCount();
    entries.put(opened.getKey(), new Entry(opened, bytes));
    heapBytes += bytes;
    while (heapBytes > maxBytes) {
      removeIndex(entries.firstEntry().getKey());
    }
  }
}
