package io.cellfleet.core.storage.state;

import com.google.common.collect.AbstractIterator;
import com.google.common.collect.Iterators;
import com.google.protobuf.ByteString;
import java.util.AbstractMap;
import java.util.AbstractSet;
import java.util.Iterator;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Mutations that are held as a {@link SortedRun}, without an object per key, which would take
 * several times the size of a small entry. A lookup takes linear time. Immutable.
 */
final class EncodedMutations extends AbstractMap<ByteString, Optional<ByteString>> {
  private final byte[] run;

  /** The keys of {@code entries} must ascend. */
  EncodedMutations(Iterable<Map.Entry<ByteString, Optional<ByteString>>> entries) {
    run = SortedRun.encodeSorted(entries);
  }

  byte[] getRun() {
    return run;
  }

  @Override
  public boolean isEmpty() {
    return run.length == 0;
  }

  @Override
  public Set<Map.Entry<ByteString, Optional<ByteString>>> entrySet() {
    return new AbstractSet<>() {
      @Override
      public Iterator<Map.Entry<ByteString, Optional<ByteString>>> iterator() {
        return iterateEntries();
      }

      @Override
      public int size() {
        return Iterators.size(iterator());
      }
    };
  }

  private Iterator<Map.Entry<ByteString, Optional<ByteString>>> iterateEntries() {
    var cursor = new SortedRun.Cursor(run);
    return new AbstractIterator<>() {
      @Override
      protected Map.@Nullable Entry<ByteString, Optional<ByteString>> computeNext() {
        if (!cursor.hasEntry()) {
          return endOfData();
        }
        Map.Entry<ByteString, Optional<ByteString>> mutation = cursor.getMutation();
        cursor.advance();
        return mutation;
      }
    };
  }
}
