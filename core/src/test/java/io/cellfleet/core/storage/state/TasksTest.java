package io.cellfleet.core.storage.state;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.cellfleet.core.proto.CellRequest;
import io.cellfleet.core.proto.StoredOutcome;
import io.cellfleet.core.proto.StoredTask;
import io.cellfleet.core.proto.TaskResult;
import io.cellfleet.core.proto.TaskStep;
import io.cellfleet.core.spi.ExecutionResult;
import org.junit.jupiter.api.Test;

class TasksTest {
  private static final long NOW_SECONDS = 1_000_000;

  private Table data = CellState.EMPTY.data();
  private final StoredTask task;

  TasksTest() {
    Transaction transaction = openTransaction();
    task =
        Tasks.addTask(
            transaction,
            StoredTask.newBuilder()
                .setIdempotencyKey("key")
                .setMaxAttempts(5)
                .setTimeoutSeconds(10)
                .setMaxBackoffSeconds(60));
    commitTransaction(transaction);
  }

  @Test
  void grantsAttemptToOneClaimAndRepeatsThatGrant() {
    assertThat(applyStep(createClaim(1, 7), NOW_SECONDS)).isNotEmpty();

    assertThat(applyStep(createClaim(1, 8), NOW_SECONDS + 100)).isEmpty();
    assertThat(applyStep(createClaim(2, 9), NOW_SECONDS + 19)).isEmpty();
    assertThat(Tasks.parseTask(applyStep(createClaim(1, 7), NOW_SECONDS)).getAttemptNumber())
        .isEqualTo(1);
  }

  @Test
  void ignoresErrorButAcceptsOutcomeOfExpiredAttempt() {
    applyStep(createClaim(1, 7), NOW_SECONDS);
    StoredTask second = Tasks.parseTask(applyStep(createClaim(2, 8), NOW_SECONDS + 20));

    applyStep(
        createClaim(1, 7).setResult(TaskResult.newBuilder().setError("late")), NOW_SECONDS + 21);
    assertThat(Tasks.streamTasks(data)).containsExactly(second);

    StoredOutcome outcome = StoredOutcome.newBuilder().setResult(ByteString.EMPTY).build();
    applyStep(
        createClaim(1, 7).setResult(TaskResult.newBuilder().setOutcome(outcome)), NOW_SECONDS + 21);
    assertThat(Tasks.streamTasks(data)).isEmpty();
  }

  @Test
  void doesNotPostponeTaskByErrorOfStoreDate() {
    applyStep(createClaim(1, 7), NOW_SECONDS, /* latestSeconds= */ NOW_SECONDS + 3_600);

    assertThat(Tasks.findNextDateSeconds(data, 0)).isLessThanOrEqualTo(NOW_SECONDS + 25);
  }

  private TaskStep.Builder createClaim(int attemptNumber, long claimId) {
    return TaskStep.newBuilder()
        .setSequence(task.getSequence())
        .setIdempotencyKey("key")
        .setClaimId(claimId)
        .setClaimedAttemptNumber(attemptNumber);
  }

  private ByteString applyStep(TaskStep.Builder step, long dateSeconds) {
    return applyStep(step, dateSeconds, dateSeconds);
  }

  private ByteString applyStep(TaskStep.Builder step, long earliestSeconds, long latestSeconds) {
    Transaction transaction = openTransaction();
    CellRequest request =
        CellRequest.newBuilder()
            .setTaskStep(step)
            .setEarliestDateSeconds(earliestSeconds)
            .setDateSeconds(latestSeconds)
            .build();
    ByteString reply = Tasks.applyStep(transaction, data, request);
    commitTransaction(transaction);
    return reply;
  }

  private Transaction openTransaction() {
    var transaction = new Transaction(data);
    transaction.allowWrites();
    return transaction;
  }

  private void commitTransaction(Transaction transaction) {
    data =
        data.applyResult(
            new ExecutionResult.Returned(ByteString.EMPTY, transaction.takeMutations()));
  }
}
