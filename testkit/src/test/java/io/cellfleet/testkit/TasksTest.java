package io.cellfleet.testkit;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.cellfleet.api.Cell;
import io.cellfleet.api.CellContext;
import io.cellfleet.api.Command;
import io.cellfleet.api.CommandReply;
import io.cellfleet.api.Handler;
import io.cellfleet.api.Outcome;
import io.cellfleet.api.RejectionException;
import io.cellfleet.api.Replaces;
import io.cellfleet.api.Task;
import io.cellfleet.api.TaskContext;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import org.junit.jupiter.api.Test;

class TasksTest {
  record Mail(String text) {}

  record Receipt(String id) {}

  @Cell("mailer")
  record Mailer(CellContext context) {
    @Command
    public CommandReply<Receipt> submitMail(Mail mail) {
      return context.deferReply(
          context.scheduleTask(Mailer::sendMail, mail), Mailer::recordMail, mail);
    }

    @Command
    public void submitAndReject(Mail mail) {
      context.scheduleTask(Mailer::sendMail, mail);
      throw new RejectionException("refused", "The command rolls back");
    }

    @Command
    public void submitWithoutHandler(Mail mail) {
      context.scheduleTask(Mailer::sendMail, mail);
    }

    @Task(maxAttempts = 4, maxBackoffSeconds = 3)
    public static Receipt sendMail(Mail mail, TaskContext task) {
      return new Receipt(task.getCellId() + task.findConfig("suffix").orElse("") + mail.text());
    }

    @Handler
    public CommandReply<Receipt> recordMail(Mail mail, Outcome<Receipt> outcome) {
      return CommandReply.of(
          switch (outcome) {
            case Outcome.Success<Receipt>(Receipt receipt) -> receipt;
            case Outcome.Rejection<Receipt> rejection ->
                new Receipt("rejection " + rejection.code());
            case Outcome.Failure<Receipt> failure ->
                new Receipt("failure " + failure.code() + ": " + failure.detail());
          });
    }
  }

  @Cell("mailer")
  record WithoutTask(CellContext context) {
    @Command
    public void submitMail(Mail mail) {}

    @Handler
    public void recordMail(Mail mail, Outcome<Receipt> outcome) {}
  }

  record SignedMail(String text, Optional<String> signature) {}

  record SignedReceipt(String id, Optional<String> signature) {}

  /** Adds a component to the argument and the result of the task of {@link Mailer}. */
  @Cell("mailer")
  @Replaces({"mailer.submitAndReject()", "mailer.submitWithoutHandler()"})
  record SigningMailer(CellContext context) {
    @Command
    public CommandReply<Receipt> submitMail(Mail mail) {
      var signed = new SignedMail(mail.text(), Optional.of("alice"));
      return context.deferReply(
          context.scheduleTask(SigningMailer::sendMail, signed), SigningMailer::recordMail, mail);
    }

    @Task(maxAttempts = 1, maxBackoffSeconds = 60)
    public static SignedReceipt sendMail(SignedMail mail, TaskContext task) {
      return new SignedReceipt(mail.text(), mail.signature());
    }

    @Handler
    public CommandReply<Receipt> recordMail(Mail mail, Outcome<SignedReceipt> outcome) {
      if (context.findConfig("broken").equals(Optional.of("true"))) {
        throw new IllegalStateException("The handler is broken");
      }
      return CommandReply.of(new Receipt(outcome.toString()));
    }
  }

  record DatedReceipt(String id, Instant time) {}

  @Cell("mailer")
  record WithRequiredResultComponent(CellContext context) {
    @Handler
    public void recordMail(Mail mail, Outcome<DatedReceipt> outcome) {}
  }

  @Cell("mailer")
  record WithGatheredOutcomes(CellContext context) {
    @Handler
    public void recordMail(Mail mail, List<Outcome<Receipt>> outcomes) {}
  }

  @Cell("invalid")
  record WithInstanceTask(CellContext context) {
    @Command
    public void submitMail() {}

    @Task
    public Receipt sendMail(Mail mail, TaskContext task) {
      return new Receipt("");
    }
  }

  @Cell("invalid")
  record WithLongTimeout(CellContext context) {
    @Command
    public void submitMail() {}

    @Task(timeoutSeconds = 601)
    public static Receipt sendMail(Mail mail, TaskContext task) {
      return new Receipt("");
    }
  }

  private static final Mail MAIL = new Mail("text");

  private final TestFleet fleet = new TestFleet(Mailer.class);
  private final TestCell<Mailer> mailer =
      fleet.getCell(Mailer.class, "id").withIdempotencyKey("key");
  private final List<String> attemptKeys = new ArrayList<>();

  @Test
  void returnsResultOfTaskWithCellIdAndConfig() {
    fleet.setConfig("suffix", "-");

    assertThat(mailer.callMethod(Mailer::submitMail, MAIL)).isEqualTo(new Receipt("id-text"));
  }

  @Test
  void retriesUnderOneKeyWithBackoffUntilAttemptsAreExhausted() {
    List<Long> attemptSeconds = new ArrayList<>();
    Instant start = fleet.getCurrentTime();
    fleet.stubTask(
        Mailer::sendMail,
        (_, task) -> {
          attemptKeys.add(task.getIdempotencyKey());
          attemptSeconds.add(Duration.between(start, fleet.getCurrentTime()).toSeconds());
          throw new IOException("attempt " + task.getAttemptNumber());
        });

    assertThatThrownBy(() -> mailer.callMethod(Mailer::submitMail, MAIL))
        .isInstanceOf(ReplyPendingException.class)
        .hasMessageContaining("attempt 1");
    fleet.advanceTime(Duration.ofMinutes(1));

    assertThat(attemptSeconds).containsExactly(0L, 1L, 3L, 6L);
    assertThat(Set.copyOf(attemptKeys)).singleElement().asString().matches("[0-9a-f]{32}");
    assertThat(mailer.callMethod(Mailer::submitMail, MAIL).id())
        .startsWith("failure attempts_exhausted")
        .endsWith("attempt 4");
  }

  @Test
  void throwsFailedAssertionOfStub() {
    var failure = new AssertionError("unexpected mail");
    fleet.stubTask(
        Mailer::sendMail,
        (_, _) -> {
          throw failure;
        });

    assertThatThrownBy(() -> mailer.callMethod(Mailer::submitMail, MAIL)).isSameAs(failure);
  }

  @Test
  void reportsRejectionWithoutRetry() {
    fleet.stubTask(
        Mailer::sendMail,
        (_, _) -> {
          throw new RejectionException("bounced", "The address does not exist");
        });

    assertThat(mailer.callMethod(Mailer::submitMail, MAIL).id()).isEqualTo("rejection bounced");
  }

  @Test
  void reportsOversizedResultAsFailure() {
    assertThat(mailer.callMethod(Mailer::submitMail, new Mail("x".repeat(8 << 10))).id())
        .startsWith("failure result_too_large");
  }

  @Test
  void runsOnlyCommittedTasksAndGivesEachItsOwnKey() {
    fleet.stubTask(
        Mailer::sendMail,
        (_, task) -> {
          attemptKeys.add(task.getIdempotencyKey());
          return new Receipt("");
        });
    TestCell<Mailer> unkeyed = fleet.getCell(Mailer.class, "id");
    assertThatThrownBy(() -> unkeyed.callMethod(Mailer::submitAndReject, MAIL))
        .isInstanceOf(RejectionException.class);
    unkeyed.callMethod(Mailer::submitWithoutHandler, MAIL);
    unkeyed.callMethod(Mailer::submitWithoutHandler, MAIL);
    fleet.deliverMessages();
    assertThat(attemptKeys).isEmpty();

    fleet.advanceTime(Duration.ofHours(1));

    assertThat(attemptKeys).hasSize(2).doesNotHaveDuplicates();
  }

  @Test
  void keepsTaskThroughRollbackToVersionWithoutIt() {
    var upgraded = new TestFleet(WithoutTask.class);
    upgraded.deployVersion(Mailer.class);
    TestCell<Mailer> cell = upgraded.getCell(Mailer.class, "id").withIdempotencyKey("key");
    cell.startCommand(Mailer::submitMail, MAIL);

    upgraded.deployVersion(WithoutTask.class);
    upgraded.advanceTime(Duration.ofHours(1));
    upgraded.deployVersion(Mailer.class);
    upgraded.advanceTime(Duration.ofMinutes(2));

    assertThat(cell.callMethod(Mailer::submitMail, MAIL)).isEqualTo(new Receipt("idtext"));
  }

  @Test
  void keepsTaskThroughRollbackToVersionThatLacksComponentOfItsArgument() {
    fleet.deployVersion(SigningMailer.class);
    TestCell<SigningMailer> cell =
        fleet.getCell(SigningMailer.class, "id").withIdempotencyKey("key");
    cell.startCommand(SigningMailer::submitMail, MAIL);

    fleet.deployVersion(Mailer.class);
    fleet.advanceTime(Duration.ofMinutes(10));
    fleet.deployVersion(SigningMailer.class);
    fleet.advanceTime(Duration.ofMinutes(2));

    assertThat(cell.callMethod(SigningMailer::submitMail, MAIL).id()).contains("Success", "alice");
  }

  @Test
  void keepsResultThroughRollbackToHandlerThatLacksItsComponent() {
    fleet.deployVersion(SigningMailer.class);
    fleet.setConfig("broken", "true");
    TestCell<SigningMailer> cell =
        fleet.getCell(SigningMailer.class, "id").withIdempotencyKey("key");
    assertThatThrownBy(() -> cell.callMethod(SigningMailer::submitMail, MAIL))
        .hasMessageContaining("The handler is broken");

    fleet.deployVersion(Mailer.class);

    assertThatThrownBy(fleet::deliverMessages)
        .hasMessageContaining("The stored result has mailer.recordMail().@outcome.signature");
    fleet.deployVersion(SigningMailer.class);
    assertThatThrownBy(fleet::deliverMessages).hasMessageContaining("The handler is broken");

    fleet.setConfig("broken", "false");

    assertThat(cell.callMethod(SigningMailer::submitMail, MAIL).id())
        .isEqualTo(
            new Outcome.Success<>(new SignedReceipt("text", Optional.of("alice"))).toString());
  }

  @Test
  void refusesVersionThatCannotFinishPendingTasks() {
    assertThatThrownBy(() -> fleet.deployVersion(WithoutTask.class))
        .hasMessageContaining("mailer.sendMail() was removed");
    assertThatThrownBy(() -> fleet.deployVersion(WithRequiredResultComponent.class))
        .hasMessageContaining("Stored values lack mailer.recordMail().@outcome.time");
    assertThatThrownBy(() -> fleet.deployVersion(WithGatheredOutcomes.class))
        .hasMessageContaining("stored as Outcome<record>, but declared as Outcomes<record>");
  }

  @Test
  void refusesInvalidTask() {
    assertThatThrownBy(() -> new TestFleet(WithInstanceTask.class))
        .hasMessageContaining("task sendMail: expected a public static method");
    assertThatThrownBy(() -> new TestFleet(WithLongTimeout.class))
        .hasMessageContaining("timeoutSeconds is 601, expected 1 to 600");
  }
}
