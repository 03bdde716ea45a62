package io.cellfleet.core.storage.state;

import com.google.protobuf.ByteString;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Optional;

/**
 * The range of a cell's latest versions that differ only in the bookkeeping of messages. A
 * precondition may name any of them, because the version with which a command sends a message is
 * outdated as soon as that message is acknowledged.
 *
 * <p>Invariant: only bookkeeping writes the range, and it counts only while it ends at the cell's
 * version. So any other write, even by a release that does not know the key, invalidates it.
 */
public final class EquivalentVersions {
  private EquivalentVersions() {}

  /** Returns the lowest version at which the cell's code and alarms had what {@code state} has. */
  public static long findLowestVersion(CellState state) {
    ByteString range = state.data().get(SystemKeys.EQUIVALENT_VERSIONS);
    return range != null && SystemKeys.decodeLong(range.substring(Long.BYTES)) == state.version()
        ? SystemKeys.decodeLong(range)
        : state.version();
  }

  /** Returns the bookkeeping {@code mutations} of {@code state}, and the range after them. */
  public static Map<ByteString, Optional<ByteString>> extendRange(
      CellState state, Map<ByteString, Optional<ByteString>> mutations) {
    if (mutations.isEmpty()) {
      return mutations;
    }
    var extended = new LinkedHashMap<>(mutations);
    extended.put(
        SystemKeys.EQUIVALENT_VERSIONS,
        Optional.of(
            SystemKeys.encodeLong(findLowestVersion(state))
                .concat(SystemKeys.encodeLong(state.version() + 1))));
    return extended;
  }
}
