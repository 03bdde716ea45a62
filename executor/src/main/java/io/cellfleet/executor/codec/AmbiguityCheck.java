package io.cellfleet.executor.codec;

import com.google.protobuf.ByteString;
import io.cellfleet.executor.WorkerThread;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Collects what one command reads, changes and sends, and decides at its end whether that could
 * lose or misplace an unknown member.
 *
 * <p>A new record instance gets the unknown members of the record that it replaces. That is right
 * for an update, and wrong for a copy of another record, and the two cannot be told apart. So a
 * command that stores a new instance is unambiguous only if it has read no other key, and changes
 * no second record. An ambiguous command is refused for a newer member, and drops a member that
 * {@code @Replaces} names.
 *
 * <p>Owned by the transaction's thread.
 */
public final class AmbiguityCheck {
  enum ChangeKind {
    /** A new instance replaces a stored record, and gets its unknown members. */
    REBUILT,
    /** A new instance replaces nothing. */
    ADDED,
    /** A record that the command has read has left its position. */
    REMOVED,
    /** A decoded instance is stored at another position. */
    MOVED
  }

  /** A change of a record of {@code type}, whose own unknown members are {@code members}. */
  record Change(
      ChangeKind kind, Class<?> type, RecordPosition position, UnknownData.OwnMembers members) {
    boolean isNewInstance() {
      return kind == ChangeKind.REBUILT || kind == ChangeKind.ADDED;
    }

    /** Returns whether one of the two records could be a copy of the other. */
    boolean conflictsWith(Change other) {
      return (isNewInstance() || other.isNewInstance())
          && !isSideEffectOf(other)
          && !other.isSideEffectOf(this);
    }

    /**
     * Records are immutable, so a change rebuilds those around it. Their required components, such
     * as a total, count as parts of them, unless they have the changed record's class.
     */
    private boolean isSideEffectOf(Change other) {
      return kind == ChangeKind.REBUILT
          && (type.equals(other.type)
              ? other.kind == ChangeKind.REBUILT && position.contains(other.position)
              : position.getOwner().contains(other.position));
    }
  }

  /** A written value, without and with the abandoned members that its new instances inherit. */
  public record Encodings(ByteString stored, ByteString withAbandonedMembers) {}

  private record Refusal(UnknownMember member, String cause) {}

  /** The strictest unknown member of each decoded key that has one. */
  private final Map<ByteString, UnknownMember> readMembers = new HashMap<>();

  /** The first two entries of {@link #readMembers} with a newer member. */
  private final Map<ByteString, UnknownMember> newerMembersByKey = new HashMap<>();

  /** A newer member of each class whose decoded records have had one. */
  private final Map<Class<?>, UnknownMember> newerMembersByType = new HashMap<>();

  private final Set<Change> changes = new LinkedHashSet<>();
  private final List<Change> newInstances = new ArrayList<>();
  private final Map<ByteString, Encodings> encodings = new HashMap<>();
  private final List<Object> rebuiltInstances = new ArrayList<>();
  private @Nullable Refusal refusal;

  void recordRead(ByteString key, UnknownMember strictestMember) {
    readMembers.merge(key, strictestMember, UnknownMember::selectStricter);
    if (strictestMember.isNewer() && newerMembersByKey.size() < 2) {
      newerMembersByKey.putIfAbsent(key, strictestMember);
    }
  }

  void recordNewerMember(Class<?> type, UnknownMember member) {
    newerMembersByType.putIfAbsent(type, member);
  }

  boolean hasReadUnknownMember() {
    return !readMembers.isEmpty();
  }

  /** Returns whether the command has decoded a value of {@code key} with an unknown member. */
  boolean hasReadUnknownMember(ByteString key) {
    return readMembers.containsKey(key);
  }

  void recordDeletion(ByteString key) {
    UnknownMember member = readMembers.get(key);
    if (member != null) {
      var members = new UnknownData.OwnMembers(member.isNewer() ? member : null, false);
      changes.add(
          new Change(ChangeKind.REMOVED, Record.class, RecordPosition.createRoot(key), members));
    }
  }

  void recordCellDeletion() {
    readMembers.keySet().forEach(this::recordDeletion);
  }

  /** Records a change within the value of {@code key}. */
  void recordChange(ByteString key, Change change) {
    if (refusal == null && changes.add(change) && change.isNewInstance()) {
      newInstances.add(change);
      newerMembersByKey.forEach((readKey, member) -> {
        if (!readKey.equals(key)) {
          recordAmbiguity(member, "stores a new record instance after reading another key");
        }
      });
    }
  }

  void recordRebuiltInstance(Object record) {
    if (refusal == null && !newerMembersByType.isEmpty()) {
      rebuiltInstances.add(record);
    }
  }

  void recordEncodings(ByteString key, Encodings valueEncodings) {
    encodings.put(key, valueEncodings);
  }

  /** Records that the command passes data to an alarm, message, call, handler or task. */
  public void recordStoredArgument() {
    for (UnknownMember member : newerMembersByKey.values()) {
      recordAmbiguity(member, "passes an argument to an alarm, message or task after reading it");
    }
  }

  /**
   * Records that the command returns {@code result} to a calling cell. The result of an update may
   * be the updated record, which keeps its members in this cell.
   */
  public void recordCallResult(Object result) {
    TypeCodec codec = ValueCodec.forOutcome(result.getClass()).getCodec();
    for (Change change : changes) {
      if (change.kind() == ChangeKind.REMOVED && !codec.listChildren().isEmpty()) {
        recordAmbiguity(change.members().newerMember(), "removes a record and answers a call");
      }
    }
    if (!newerMembersByType.isEmpty() && !rebuiltInstances.contains(result)) {
      TypeCodecs.streamCodecs(codec)
          .forEach(nested ->
              recordAmbiguity(
                  newerMembersByType.get(nested.findRecordType()), "returns a record to a caller"));
    }
  }

  /** Has {@link #finishCommand} refuse the command if {@code member} is a newer one. */
  void recordAmbiguity(@Nullable UnknownMember member, String cause) {
    if (refusal == null && member != null && member.isNewer()) {
      refusal = new Refusal(member, cause);
    }
  }

  /**
   * Ends the command. If it is unambiguous, {@code restorer} gets each value that was stored
   * without the abandoned members of its predecessor.
   *
   * @throws NewerStateException if the command could lose or misplace a newer member
   */
  public void finishCommand(BiConsumer<ByteString, Encodings> restorer) {
    for (Change change : changes) {
      UnknownMember member = change.members().newerMember();
      if (refusal == null && member != null && hasConflict(change)) {
        recordAmbiguity(member, "stores a new record instance and changes a second record");
      }
    }
    if (refusal != null) {
      throw new NewerStateException(refusal.member(), refusal.cause());
    }
    if (!encodings.isEmpty()
        && changes.stream()
            .filter(change -> change.kind() == ChangeKind.REBUILT)
            .noneMatch(change -> change.members().hasAbandonedMember() && hasConflict(change))) {
      encodings.forEach(restorer);
    }
  }

  /** The callers stop at the first conflict. Without one, either side of the search is short. */
  private boolean hasConflict(Change change) {
    WorkerThread.checkCancellation();
    return (change.isNewInstance() ? changes : newInstances)
        .stream().anyMatch(change::conflictsWith);
  }
}
