package io.cellfleet.bench.check;

import static com.google.common.base.Preconditions.checkArgument;

import io.cellfleet.bench.history.AttemptRecord;
import io.cellfleet.bench.history.Operation;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * One cell's operations, classified by what they prove.
 *
 * @param replies every response that cell code produced, deduplicated ones included
 * @param order the reads and the first acknowledgement of each command, in version order
 * @param commands the attempts of each idempotency key
 */
record CellHistory(
    String cell,
    List<Observation> replies,
    List<Observation> order,
    Map<String, Command> commands) {
  /**
   * All attempts that share an idempotency key. A time is {@code Long.MAX_VALUE} if none applies.
   */
  static final class Command {
    final Operation operation;
    long firstApplicableStartUs = Long.MAX_VALUE;
    long firstRefusedStartUs = Long.MAX_VALUE;
    @Nullable Observation firstAcknowledgement;

    /** The start of the first attempt that cell code may have rejected. */
    long firstRejectableStartUs = Long.MAX_VALUE;

    @Nullable Observation recordedRejection;

    /** The start of the first attempt whose result a replay can return. */
    long firstReplayableStartUs = Long.MAX_VALUE;

    Command(Operation operation) {
      this.operation = operation;
    }

    private void addAttempt(AttemptRecord attempt, @Nullable Observation observation) {
      if (attempt.mayHaveApplied()) {
        firstApplicableStartUs = Math.min(firstApplicableStartUs, attempt.startUs());
      } else if (observation == null) {
        firstRefusedStartUs = Math.min(firstRefusedStartUs, attempt.startUs());
      }
      if (attempt.mayHaveApplied() || observation != null) {
        firstRejectableStartUs = Math.min(firstRejectableStartUs, attempt.startUs());
      }
      if (observation == null ? attempt.mayHaveApplied() : !observation.reply().replayed()) {
        firstReplayableStartUs = Math.min(firstReplayableStartUs, attempt.startUs());
      }
      if (observation != null && observation.reply().rejectionRecorded()) {
        recordedRejection = observation;
      }
      if (attempt.status() == 200
          && (firstAcknowledgement == null || attempt.endUs() < firstAcknowledgement.getEndUs())) {
        firstAcknowledgement = observation;
      }
    }
  }

  static CellHistory classifyOperations(List<Operation> operations) {
    var replies = new ArrayList<Observation>();
    var commands = new HashMap<String, Command>();
    for (Operation operation : operations) {
      for (AttemptRecord attempt : operation.attempts()) {
        Observation observation = null;
        if (attempt.reply() != null) {
          observation = new Observation(operation, attempt, attempt.reply(), attempt.startUs());
          replies.add(observation);
        }
        if (operation.key() != null) {
          Command command = commands.computeIfAbsent(operation.key(), _ -> new Command(operation));
          checkArgument(
              command.operation.method().equals(operation.method())
                  && command.operation.input().equals(operation.input()),
              "Different commands on cell=%s have key=%s",
              operation.cell(),
              operation.key());
          command.addAttempt(attempt, observation);
        }
      }
    }
    var order = new ArrayList<>(replies);
    order.removeIf(Observation::isWrite);
    // A replayed rejection reports the state that an earlier attempt saw.
    order.replaceAll(read -> {
      Command command = commands.get(read.operation().key());
      return command != null && read.reply().replayed()
          ? read.withStartUs(command.firstRejectableStartUs)
          : read;
    });
    for (Command command : commands.values()) {
      Observation first = command.firstAcknowledgement;
      if (first != null) {
        order.add(first.withStartUs(command.firstApplicableStartUs));
      }
    }
    order.sort(Observation.VERSION_ORDER);
    return new CellHistory(operations.getFirst().cell(), replies, order, commands);
  }

  /** Returns, for each index of {@link #order}, the observation from there on that ended first. */
  Observation[] findEarliestSuccessors() {
    var earliest = order.toArray(Observation[]::new);
    for (int index = earliest.length - 2; index >= 0; index--) {
      if (earliest[index + 1].getEndUs() < earliest[index].getEndUs()) {
        earliest[index] = earliest[index + 1];
      }
    }
    return earliest;
  }
}
