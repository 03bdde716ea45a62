package io.cellfleet.core.wakeup;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.cellfleet.core.async.ConcurrencyLimiter;
import io.cellfleet.core.async.Counters;
import io.cellfleet.core.async.Futures;
import io.cellfleet.core.cell.CellAccess;
import io.cellfleet.core.cell.CellErrors;
import io.cellfleet.core.proto.Acknowledgement;
import io.cellfleet.core.proto.Alarm;
import io.cellfleet.core.proto.CellError;
import io.cellfleet.core.proto.CellRequest;
import io.cellfleet.core.proto.CellResponse;
import io.cellfleet.core.proto.Delivery;
import io.cellfleet.core.proto.ErrorKind;
import io.cellfleet.core.proto.OutboxEntry;
import io.cellfleet.core.routing.Router;
import io.cellfleet.core.state.CellClock;
import io.cellfleet.core.state.CellId;
import io.cellfleet.core.state.CellState;
import io.cellfleet.core.state.Inbox;
import io.cellfleet.core.state.Outbox;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * One wakeup of a cell: reads its confirmed state, and routes a command for each due alarm and each
 * outbox entry, as a client would. Its progress is in the cell's state, so any later owner simply
 * starts over.
 */
public final class WakeupRunner {
  /** Bounds the commands in flight for all cells. Each counts as its argument plus an overhead. */
  private static final long MAX_IN_FLIGHT_BYTES = 4 << 20;

  private static final int COMMAND_OVERHEAD_BYTES = 4 << 10;

  /** Limits one cell's share of those commands. */
  private static final int MAX_COMMANDS_PER_CELL = 128;

  private static final CellError UNREADABLE =
      CellErrors.buildResponse(
              ErrorKind.UNAVAILABLE,
              "cell_unreadable",
              "The cell's state cannot be read at the moment")
          .getError();

  /** Routes a command under one wakeup's deadline and concurrency limit. */
  private interface CommandSender {
    CompletableFuture<CellResponse> sendCommand(CellRequest.Builder command);
  }

  private final CellClock clock;
  private final CellAccess access;
  private final Router router;
  private final Counters counters;
  private final ConcurrencyLimiter limiter = new ConcurrencyLimiter(MAX_IN_FLIGHT_BYTES);

  public WakeupRunner(CellClock clock, CellAccess access, Router router, Counters counters) {
    this.clock = clock;
    this.access = access;
    this.router = router;
    this.counters = counters;
  }

  /** Returns the errors that require a backoff. */
  CompletableFuture<List<CellError>> wakeCell(CellId cell, long generation, WakeupRound round) {
    // The deadline precedes the read; Inbox says why.
    long deadline = router.computeDeadline();
    var cellLimiter = new ConcurrencyLimiter(MAX_COMMANDS_PER_CELL);
    CommandSender sender = command -> cellLimiter.submit(1, () -> routeCommand(command, deadline));
    return access
        .readConfirmedState(cell, generation, deadline)
        .thenCompose(state -> {
          if (state.isEmpty()) {
            round.recordFailedRead();
            return completedFuture(List.of(UNREADABLE));
          }
          return sendDueCommands(cell, state.get(), round, sender);
        });
  }

  private CompletableFuture<CellResponse> routeCommand(CellRequest.Builder command, long deadline) {
    return limiter.submit(
        COMMAND_OVERHEAD_BYTES + command.getArgument().size(),
        () -> router.routeRequest(command.build(), deadline));
  }

  private CompletableFuture<List<CellError>> sendDueCommands(
      CellId cell, CellState state, WakeupRound round, CommandSender sender) {
    long dateSeconds = clock.getDueDateSeconds();
    round.recordRead(state, dateSeconds);
    CompletableFuture<List<CellResponse>> alarms =
        Futures.mapAll(
            round.selectAlarms(state, dateSeconds), alarm -> fireAlarm(cell, alarm, round, sender));
    return Futures.flatMapAll(
            List.of(alarms, advanceOutbox(cell, state, round, sender)), part -> part)
        .thenApply(responses ->
            responses.stream().filter(CellResponse::hasError).map(CellResponse::getError).toList());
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
            round.recordFailedAlarm(alarm);
          } else {
            counters.increment(Counters.Event.ALARMS_FIRED);
          }
          return response;
        });
  }

  /**
   * Takes the next step of the first entries for every receiver, and commits which of them
   * succeeded. Returns the responses of that commit and of the queues that made no progress.
   */
  private CompletableFuture<List<CellResponse>> advanceOutbox(
      CellId cell, CellState state, WakeupRound round, CommandSender sender) {
    Acknowledgement.Builder acknowledgement = Acknowledgement.newBuilder();
    List<CellResponse> results = new ArrayList<>();
    return Futures.runAll(
            round.selectQueues(state),
            queue ->
                advanceQueue(cell, queue, sender, acknowledgement)
                    .thenAccept(responses -> {
                      if (responses.stream().noneMatch(CellResponse::hasReply)) {
                        round.recordFailedQueue(queue);
                        results.addAll(responses);
                      }
                    }))
        .thenCompose(_ ->
            acknowledgement.getDeliveredKeysCount() + acknowledgement.getReleasedKeysCount() == 0
                ? completedFuture(null)
                : commitAcknowledgement(cell, acknowledgement).thenAccept(results::add))
        .thenApply(_ -> results);
  }

  /**
   * Sends a command per entry of one receiver, and adds each success to {@code acknowledgement}.
   */
  private CompletableFuture<List<CellResponse>> advanceQueue(
      CellId cell,
      List<OutboxEntry> queue,
      CommandSender sender,
      Acknowledgement.Builder acknowledgement) {
    List<CompletableFuture<CellResponse>> steps = new ArrayList<>();
    String previousKey = "";
    for (OutboxEntry entry : queue) {
      CellRequest.Builder command =
          buildCommand(entry.getType(), entry.getId())
              .setIdempotencyKey(Inbox.getMessageKey(cell, entry));
      if (entry.getDelivered()) {
        steps.add(
            runOnSuccess(
                sender.sendCommand(command.setReleaseReceipt(true)),
                () -> acknowledgement.addReleasedKeys(Outbox.getKey(entry))));
      } else {
        command
            .setMethod(entry.getMethod())
            .setArgument(entry.getArgument())
            .setDelivery(Delivery.newBuilder().setPreviousKey(previousKey));
        steps.add(
            runOnSuccess(
                sender.sendCommand(command),
                () -> {
                  acknowledgement.addDeliveredKeys(Outbox.getKey(entry));
                  counters.increment(Counters.Event.MESSAGES_DELIVERED);
                }));
        previousKey = command.getIdempotencyKey();
      }
    }
    return Futures.mapAll(steps, step -> step);
  }

  private CompletableFuture<CellResponse> commitAcknowledgement(
      CellId cell, Acknowledgement.Builder acknowledgement) {
    return router.routeRequest(
        buildCommand(cell.type(), cell.id()).setAcknowledgement(acknowledgement).build());
  }

  private static CellRequest.Builder buildCommand(String type, String id) {
    return CellRequest.newBuilder().setType(type).setId(id).setCommand(true);
  }

  private static CompletableFuture<CellResponse> runOnSuccess(
      CompletableFuture<CellResponse> command, Runnable action) {
    return command.thenApply(response -> {
      if (response.hasReply()) {
        action.run();
      }
      return response;
    });
  }
}
