package io.cellfleet.simulator.messaging;

import io.cellfleet.core.proto.CellRequest;
import io.cellfleet.core.proto.CellResponse;
import io.cellfleet.core.storage.state.CellState;
import io.cellfleet.simulator.history.InvariantViolation;
import java.util.ArrayDeque;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Consumer;

/**
 * Derives the committed executions from replies and stored states, and passes each to the model
 * once, after its parent and its sender.
 *
 * <p>Invariant: all executions of a cell that anyone outside the cell has seen form one sequence. A
 * committed delivery has seen its sender, so a message from a command that never commits breaks it.
 */
public final class CommittedHistory {
  private final ScriptCell scriptCell;
  private final ScriptModel model;
  private final Map<String, Integer> latestIdsByCell = new HashMap<>();
  private final BitSet committedIds = new BitSet();

  /** No execution up to this id may commit any more. */
  private int closedId;

  public CommittedHistory(ScriptCell scriptCell, ScriptModel model) {
    this.scriptCell = scriptCell;
    this.model = model;
    committedIds.set(0);
  }

  /** Returns the check for the response to {@code request}, which starts now. */
  public Consumer<CellResponse> startRequest(CellRequest request) {
    int minId = getLatestId(request.getId());
    return response -> {
      if (response.hasReply() && !response.getReply().getRejected()) {
        int number = ScriptCell.parseField(response.getReply().getBody(), 0);
        if (request.getCommand()) {
          commitExecution(number);
        } else {
          checkObservation(request.getId(), scriptCell.getObservation(number), minId);
        }
      }
    };
  }

  /** Checks states that must contain every execution that is known to be committed. */
  public void checkStates(Map<String, CellState> states) {
    states.forEach((cell, state) ->
        checkObservation(cell, scriptCell.observeState(state.data()), getLatestId(cell)));
    // A later cell may have received a message from an execution that an earlier one lacks.
    states.forEach((cell, state) ->
        requireCurrent(cell, scriptCell.observeState(state.data()), getLatestId(cell)));
  }

  /** Returns the check for the cells of a backup that starts now. */
  public Consumer<Map<String, CellState>> startBackup() {
    return new ConsistentBackup(scriptCell, new TreeMap<>(latestIdsByCell))::checkCells;
  }

  /** Declares that the executions so far that are not known to be committed never will be. */
  public void closeExecutions() {
    closedId = scriptCell.getExecutionCount();
  }

  private void checkObservation(String cell, ScriptCell.Observation observation, int minId) {
    requireCurrent(cell, observation, minId);
    commitExecution(observation.executionId());
    model.checkContent(cell, observation.executionId(), observation.content());
  }

  private void requireCurrent(String cell, ScriptCell.Observation observation, int minId) {
    if (observation.executionId() < minId) {
      throw new InvariantViolation(
          getClass(),
          "a read lacks a committed execution",
          "cell=%s found=%d expected %s"
              .formatted(cell, observation.executionId(), scriptCell.getExecution(minId)));
    }
  }

  private void commitExecution(int executionId) {
    var newIds = new TreeSet<Integer>();
    var unvisitedIds = new ArrayDeque<>(List.of(executionId));
    while (!unvisitedIds.isEmpty()) {
      int id = unvisitedIds.remove();
      if (!committedIds.get(id) && newIds.add(id)) {
        unvisitedIds.add(scriptCell.getExecution(id).parentId());
        unvisitedIds.add(scriptCell.getExecution(id).senderId());
      }
    }
    newIds.forEach(id -> appendExecution(scriptCell.getExecution(id)));
  }

  private void appendExecution(Execution execution) {
    int latestId = getLatestId(execution.getCell());
    if (execution.parentId() != latestId) {
      throw new InvariantViolation(
          getClass(),
          "an execution that did not commit was visible",
          execution + ", expected parent=" + latestId);
    }
    if (execution.id() <= closedId) {
      throw new InvariantViolation(
          getClass(), "a recovery found more than BucketReader", execution.toString());
    }
    latestIdsByCell.put(execution.getCell(), execution.id());
    committedIds.set(execution.id());
    model.applyExecution(execution);
  }

  private int getLatestId(String cell) {
    return latestIdsByCell.getOrDefault(cell, 0);
  }
}
