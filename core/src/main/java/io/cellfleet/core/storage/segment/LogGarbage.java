package io.cellfleet.core.storage.segment;

import io.cellfleet.core.proto.Lease;
import io.cellfleet.core.proto.LeaseState;
import io.cellfleet.core.proto.WrittenLog;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Decides from an incarnation's lease which of its segments, marks and record objects nothing
 * needs.
 *
 * <p>Invariant: a key that is garbage by one version of the lease is garbage by all later ones.
 */
public final class LogGarbage {
  private static final Pattern LOG_KEY =
      Pattern.compile(
          "(?<kind>logs|marks)/(?<incarnation>[^/]+)-(?<number>[0-9]{1,9})/[0-9a-f]{12}");
  private static final Pattern RECORD_KEY = Pattern.compile("records/(?<incarnation>[^/]+)/[^/]+");

  private LogGarbage() {}

  /**
   * Returns the incarnation whose lease decides on {@code key}, unless no node writes such keys.
   */
  public static Optional<String> findIncarnation(String key) {
    Matcher matcher = (key.startsWith("records/") ? RECORD_KEY : LOG_KEY).matcher(key);
    return matcher.matches() ? Optional.of(matcher.group("incarnation")) : Optional.empty();
  }

  /**
   * Returns whether {@code key}, which belongs to the incarnation of {@code lease}, may be deleted.
   *
   * @param cleanupEnded whether the incarnation's cleanup has finished. If false, a retired lease
   *     is treated like a live one, so the keys that the cleanup will delete are not yet garbage.
   */
  public static boolean isGarbage(String key, Lease lease, boolean cleanupEnded) {
    boolean retired = cleanupEnded && lease.getState() == LeaseState.RETIRED;
    Matcher matcher = LOG_KEY.matcher(key);
    if (!matcher.matches()) {
      return retired && RECORD_KEY.matcher(key).matches();
    }
    int number = Integer.parseInt(matcher.group("number"));
    WrittenLog log =
        number < lease.getWrittenLogsCount()
            ? lease.getWrittenLogs(number)
            : WrittenLog.getDefaultInstance();
    long index = LogKeys.parseSlot(key);
    // A fenced writer that resumes creates a set of marks, which its lease can no longer list.
    return matcher.group("kind").equals("marks")
        ? index < log.getFirstMark() || (retired && index >= log.getEndMark())
        : index <= (retired ? log.getFloorSlot() : log.getErasedSlot());
  }
}
