package io.cellfleet.executor.codec;

/** A command could lose a member of a newer application version, or give it to the wrong record. */
public final class NewerStateException extends IllegalStateException {
  private static final long serialVersionUID = 1;

  /** {@code cause} describes what the command does, as a clause. */
  NewerStateException(UnknownMember member, String cause) {
    super(
        ("The cell stores %1$s, which this application version does not declare, and the command %2$s,"
                + " so it could lose that member or give it to the wrong record. Deploy a version that"
                + " declares it, or abandon it with @Replaces(\"%1$s\") or the node option --replaces '%1$s'")
            .formatted(member.path(), cause));
  }
}
