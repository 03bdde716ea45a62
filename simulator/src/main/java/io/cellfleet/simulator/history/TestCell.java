package io.cellfleet.simulator.history;

import com.google.common.primitives.Longs;
import com.google.protobuf.ByteString;
import io.cellfleet.core.cell.execution.CellErrors;
import io.cellfleet.core.proto.CellRequest;
import io.cellfleet.core.proto.ErrorKind;
import io.cellfleet.core.spi.ExecutionResult;
import io.cellfleet.core.spi.StateSnapshot;
import io.cellfleet.core.storage.state.MissingPageError;
import java.util.HashMap;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;

/**
 * The cell type of every simulation.
 *
 * <p>Each write also stores a hash of the sequence of writes so far, and each reply contains that
 * hash. This class remembers the inputs of every hash. One reply therefore identifies all earlier
 * writes and their order, including those whose responses were lost, and no checker has to search.
 */
public final class TestCell {
  private static final ByteString HISTORY_KEY = ByteString.copyFromUtf8("history");
  private static final ExecutionResult FAILURE = buildFailure("cell_exception");
  private static final ExecutionResult TEMPORARY_FAILURE =
      buildFailure(CellErrors.QUARANTINED_CODE);

  /** An execution of a write, committed or not, on the history with {@code parentHash}. */
  record Execution(long parentHash, Operation operation) {
    long computeHash() {
      return mixHash(parentHash, operation.id());
    }

    Map<ByteString, Optional<ByteString>> computeMutations() {
      var mutations = new LinkedHashMap<>(operation.mutations());
      mutations.put(
          HISTORY_KEY, Optional.of(ByteString.copyFrom(Longs.toByteArray(computeHash()))));
      return mutations;
    }
  }

  private final Map<Integer, Operation> operationsById = new HashMap<>();
  private final Map<Long, Execution> executionsByHash = new HashMap<>();

  /** Returns a result that depends only on {@code request} and {@code state}. */
  public ExecutionResult execute(CellRequest request, StateSnapshot state) {
    int operationId = Integer.parseInt(request.getArgument().toStringUtf8());
    Operation operation = Objects.requireNonNull(operationsById.get(operationId));
    ByteString storedHash = state.get(HISTORY_KEY);
    long historyHash =
        storedHash == null
            ? computeInitialHash(operation.cell())
            : Longs.fromByteArray(storedHash.toByteArray());
    var observed = new ReplyBody(historyHash, digestIgnoringErrors(state));
    return switch (operation.kind()) {
      case QUERY, EMPTY_COMMAND -> new ExecutionResult.Returned(observed.encode(), Map.of());
      case WRITE, VERSIONED_WRITE, OVERSIZED_WRITE, KEY_REUSE -> executeWrite(operation, observed);
      case CONDITIONAL_WRITE ->
          historyHash < 0
              ? new ExecutionResult.Rejected(observed.encode())
              : executeWrite(operation, observed);
      case FALLIBLE_WRITE ->
          historyHash < 0 ? TEMPORARY_FAILURE : executeWrite(operation, observed);
      case THROWING_WRITE -> historyHash < 0 ? FAILURE : executeWrite(operation, observed);
      case FAILING_COMMAND -> FAILURE;
    };
  }

  /** Returns a hash of {@code hash} followed by {@code value}. */
  public static long mixHash(long hash, long value) {
    long mixed = (hash + 1) * 0x9e3779b97f4a7c15L + value;
    return (mixed ^ (mixed >>> 29)) * 0xbf58476d1ce4e5b9L;
  }

  void registerOperation(Operation operation) {
    operationsById.put(operation.id(), operation);
  }

  Optional<Execution> findExecution(long historyHash) {
    return Optional.ofNullable(executionsByHash.get(historyHash));
  }

  static long computeInitialHash(CellName cell) {
    return mixHash(cell.type().hashCode(), cell.id().hashCode());
  }

  static long computeDigest(Iterator<Map.Entry<ByteString, ByteString>> entries) {
    long digest = 0;
    while (entries.hasNext()) {
      Map.Entry<ByteString, ByteString> entry = entries.next();
      digest = mixHash(mixHash(digest, entry.getKey().hashCode()), entry.getValue().hashCode());
    }
    return digest;
  }

  /** Like cell code that catches every error, this takes a missing page for an empty state. */
  private static long digestIgnoringErrors(StateSnapshot state) {
    try {
      return computeDigest(state.scanFrom(ByteString.EMPTY));
    } catch (MissingPageError _) {
      return 0;
    }
  }

  private static ExecutionResult buildFailure(String code) {
    return new ExecutionResult.Failed(
        CellErrors.buildResponse(ErrorKind.CELL_FAILED, code, "The test cell has failed")
            .getError());
  }

  private ExecutionResult executeWrite(Operation operation, ReplyBody observed) {
    var execution = new Execution(observed.historyHash(), operation);
    executionsByHash.put(execution.computeHash(), execution);
    var body = new ReplyBody(execution.computeHash(), observed.stateDigest());
    return new ExecutionResult.Returned(body.encode(), execution.computeMutations());
  }
}
