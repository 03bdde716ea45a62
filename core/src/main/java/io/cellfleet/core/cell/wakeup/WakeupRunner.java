package io.cellfleet.core.cell.wakeup;

import static io.cellfleet.core.cell.execution.SystemCommands.buildCommand;
import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.stream.Collectors.toSet;

import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import io.cellfleet.core.base.async.Counters;
import io.cellfleet.core.base.async.Futures;
import io.cellfleet.core.base.async.TaskScope;
import io.cellfleet.core.base.lifecycle.IncarnationContext;
import io.cellfleet.core.base.time.StoreClock;
import io.cellfleet.core.cell.execution.CellAccess;
import io.cellfleet.core.cell.execution.CellErrors;
import io.cellfleet.core.cell.execution.InconsistentCells;
import io.cellfleet.core.cell.execution.MessageGate;
import io.cellfleet.core.cell.execution.SystemCommands;
import io.cellfleet.core.cell.routing.Router;
import io.cellfleet.core.proto.Acknowledgement;
import io.cellfleet.core.proto.Alarm;
import io.cellfleet.core.proto.CellError;
import io.cellfleet.core.proto.CellReply;
import io.cellfleet.core.proto.CellRequest;
import io.cellfleet.core.proto.CellResponse;
import io.cellfleet.core.proto.Continuation;
import io.cellfleet.core.proto.Delivery;
import io.cellfleet.core.proto.ErrorKind;
import io.cellfleet.core.proto.FailingWork;
import io.cellfleet.core.proto.OutboxEntry;
import io.cellfleet.core.proto.ReceiptRelease;
import io.cellfleet.core.storage.state.CellId;
import io.cellfleet.core.storage.state.CellState;
import io.cellfleet.core.storage.state.Inbox;
import io.cellfleet.core.storage.state.Outbox;
import io.cellfleet.core.storage.state.PendingWork;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;

/**
 * One wakeup of a cell: reads its state, and routes a command for each due alarm, task,
 * continuation and outbox entry that its {@link WakeupRound} selects, as a client would. Its
 * progress is in the cell's state, so any later owner simply starts over.
 */
public final class WakeupRunner {
  /** How long a receiver may delay its sender's later alarms and messages to other receivers. */
  static final Duration SLOW_RECEIVER_THRESHOLD = Duration.ofMillis(500);

  /** Beyond this number, wakeups wait for their slow receivers. */
  private static final int MAX_BACKGROUND_COMMITS = 256;

  /** Bounds the event loop task in which a receiver releases receipts. */
  private static final int MAX_RELEASED_KEYS = 256;

  /** A larger acknowledgement would usually be a large change, which costs an upload. */
  private static final int MAX_ACKNOWLEDGED_KEYS = 256;

  private static final CellError UNREADABLE =
      CellErrors.buildResponse(
              ErrorKind.UNAVAILABLE,
              "cell_unreadable",
              "The cell's state cannot be read at the moment")
          .getError();

  private static final CellResponse NOT_SENT =
      CellErrors.buildResponse(
          ErrorKind.UNAVAILABLE,
          "owner_unavailable",
          "The receiver's owner does not answer, or earlier commands for the receiver have taken too long");

  /** Routes a command under one wakeup's deadline and concurrency limit. */
  private interface CommandSender {
    CompletableFuture<CellResponse> sendCommand(CellRequest.Builder command);
  }

  /** The commands for one receiver. {@code successes} gets an element for each that succeeds. */
  private record QueueStep(
      long receiverHash,
      List<Acknowledgement> successes,
      CompletableFuture<List<CellResponse>> responses) {
    boolean isRunning() {
      return !responses.isDone();
    }
  }

  private final TaskScope scope;
  private final StoreClock clock;
  private final CellAccess access;
  private final Router router;
  private final MessageGate messageGate;
  private final Counters counters;
  private final ContinuationRunner continuations;
  private final TaskDispatcher tasks;
  private final FailingWorkTable failures;
  private final BooleanSupplier fleetFinalized;

  private int backgroundCommitCount;

  public WakeupRunner(
      IncarnationContext context,
      CellAccess access,
      Router router,
      MessageGate messageGate,
      ContinuationRunner continuations,
      TaskDispatcher tasks,
      FailingWorkTable failures,
      BooleanSupplier fleetFinalized) {
    this.scope = context.scope();
    this.clock = context.clock();
    this.access = access;
    this.router = router;
    this.messageGate = messageGate;
    this.counters = context.counters();
    this.continuations = continuations;
    this.tasks = tasks;
    this.failures = failures;
    this.fleetFinalized = fleetFinalized;
  }

  /** Returns the errors that require a backoff. */
  CompletableFuture<List<CellError>> wakeCell(CellId cell, long generation, WakeupRound round) {
    // The deadline must precede the confirmation of ownership, as Inbox explains. That is either
    // the commit of the previous page's acknowledgement, or else the barrier of this read.
    long newDeadline = router.computeDeadline();
    Optional<Long> confirmedDeadline = round.findConfirmedDeadline(generation, newDeadline);
    long deadline = confirmedDeadline.orElse(newDeadline);
    CommandSender sender =
        command ->
            messageGate
                .awaitAdmission(command)
                .thenCompose(_ -> submitCommand(command.build(), deadline, round));
    return access
        .readWakeupState(cell, generation, deadline, confirmedDeadline.isPresent())
        .thenCompose(state -> {
          if (state.isEmpty()) {
            round.recordFailedRead();
            return completedFuture(List.of(UNREADABLE));
          }
          return InconsistentCells.recoverWith(
              () -> sendDueCommands(cell, state.get(), round, sender),
              error -> repairCell(cell, round, error));
        });
  }

  /** The wakeup fails even if the repair succeeds, so that one that cannot help backs off. */
  private CompletableFuture<List<CellError>> repairCell(
      CellId cell, WakeupRound round, CellError error) {
    round.recordFailedRead();
    return router
        .routeRequest(buildCommand(cell.type(), cell.id()).setRepairWork(true).build())
        .thenApply(_ -> List.of(error));
  }

  /**
   * Routes {@code command} within its {@link CommandBudget}. It fails with {@code NOT_SENT} if
   * {@code deadline} has passed or the receiver's owner is unreachable, so that it holds no budget
   * that other commands need.
   */
  private CompletableFuture<CellResponse> submitCommand(
      CellRequest command, long deadline, WakeupRound round) {
    long receiverHash = CellId.computeHash(command.getType(), command.getId());
    return round
        .getBudget(command)
        .submitCommand(
            receiverHash,
            command.getArgument(),
            () ->
                clock.getDateSeconds() > deadline || router.isOwnerUnreachable(receiverHash)
                    ? completedFuture(NOT_SENT)
                    : router.routeRequest(command, deadline));
  }

  private CompletableFuture<List<CellError>> sendDueCommands(
      CellId cell, CellState state, WakeupRound round, CommandSender sender) {
    long dateSeconds = clock.getEarliestSeconds();
    round.recordRead(state, dateSeconds, fleetFinalized.getAsBoolean());
    CompletableFuture<List<CellResponse>> alarms =
        Futures.mapAll(
            round.selectAlarms(state, dateSeconds), alarm -> fireAlarm(cell, alarm, round, sender));
    return Futures.flatMapAll(
            List.of(
                alarms,
                runContinuations(cell, state, round),
                advanceOutbox(cell, state, round, sender)),
            part -> part)
        .thenCombine(
            tasks.startDueTasks(cell, state, dateSeconds),
            (responses, allStarted) -> {
              if (!allStarted) {
                round.recordBlockedTask();
              }
              return listErrors(responses);
            });
  }

  private CompletableFuture<List<CellResponse>> runContinuations(
      CellId cell, CellState state, WakeupRound round) {
    List<CompletableFuture<CellResponse>> runs = new ArrayList<>();
    for (Continuation continuation : round.selectContinuations(state)) {
      if (!continuations.hasCapacity()) {
        round.recordPostponedWork();
        break;
      }
      long sequence = continuation.getSequence();
      runs.add(
          continuations
              .runContinuation(cell, continuation)
              .thenApply(response -> {
                if (response.hasError()) {
                  round.recordFailedContinuation(sequence);
                }
                return response;
              }));
    }
    return Futures.mapAll(runs, run -> run);
  }

  private static List<CellError> listErrors(List<CellResponse> responses) {
    return responses.stream().filter(CellResponse::hasError).map(CellResponse::getError).toList();
  }

  private CompletableFuture<CellResponse> fireAlarm(
      CellId cell, Alarm alarm, WakeupRound round, CommandSender sender) {
    return sender
        .sendCommand(
            buildCommand(cell.type(), cell.id())
                .setAlarmName(alarm.getName())
                .setMethod(alarm.getMethod())
                .setArgument(alarm.getArgument()))
        .thenApply(response -> {
          if (response.hasError()) {
            round.recordFailedAlarm(alarm, response.getError());
          } else {
            counters.increment(Counters.Event.ALARMS_FIRED);
          }
          return response;
        });
  }

  /**
   * Takes the next step of the first entries for each selected receiver, and commits which of them
   * succeeded. Slow receivers get a commit of their own, after the wakeup has ended.
   */
  private CompletableFuture<List<CellResponse>> advanceOutbox(
      CellId cell, CellState state, WakeupRound round, CommandSender sender) {
    List<QueueStep> steps = new ArrayList<>();
    long outboxBytes = PendingWork.countBytes(state.data());
    int releaseBatchSize = round.combinesReleases() ? MAX_RELEASED_KEYS : 1;
    for (List<OutboxEntry> queue : round.selectQueues(state)) {
      List<Acknowledgement> successes = new ArrayList<>();
      steps.add(
          new QueueStep(
              Outbox.getReceiverHash(queue.getFirst()),
              successes,
              advanceQueue(cell, outboxBytes, releaseBatchSize, queue, sender, successes)));
    }
    if (steps.isEmpty()) {
      return completedFuture(List.of());
    }
    return scope
        .limitWait(Futures.mapAll(steps, QueueStep::responses), SLOW_RECEIVER_THRESHOLD, List.of())
        .thenCompose(_ -> {
          List<QueueStep> slowSteps = steps.stream().filter(QueueStep::isRunning).toList();
          if (!slowSteps.isEmpty() && backgroundCommitCount < MAX_BACKGROUND_COMMITS) {
            steps.removeIf(QueueStep::isRunning);
            scope.spawn(commitStepsInBackground(cell, slowSteps, round));
          }
          return commitSteps(cell, steps, round);
        });
  }

  private CompletableFuture<Void> commitStepsInBackground(
      CellId cell, List<QueueStep> steps, WakeupRound round) {
    backgroundCommitCount++;
    CompletableFuture<List<CellError>> errors =
        commitSteps(cell, steps, round).thenApply(WakeupRunner::listErrors);
    round.recordSlowReceivers(steps.stream().map(QueueStep::receiverHash).collect(toSet()), errors);
    return errors.thenRun(() -> backgroundCommitCount--);
  }

  /** Returns the responses of the commits, and of the steps that made no progress. */
  private CompletableFuture<List<CellResponse>> commitSteps(
      CellId cell, List<QueueStep> steps, WakeupRound round) {
    List<Acknowledgement> successes = new ArrayList<>();
    List<CellResponse> results = new ArrayList<>();
    return Futures.runAll(
            steps,
            step ->
                step.responses()
                    .thenAccept(responses -> {
                      successes.addAll(step.successes());
                      if (responses.stream().noneMatch(CellResponse::hasReply)) {
                        round.recordFailedReceiver(step.receiverHash());
                        results.addAll(responses);
                      }
                    }))
        .thenCompose(_ ->
            Futures.runAll(
                combineAcknowledgements(successes),
                combined -> commitAcknowledgement(cell, combined, round).thenAccept(results::add)))
        .thenApply(_ -> results);
  }

  private static List<Acknowledgement.Builder> combineAcknowledgements(
      List<Acknowledgement> successes) {
    List<Acknowledgement.Builder> combined = new ArrayList<>();
    for (Acknowledgement success : successes) {
      if (combined.isEmpty()
          || combined.getLast().getDeliveredKeysCount() + combined.getLast().getReleasedKeysCount()
              >= MAX_ACKNOWLEDGED_KEYS) {
        combined.add(Acknowledgement.newBuilder());
      }
      combined.getLast().mergeFrom(success);
    }
    return combined;
  }

  /**
   * Delivers or releases each entry for one receiver, and adds each success to {@code successes}.
   */
  private CompletableFuture<List<CellResponse>> advanceQueue(
      CellId cell,
      long outboxBytes,
      int releaseBatchSize,
      List<OutboxEntry> queue,
      CommandSender sender,
      List<Acknowledgement> successes) {
    List<CompletableFuture<CellResponse>> steps = new ArrayList<>();
    List<OutboxEntry> delivered = queue.stream().filter(OutboxEntry::getDelivered).toList();
    for (List<OutboxEntry> entries : Lists.partition(delivered, releaseBatchSize)) {
      steps.add(
          runOnSuccess(
              sender.sendCommand(buildRelease(cell, entries)),
              _ ->
                  successes.add(
                      Acknowledgement.newBuilder()
                          .addAllReleasedKeys(Lists.transform(entries, Outbox::getKey))
                          .build())));
    }
    String previousKey = "";
    for (OutboxEntry entry : Iterables.filter(queue, candidate -> !candidate.getDelivered())) {
      CellRequest.Builder command =
          SystemCommands.buildDelivery(
              cell,
              entry,
              Delivery.newBuilder().setPreviousKey(previousKey).setSenderOutboxBytes(outboxBytes));
      steps.add(
          runOnSuccess(
              sender
                  .sendCommand(command)
                  .thenApply(response -> recordDelivery(cell, entry, response)),
              reply -> {
                successes.add(SystemCommands.buildAcknowledgement(entry, reply.getBody()).build());
                counters.increment(Counters.Event.MESSAGES_DELIVERED);
              }));
      previousKey = command.getIdempotencyKey();
    }
    return Futures.mapAll(steps, step -> step);
  }

  private static CellRequest.Builder buildRelease(CellId cell, List<OutboxEntry> entries) {
    List<String> messageKeys = Lists.transform(entries, entry -> Inbox.getMessageKey(cell, entry));
    CellRequest.Builder command =
        buildCommand(entries.getFirst().getType(), entries.getFirst().getId())
            .setIdempotencyKey(messageKeys.getFirst());
    return entries.size() == 1
        ? command.setReleaseReceipt(true)
        : command.setReceiptRelease(ReceiptRelease.newBuilder().addAllMessageKeys(messageKeys));
  }

  private CellResponse recordDelivery(CellId cell, OutboxEntry entry, CellResponse response) {
    failures.recordResponse(
        new WorkId(cell, entry.getSequence()),
        response,
        () ->
            FailingWork.newBuilder()
                .setKind(FailingWork.Kind.MESSAGE)
                .setMethod(entry.getType() + "." + entry.getMethod())
                .setReceiverId(entry.getId()));
    return response;
  }

  private CompletableFuture<CellResponse> commitAcknowledgement(
      CellId cell, Acknowledgement.Builder acknowledgement, WakeupRound round) {
    CellRequest command =
        buildCommand(cell.type(), cell.id()).setAcknowledgement(acknowledgement).build();
    return messageGate
        .awaitAdmission(command)
        .thenCompose(_ -> {
          long deadline = router.computeDeadline();
          return runOnSuccess(
              router.routeRequest(command, deadline),
              reply ->
                  round.recordOwnershipProof(
                      new WakeupRound.OwnershipProof(reply.getGeneration(), deadline)));
        });
  }

  private static CompletableFuture<CellResponse> runOnSuccess(
      CompletableFuture<CellResponse> command, Consumer<CellReply> action) {
    return command.thenApply(response -> {
      if (response.hasReply()) {
        action.accept(response.getReply());
      }
      return response;
    });
  }
}
