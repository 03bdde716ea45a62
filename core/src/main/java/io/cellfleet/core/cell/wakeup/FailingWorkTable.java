package io.cellfleet.core.cell.wakeup;

import com.google.common.base.Ascii;
import io.cellfleet.core.cell.execution.CellErrors;
import io.cellfleet.core.proto.CellResponse;
import io.cellfleet.core.proto.FailingWork;
import io.cellfleet.core.shard.ownership.OwnedShards;
import io.cellfleet.core.shard.ownership.ResidentCell;
import io.cellfleet.core.shard.ownership.Shard;
import io.cellfleet.core.storage.schema.SchemaPaths;
import io.cellfleet.core.storage.state.CellId;
import io.cellfleet.core.storage.state.Continuations;
import io.cellfleet.core.storage.state.Outbox;
import io.cellfleet.core.storage.state.Table;
import io.cellfleet.core.storage.state.Tasks;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.SequencedMap;
import java.util.function.Supplier;

/**
 * The latest failures of messages, continuations and tasks on this node, for operators. It is only
 * a hint: the work itself is in the cells.
 *
 * <p>Not thread-safe. The node's event loop owns each instance.
 */
public final class FailingWorkTable {
  private static final int MAX_ENTRY_COUNT = 1_000;
  private static final int MAX_ERROR_LENGTH = 500;

  private final OwnedShards shards;

  /** The most recent failure is last. */
  private final SequencedMap<WorkId, FailingWork> entries = new LinkedHashMap<>();

  public FailingWorkTable(OwnedShards shards) {
    this.shards = shards;
  }

  /**
   * Counts an attempt if {@code response} is an error, and otherwise removes the entry. {@code
   * description} supplies the kind and the method.
   */
  void recordResponse(
      WorkId workId, CellResponse response, Supplier<FailingWork.Builder> description) {
    if (response.hasReply()) {
      removeEntry(workId);
    } else if (!response.getError().getCode().equals(CellErrors.MESSAGE_OUT_OF_ORDER_CODE)) {
      int earlierCount =
          entries.getOrDefault(workId, FailingWork.getDefaultInstance()).getAttemptCount();
      recordFailure(
          workId,
          description.get().setAttemptCount(earlierCount + 1),
          response.getError().getCode() + ": " + response.getError().getDetail());
    }
  }

  void recordFailure(WorkId workId, FailingWork.Builder description, String error) {
    entries.putLast(
        workId,
        description
            .setType(workId.cell().type())
            .setId(workId.cell().id())
            .setSequence(workId.sequence())
            .setLastError(Ascii.truncate(error, MAX_ERROR_LENGTH, "..."))
            .build());
    if (entries.size() > MAX_ENTRY_COUNT) {
      entries.pollFirstEntry();
    }
  }

  void removeEntry(WorkId workId) {
    entries.remove(workId);
  }

  /** Returns the failures of the cells that this node owns, the most recent first. */
  public List<FailingWork> listEntries() {
    entries.entrySet().removeIf(entry -> isObsolete(entry.getKey(), entry.getValue()));
    return List.copyOf(entries.sequencedValues().reversed());
  }

  private boolean isObsolete(WorkId workId, FailingWork failure) {
    Shard shard = shards.findShard(workId.cell().hash());
    if (shard == null) {
      return true;
    }
    ResidentCell cell = shard.getCache().findCell(workId.cell());
    return cell != null && !isPending(cell.getAppliedState().data(), failure);
  }

  private static boolean isPending(Table data, FailingWork failure) {
    long sequence = failure.getSequence();
    return switch (failure.getKind()) {
      case TASK -> Tasks.findTask(data, sequence).isPresent();
      case CONTINUATION -> Continuations.findContinuation(data, sequence).isPresent();
      case MESSAGE, UNRECOGNIZED ->
          Outbox.isUndelivered(
              data,
              CellId.computeHash(
                  SchemaPaths.getCellType(failure.getMethod()), failure.getReceiverId()),
              sequence);
    };
  }
}
