package io.cellfleet.executor;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.cellfleet.core.base.async.Futures;
import io.cellfleet.core.proto.StoredClass;
import io.cellfleet.core.spi.AcceptedSchema;
import io.cellfleet.core.spi.ClassRecorder;
import io.cellfleet.core.spi.ExecutionResult;
import io.cellfleet.core.storage.schema.ClassHistory;
import io.cellfleet.core.storage.schema.IncompatibleSchemaException;
import io.cellfleet.core.storage.schema.SchemaPaths;
import io.cellfleet.executor.codec.OutcomeCheck;
import io.cellfleet.executor.codec.StoredMembers;
import io.cellfleet.executor.schema.StateDeclaration;
import io.cellfleet.executor.schema.StoredClasses;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Enforces the schema when cell code opens a state.
 *
 * <p>Invariant: a state is opened only with a class that the bucket's schema has accepted. The
 * scanned classes were accepted at start-up. The first call that opens any other, or a name that
 * the scan could not tell, is aborted, and runs again once that has been checked and recorded.
 *
 * <p>Workers call {@link #checkState} and the getters. The event loop owns the rest.
 */
public final class SchemaGuard {
  private static final Logger LOGGER = LoggerFactory.getLogger(SchemaGuard.class);

  /** A call whose state finds no room is repeated all the same, and adds it then. */
  private static final int MAX_PENDING_COUNT = 256;

  private static final int MAX_VERDICT_COUNT = 10_000;

  static final ExecutionResult.Failed PENDING =
      Failure.SCHEMA_UNAVAILABLE.createResult("The call opens a state that is not yet recorded");

  /** Ends the call with {@code result}. As an error, it passes {@code catch (Exception)}. */
  static final class StateRefusedError extends Error {
    private static final long serialVersionUID = 1L;

    final transient ExecutionResult.Failed result;

    StateRefusedError(ExecutionResult.Failed result) {
      super(result.error().getDetail(), null, false, false);
      this.result = result;
    }
  }

  /** Has the class's name, because a reload of the application replaces its {@code Class}. */
  private record ClassKey(String path, String className) {}

  private sealed interface Verdict {
    record Accepted(String path) implements Verdict {}

    record Refused(ExecutionResult.Failed result) implements Verdict {}
  }

  private final Map<ClassKey, Verdict> verdicts = new ConcurrentHashMap<>();
  private final Map<ClassKey, StoredClass> pendingClasses = new ConcurrentHashMap<>();
  private volatile StoredMembers storedMembers = StoredMembers.NONE;
  private volatile OutcomeCheck outcomeCheck = OutcomeCheck.STRICT;
  private volatile @Nullable ClassRecorder recorder;

  /** Completes with false if a pending class could not be recorded. */
  private CompletableFuture<Boolean> recording = completedFuture(true);

  /** Until this is called, as for the examples, which record no schema, any state may be opened. */
  public void enforceSchema(AcceptedSchema schema, ClassRecorder classRecorder) {
    storedMembers = new StoredMembers(schema.declared(), schema.recorded());
    outcomeCheck = new OutcomeCheck(schema.declared(), schema.recorded());
    recorder = classRecorder;
  }

  OutcomeCheck getOutcomeCheck() {
    return outcomeCheck;
  }

  StoredMembers getStoredMembers() {
    return storedMembers;
  }

  /**
   * Returns the schema path of the valid state {@code opened}, or throws {@link StateRefusedError}.
   */
  String checkState(Application application, String cellType, StateDeclaration opened) {
    String scannedPath = application.getScannedStates(cellType).findPath(opened);
    if (scannedPath != null) {
      return scannedPath;
    }
    var key = new ClassKey(opened.formatPath(cellType), opened.valueType().getName());
    if (recorder == null) {
      return key.path();
    }
    Verdict verdict = verdicts.get(key);
    if (verdict == null) {
      verdict = verdicts.get(createWildcardKey(key));
    }
    return switch (verdict) {
      case Verdict.Accepted(String path) -> path;
      case Verdict.Refused(ExecutionResult.Failed result) -> throw new StateRefusedError(result);
      case null -> {
        if (pendingClasses.size() < MAX_PENDING_COUNT) {
          pendingClasses.putIfAbsent(
              key,
              StoredClasses.describeState(
                  key.path(), opened.valueType(), StoredClass.Origin.FIRST_OPEN));
        }
        throw new StateRefusedError(PENDING);
      }
    };
  }

  /** Returns the result of {@code call}, which is repeated after each state that it records. */
  public CompletableFuture<ExecutionResult> runCall(
      Supplier<CompletableFuture<ExecutionResult>> call) {
    return call.get()
        .thenCompose(result -> {
          if (!PENDING.equals(result)) {
            return completedFuture(result);
          }
          if (recording.isDone()) {
            recording = recordPendingClasses();
          }
          return recording.thenCompose(
              recorded -> recorded ? runCall(call) : completedFuture(result));
        });
  }

  /** Records one class at a time, since concurrent writes of the schema would conflict. */
  private CompletableFuture<Boolean> recordPendingClasses() {
    pendingClasses
        .keySet()
        .removeIf(key -> verdicts.containsKey(key) || verdicts.containsKey(createWildcardKey(key)));
    Map.Entry<ClassKey, StoredClass> next =
        pendingClasses.entrySet().stream().findAny().orElse(null);
    if (next == null || recorder == null) {
      return completedFuture(true);
    }
    return recorder
        .recordClass(next.getValue())
        .handle((schema, failure) ->
            failure == null
                ? acceptClass(next.getValue(), schema)
                : handleFailure(next.getKey(), Futures.unwrapFailure(failure)))
        .thenCompose(decided -> decided ? recordPendingClasses() : completedFuture(false));
  }

  private boolean acceptClass(StoredClass opened, AcceptedSchema schema) {
    storedMembers = new StoredMembers(schema.declared(), schema.recorded());
    String path = ClassHistory.getAcceptedPath(schema, opened);
    verdicts.put(new ClassKey(path, opened.getName()), new Verdict.Accepted(path));
    return true;
  }

  private boolean handleFailure(ClassKey key, Throwable failure) {
    if (!(failure instanceof IncompatibleSchemaException)) {
      LOGGER.warn("Cannot record state {} in the schema: {}", key.path(), failure.toString());
      return false;
    }
    LOGGER.error("Cannot open state {}. {}", key.path(), failure.getMessage());
    var refusal =
        new Verdict.Refused(
            Failure.SCHEMA_MISMATCH.createResult(String.valueOf(failure.getMessage())));
    // Computed names could otherwise add refusals without end.
    verdicts.put(verdicts.size() < MAX_VERDICT_COUNT ? key : createWildcardKey(key), refusal);
    return true;
  }

  private static ClassKey createWildcardKey(ClassKey key) {
    return new ClassKey(SchemaPaths.replaceStateName(key.path()), key.className());
  }
}
