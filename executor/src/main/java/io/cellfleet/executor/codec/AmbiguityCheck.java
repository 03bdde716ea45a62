package io.cellfleet.executor.codec;

import com.google.protobuf.ByteString;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Refuses the writes of one command that could lose or misplace a newer member.
 *
 * <p>A new record instance gets the unknown members of the record that it replaces. That is right
 * for an update in place, and wrong if cell code has rebuilt the instance from another record. The
 * two cannot be told apart, so a new instance is refused if the command has seen another possible
 * origin and either record has a newer member. Possible origins are the values that the command has
 * read under other keys, and the records that it has read and removed. A new instance is also
 * refused if the record that it replaces may have moved, since both would then have that record's
 * members.
 *
 * <p>Owned by the transaction's thread.
 */
public final class AmbiguityCheck {
  /** How a written record gets an unknown member from outside its own stored position. */
  enum Transfer {
    /** A new instance gets it from the record that it replaces. */
    INHERITED,
    /** A decoded instance takes it to another key or position. */
    MOVED
  }

  /** The first key whose record-valued content was decoded. */
  private @Nullable ByteString firstKey;

  private boolean hasSeveralKeys;

  /** The first newer member that was decoded, and its key. */
  private @Nullable UnknownMember firstNewerMember;

  private @Nullable ByteString firstNewerKey;

  /** A newer member that was decoded under a key other than {@link #firstNewerKey}. */
  private @Nullable UnknownMember secondNewerMember;

  /** A newer member of a record that the command may have removed after reading it. */
  private @Nullable UnknownMember removedMember;

  /** The types of the removed records, each with one of their newer members if they have any. */
  private final Map<Class<?>, @Nullable UnknownMember> removedTypes = new HashMap<>();

  /** The first transfer of each newer member. Null until there is one. */
  private @Nullable Map<UnknownMember, Transfer> transfers;

  /** The decoded keys that have an unknown member. Null until there is one. */
  private @Nullable Set<ByteString> keysWithUnknownMember;

  private @Nullable NewerStateException refusal;

  /** Returns the first refusal, which ends the command even if cell code has caught it. */
  public @Nullable NewerStateException findRefusal() {
    return refusal;
  }

  /** Throws if the argument of an alarm or message could be a copy that lacks a newer member. */
  public void checkStoredArgument() {
    refuseIfNewer(firstNewerMember, "passes an argument to an alarm or message after reading it");
  }

  void recordRead(ByteString key, @Nullable UnknownMember strictestMember) {
    if (firstKey == null) {
      firstKey = key;
    } else if (!hasSeveralKeys) {
      hasSeveralKeys = !firstKey.equals(key);
    }
    if (strictestMember != null) {
      if (keysWithUnknownMember == null) {
        keysWithUnknownMember = new HashSet<>();
      }
      keysWithUnknownMember.add(key);
    }
    if (!isNewer(strictestMember)) {
      return;
    }
    if (firstNewerKey == null) {
      firstNewerKey = key;
      firstNewerMember = strictestMember;
    } else if (secondNewerMember == null && !firstNewerKey.equals(key)) {
      secondNewerMember = strictestMember;
    }
  }

  /**
   * Returns whether the command has read a record, but not the stored value of {@code key}, which
   * has an unknown member. A new instance under {@code key} then cannot derive from that value.
   */
  boolean hasReadOnlyOtherKeys(ByteString key) {
    return firstKey != null
        && (keysWithUnknownMember == null || !keysWithUnknownMember.contains(key));
  }

  /** Records the deletion of a key or of the cell. */
  void recordDeletion() {
    removedMember = UnknownMember.selectStricter(removedMember, firstNewerMember);
  }

  /** Records that a write omits a stored record of {@code type}. */
  void recordRemoval(Class<?> type, @Nullable UnknownMember strictestMember) {
    // A command that has read no record cannot have copied this one.
    if (firstKey != null) {
      UnknownMember newer = isNewer(strictestMember) ? strictestMember : null;
      removedMember = UnknownMember.selectStricter(removedMember, newer);
      removedTypes.put(type, UnknownMember.selectStricter(removedTypes.get(type), newer));
    }
  }

  /** Throws if the command both moves a newer {@code member} and lets a new instance inherit it. */
  void recordTransfer(UnknownMember member, Transfer transfer) {
    if (!member.isNewer()) {
      return;
    }
    if (transfers == null) {
      transfers = new HashMap<>();
    }
    Transfer first = transfers.putIfAbsent(member, transfer);
    if (first != null && first != transfer) {
      refuseIfNewer(member, "moves a record and replaces one by a new record instance");
    }
  }

  /** Throws if several new instances in one {@code Map} could have exchanged {@code member}. */
  void checkRebuiltEntries(@Nullable UnknownMember member) {
    // A command that has read no record cannot have copied one.
    if (firstKey != null) {
      refuseIfNewer(member, "replaces several entries of a Map by new record instances");
    }
  }

  /**
   * Throws if the write of {@code key} is ambiguous. Its removals must have been recorded.
   *
   * @param newTypes the types of its new instances, each with a member that one of them inherits
   * @param addsRecord whether a new instance may replace no stored record
   */
  void checkWrite(
      ByteString key, Map<Class<?>, @Nullable UnknownMember> newTypes, boolean addsRecord) {
    boolean hasReadOtherKey = hasSeveralKeys || (firstKey != null && !firstKey.equals(key));
    newTypes.forEach((type, inheritedMember) -> {
      if (hasReadOtherKey) {
        String cause = "stores a new record instance after reading a record under another key";
        refuseIfNewer(key.equals(firstNewerKey) ? secondNewerMember : firstNewerMember, cause);
        refuseIfNewer(inheritedMember, cause);
      }
      String cause = "removes a record and stores a new record instance";
      if (addsRecord) {
        refuseIfNewer(removedMember, cause);
      }
      if (removedTypes.containsKey(type)) {
        refuseIfNewer(removedTypes.get(type), cause);
        refuseIfNewer(inheritedMember, cause);
      }
    });
  }

  /** Throws {@link NewerStateException} if {@code member} is a newer one. */
  void refuseIfNewer(@Nullable UnknownMember member, String cause) {
    if (member != null && member.isNewer()) {
      if (refusal == null) {
        refusal = new NewerStateException(member, cause);
      }
      throw refusal;
    }
  }

  private static boolean isNewer(@Nullable UnknownMember member) {
    return member != null && member.isNewer();
  }
}
