package io.cellfleet.simulator.messaging;

import io.cellfleet.core.proto.CellRequest;
import java.time.Instant;

/**
 * A successful run of a script, committed or not. Ids count from 1 in order of time.
 *
 * @param parentId the latest execution in the state on which it ran, or 0
 * @param senderId the execution that sent the message, or 0 if this is no delivery
 * @param issueTime the true time at which a client or another script first issued its script
 * @param trueDateSeconds the date at which it ran, whatever the store's {@code Date} said
 */
record Execution(
    int id,
    int parentId,
    int senderId,
    Script script,
    CellRequest request,
    long amount,
    CellContent observed,
    Instant issueTime,
    long trueDateSeconds) {
  String getCell() {
    return request.getId();
  }

  @Override
  public String toString() {
    return "execution=%d parent=%d cell=%s script=%d trigger=%s date=%d trueDate=%d"
        .formatted(
            id,
            parentId,
            getCell(),
            script.id(),
            request.getTriggerCase(),
            request.getDateSeconds(),
            trueDateSeconds);
  }
}
