package io.cellfleet.core.storage.lease;

import io.cellfleet.core.proto.Lease;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * One stored version of a lease, which identifies a bucket: leases are never deleted, a backup
 * copies none, and a plain copy lacks the renewals after it was made.
 */
public record LeaseVersion(String incarnation, long renewalCount) {
  private static final Pattern FORMAT =
      Pattern.compile("(?<incarnation>[0-9a-f]{16})-(?<renewalCount>[0-9]{1,18})");

  public static String formatVersion(Lease lease) {
    return lease.getIncarnation() + "-" + lease.getRenewalCount();
  }

  /** Returns nothing unless {@code text} has the format of {@link #formatVersion}. */
  public static Optional<LeaseVersion> parseVersion(String text) {
    return Optional.of(FORMAT.matcher(text))
        .filter(Matcher::matches)
        .map(match ->
            new LeaseVersion(
                match.group("incarnation"), Long.parseLong(match.group("renewalCount"))));
  }
}
