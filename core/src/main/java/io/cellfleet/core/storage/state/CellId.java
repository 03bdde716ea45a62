package io.cellfleet.core.storage.state;

import com.google.common.hash.Hashing;
import io.cellfleet.core.proto.CellChange;
import java.nio.charset.StandardCharsets;
import org.jspecify.annotations.Nullable;

/**
 * Identifies a cell. Cells are ordered by hash, so the cells of a shard are contiguous.
 *
 * @param hash {@link #HASH_BITS} bits of the SHA-256 of the type, a zero byte and the id
 */
public record CellId(long hash, String type, String id) implements Comparable<CellId> {
  public static final int HASH_BITS = 62;

  public static long computeHash(String type, String id) {
    return Hashing.sha256().hashString(type + '\0' + id, StandardCharsets.UTF_8).asLong()
        >>> (Long.SIZE - HASH_BITS);
  }

  public static CellId of(CellChange change) {
    return new CellId(change.getHash(), change.getType(), change.getId());
  }

  @Override
  public int hashCode() {
    return Long.hashCode(hash);
  }

  @Override
  public boolean equals(@Nullable Object other) {
    return other instanceof CellId cell
        && hash == cell.hash
        && type.equals(cell.type)
        && id.equals(cell.id);
  }

  @Override
  public int compareTo(CellId other) {
    if (hash != other.hash) {
      return Long.compare(hash, other.hash);
    }
    return type.equals(other.type) ? id.compareTo(other.id) : type.compareTo(other.type);
  }
}
