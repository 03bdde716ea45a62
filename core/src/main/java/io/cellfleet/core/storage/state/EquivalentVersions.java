package io.cellfleet.core.storage.state;

import com.google.protobuf.ByteString;
import io.cellfleet.core.proto.CellRequest;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Optional;
import java.util.Set;

/**
 * The range of a cell's latest versions that differ only in the bookkeeping of messages, tasks and
 * restores. A precondition may name any of them, because the version with which a command sends a
 * message is outdated as soon as that message is acknowledged.
 *
 * <p>Invariant: only bookkeeping writes the range, and it counts only while it ends at the cell's
 * version. So any other write, even by a release that does not know the key, invalidates it.
 */
public final class EquivalentVersions {
  private EquivalentVersions() {}

  /** Returns whether the cell's code and alarms had at {@code version} what {@code state} has. */
  public static boolean isEquivalent(CellState state, long version) {
    // The versions that a jump to the floor has skipped are those of lost states.
    long lowestVersion = findLowestVersion(state);
    return lowestVersion <= version
        && version <= state.version()
        && (version == lowestVersion || version >= VersionFloor.roundDown(state.version()));
  }

  private static long findLowestVersion(CellState state) {
    ByteString range = state.data().get(SystemKeys.EQUIVALENT_VERSIONS);
    return range != null && SystemKeys.decodeLong(range.substring(Long.BYTES)) == state.version()
        ? SystemKeys.decodeLong(range)
        : state.version();
  }

  /**
   * Returns the {@code mutations} that {@code command} makes to {@code state}, with the range after
   * them if they are bookkeeping.
   */
  static Map<ByteString, Optional<ByteString>> extendRange(
      CellState state,
      long newVersion,
      CellRequest command,
      Map<ByteString, Optional<ByteString>> mutations) {
    if (!isBookkeeping(command, mutations.keySet())) {
      return mutations;
    }
    var extended = new LinkedHashMap<>(mutations);
    extended.put(
        SystemKeys.EQUIVALENT_VERSIONS,
        Optional.of(
            SystemKeys.encodeLong(findLowestVersion(state))
                .concat(SystemKeys.encodeLong(newVersion))));
    return extended;
  }

  /**
   * The runtime has issued {@code command}, and it changes no state or alarm and starts no work.
   */
  private static boolean isBookkeeping(CellRequest command, Set<ByteString> keys) {
    return command.getTriggerCase() != CellRequest.TriggerCase.TRIGGER_NOT_SET
        && !keys.isEmpty()
        && !keys.contains(SystemKeys.OUTBOX_SEQUENCE)
        && keys.stream()
            .allMatch(key ->
                ByteString.unsignedLexicographicalComparator()
                        .compare(key, SystemKeys.RANGE_TOMBSTONE)
                    < 0);
  }
}
