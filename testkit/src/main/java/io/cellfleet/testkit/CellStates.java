package io.cellfleet.testkit;

import static com.google.common.base.Preconditions.checkArgument;
import static java.util.Objects.requireNonNull;

import com.google.common.base.Throwables;
import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ListMultimap;
import com.google.protobuf.ByteString;
import io.cellfleet.api.RejectionException;
import io.cellfleet.core.base.config.Tuning;
import io.cellfleet.core.cell.execution.FinalFailures;
import io.cellfleet.core.cell.execution.PreconditionCheck;
import io.cellfleet.core.cell.execution.SystemCommands;
import io.cellfleet.core.proto.CellError;
import io.cellfleet.core.proto.CellRequest;
import io.cellfleet.core.proto.ErrorKind;
import io.cellfleet.core.proto.StoredReply;
import io.cellfleet.core.spi.CellExecutor;
import io.cellfleet.core.spi.ExecutionResult;
import io.cellfleet.core.storage.state.CellId;
import io.cellfleet.core.storage.state.CellLimits;
import io.cellfleet.core.storage.state.CellState;
import io.cellfleet.core.storage.state.IdempotencyRecords;
import io.cellfleet.core.storage.state.IdempotencyRecords.IdempotencyRecord;
import io.cellfleet.core.storage.state.PendingReplies;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.TreeMap;
import java.util.function.Consumer;

/**
 * The cells of a {@link TestFleet}. Applies requests to them as an owner does, and throws where an
 * owner answers with a rejection or an error.
 *
 * <p>Not thread-safe.
 */
final class CellStates {
  private static final Duration DEDUPLICATION_WINDOW = Duration.ofMinutes(2);

  /** Creates the executor of one request. It passes what cell code throws to {@code listener}. */
  interface ExecutorFactory {
    CellExecutor createExecutor(Consumer<Throwable> listener);
  }

  private record RecordId(CellId cell, String idempotencyKey) {}

  private final Map<CellId, CellState> states = new TreeMap<>();

  /** What each recorded rejection or failure threw, so that its replay can throw the same. */
  private final Map<RecordId, Throwable> exceptions = new HashMap<>();

  private final ListMultimap<CellId, Runnable> writeListeners = ArrayListMultimap.create();
  private final RememberedKeys rememberedKeys = new RememberedKeys();

  static CellId getCellId(String type, String id) {
    return new CellId(CellId.computeHash(type, id), type, id);
  }

  List<CellId> listCells() {
    return List.copyOf(states.keySet());
  }

  CellState getState(CellId cell) {
    return states.getOrDefault(cell, CellState.EMPTY);
  }

  void addWriteListener(CellId cell, Runnable listener) {
    writeListeners.put(cell, listener);
  }

  /**
   * Commits the request's writes and returns its result, or throws what the cell threw. The result
   * of a command whose reply is pending is empty.
   */
  ByteString executeRequest(CellRequest request, ExecutorFactory executors) {
    CellId cell = getCellId(request.getType(), request.getId());
    CellState state =
        getState(cell)
            .expireReplies(request.getEarliestDateSeconds() - DEDUPLICATION_WINDOW.toSeconds());
    if (hasClientKey(request)) {
      Optional<IdempotencyRecord> record = IdempotencyRecords.findRecord(state, request);
      if (record.isPresent()) {
        return replayReply(cell, state, request, record.get());
      }
      OptionalLong pendingFingerprint =
          PendingReplies.findFingerprint(state.data(), request.getIdempotencyKey());
      if (pendingFingerprint.isPresent()) {
        checkFingerprint(request, pendingFingerprint.getAsLong());
        return ByteString.EMPTY;
      }
      rememberedKeys.checkKeyIsNew(cell, request);
    }
    List<Throwable> thrown = new ArrayList<>(1);
    ExecutionResult result =
        commitResult(
            cell, state, request, runMethod(request, state, executors.createExecutor(thrown::add)));
    if (result instanceof ExecutionResult.Answered answered
        && !(result instanceof ExecutionResult.Rejected)) {
      return answered.body();
    }
    Throwable exception =
        thrown.isEmpty()
                || (request.hasContinuation() && thrown.getFirst() instanceof RejectionException)
            ? createException(((ExecutionResult.Failed) result).error())
            : thrown.getFirst();
    if (hasClientKey(request)) {
      exceptions.put(new RecordId(cell, request.getIdempotencyKey()), exception);
    }
    throw throwUnchecked(exception);
  }

  private static ExecutionResult runMethod(
      CellRequest request, CellState state, CellExecutor executor) {
    return SystemCommands.isSystemCommand(request)
        ? SystemCommands.execute(request, state, executor).join()
        : PreconditionCheck.findFailure(request, state)
            .orElseGet(() -> executor.execute(request, state.data()).join());
  }

  /** Returns {@code result}, or the failure that replaces it if it exceeds a limit of the cell. */
  private ExecutionResult commitResult(
      CellId cell, CellState state, CellRequest request, ExecutionResult result) {
    boolean isFinal =
        !(result instanceof ExecutionResult.Failed(CellError error))
            || FinalFailures.isFinal(error);
    if (result.mutations().isEmpty() && !(hasClientKey(request) && isFinal)) {
      return result;
    }
    CellState newState =
        state.applyChange(state.createChange(cell, request, result, request.getDateSeconds()));
    Optional<CellError> violation =
        CellLimits.findViolation(Tuning.DEFAULT, request, state.data(), newState.data());
    if (violation.isPresent()) {
      return commitResult(cell, state, request, new ExecutionResult.Failed(violation.get()));
    }
    states.put(cell, newState);
    writeListeners.get(cell).forEach(Runnable::run);
    PendingReplies.findCompletedCommand(state.data(), request, result)
        .ifPresent(command ->
            rememberedKeys.addKey(
                cell,
                command.toBuilder().setDateSeconds(request.getDateSeconds()).build(),
                /* applied= */ true));
    if (hasClientKey(request) && !PendingReplies.defersReply(request, result)) {
      rememberedKeys.addKey(
          cell, request, /* applied= */ result instanceof ExecutionResult.Returned);
    }
    return result;
  }

  private static void checkFingerprint(CellRequest request, long fingerprint) {
    checkArgument(
        fingerprint == IdempotencyRecords.computeFingerprint(request),
        "idempotencyKey=%s was already used with another method, argument or precondition",
        request.getIdempotencyKey());
  }

  /** The window counts from the latest answer, so a replay renews {@code record}. */
  private ByteString replayReply(
      CellId cell, CellState state, CellRequest request, IdempotencyRecord record) {
    StoredReply reply = record.reply();
    checkFingerprint(request, reply.getFingerprint());
    if (record.expiresBefore(request.getDateSeconds())) {
      states.put(
          cell, state.applyChange(state.createRenewal(cell, record, request.getDateSeconds())));
    }
    if (reply.getRejected()) {
      throw throwUnchecked(
          requireNonNull(exceptions.get(new RecordId(cell, request.getIdempotencyKey()))));
    }
    return reply.getBody();
  }

  private static boolean hasClientKey(CellRequest request) {
    return !request.getIdempotencyKey().isEmpty() && !SystemCommands.isSystemCommand(request);
  }

  private static RuntimeException createException(CellError error) {
    return error.getKind() == ErrorKind.PRECONDITION_FAILED
        ? new PreconditionFailedException(error.getDetail())
        : new IllegalStateException(error.getDetail());
  }

  private static RuntimeException throwUnchecked(Throwable exception) {
    Throwables.throwIfUnchecked(exception);
    throw new IllegalStateException(exception);
  }
}
