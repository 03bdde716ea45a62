package io.cellfleet.core.cluster.membership;

import io.cellfleet.core.proto.Lease;

/** Identifies the release of cellfleet that wrote a lease. */
public final class Releases {
  /** The {@code protocol_revision} in the leases of this release. */
  public static final int PROTOCOL_REVISION = 2;

  /** The only other release that may share a fleet with this one, until the finalization. */
  public static final String PREVIOUS_RELEASE = "0.3.0";

  private Releases() {}

  /** Returns true for the leases of {@link #PREVIOUS_RELEASE} and of every release before it. */
  public static boolean isOlder(Lease lease) {
    return lease.getProtocolRevision() < PROTOCOL_REVISION;
  }

  /**
   * Returns true for the releases before {@link #PREVIOUS_RELEASE}. One of them has the same {@code
   * protocol_revision} as that release, but neither writes {@code renewal_count}.
   */
  public static boolean isUnsupported(Lease lease) {
    return isOlder(lease) && lease.getRenewalCount() == 0;
  }
}
