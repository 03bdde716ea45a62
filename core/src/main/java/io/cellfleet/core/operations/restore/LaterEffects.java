package io.cellfleet.core.operations.restore;

import com.google.protobuf.ByteString;
import io.cellfleet.core.proto.CellChange;
import io.cellfleet.core.proto.OutboxEntry;
import io.cellfleet.core.storage.state.CellId;
import io.cellfleet.core.storage.state.WrittenWork;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/**
 * Collects what a restore of a past time cannot undo: the messages that have crossed the boundary
 * of its selection since that time, and the tasks of its cells. Not thread-safe.
 */
public final class LaterEffects {
  /** Bounds the memory and the output. Any one of them refuses the restore. */
  private static final int MAX_LISTED_COUNT = 1_000;

  private record TaskId(CellId cell, ByteString key) {}

  private final RestorePlan plan;
  private final List<PendingMessage> messages = new ArrayList<>();
  private final Set<TaskId> tasks = new HashSet<>();

  public LaterEffects(RestorePlan plan) {
    this.plan = plan;
  }

  public void addChange(CellChange change) {
    CellId cell = CellId.of(change);
    for (OutboxEntry entry : WrittenWork.listSentMessages(change)) {
      var message = new PendingMessage(cell, entry.toBuilder().clearArgument().build());
      if (plan.isSelected(cell) != plan.isSelected(message.getReceiver())
          && messages.size() < MAX_LISTED_COUNT) {
        messages.add(message);
      }
    }
    if (plan.isSelected(cell) && tasks.size() < MAX_LISTED_COUNT) {
      WrittenWork.listTaskKeys(change)
          .forEach(key -> tasks.add(new TaskId(cell, ByteString.copyFrom(key.toByteArray()))));
    }
  }

  /** Throws {@link RestoreException} if there is any effect that the plan does not allow. */
  public void checkEffects() {
    RestoreException.runChecks(
        () -> plan.checkBoundary(messages, describeCount(messages.size()) + "were sent since --at"),
        () ->
            plan.checkTasks(
                tasks.size(),
                describeCount(tasks.size()) + "have run since --at, which cannot be undone"));
  }

  private static String describeCount(int count) {
    return count < MAX_LISTED_COUNT ? "" : "(or more) ";
  }
}
