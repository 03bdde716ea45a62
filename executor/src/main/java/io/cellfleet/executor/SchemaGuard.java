package io.cellfleet.executor;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.CompletableFuture.completedFuture;

import io.cellfleet.core.base.async.Futures;
import io.cellfleet.core.proto.ApplicationSchema;
import io.cellfleet.core.proto.StoredClass;
import io.cellfleet.core.spi.AcceptedSchema;
import io.cellfleet.core.spi.ClassRecorder;
import io.cellfleet.core.spi.ExecutionResult;
import io.cellfleet.core.storage.schema.ClassHistory;
import io.cellfleet.core.storage.schema.SchemaPaths;
import io.cellfleet.executor.codec.OutcomeCheck;
import io.cellfleet.executor.codec.StoredMembers;
import io.cellfleet.executor.schema.StateDeclaration;
import io.cellfleet.executor.schema.StoredClasses;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Enforces the schema when cell code opens a state.
 *
 * <p>Invariant: a state is opened only with a class that the bucket's schema has accepted. The
 * scanned classes were accepted at start-up. The first call that opens any other, or a name that
 * the scan could not tell, has no effect, and runs again once that has been checked and recorded.
 *
 * <p>Workers call {@link #checkState} and the getters. The event loop owns the rest.
 */
public final class SchemaGuard {
  private static final Logger LOGGER = LoggerFactory.getLogger(SchemaGuard.class);

  /** A call whose state finds no room is repeated all the same, and adds it then. */
  private static final int MAX_PENDING_COUNT = 256;

  private static final int MAX_VERDICT_COUNT = 10_000;

  private static final Duration MIN_REFRESH_INTERVAL = Duration.ofSeconds(1);

  static final ExecutionResult.Failed PENDING =
      Failure.SCHEMA_UNAVAILABLE.createResult("The call opens a state that is not yet recorded");

  /** Ends the call. As an error, it passes {@code catch (Exception)}. */
  private static final class StateRefusedError extends Error {
    private static final long serialVersionUID = 1L;

    StateRefusedError(ExecutionResult.Failed result) {
      super(result.error().getDetail(), null, false, false);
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

  private volatile ApplicationSchema declared = ApplicationSchema.getDefaultInstance();

  /** A result was refused, which a restore may have made readable since the schema was read. */
  private volatile boolean refreshRequested;

  private long nextRefreshNanos = System.nanoTime();

  /** Completes with false if the pending classes could not be recorded. */
  private CompletableFuture<Boolean> recording = completedFuture(true);

  /** Until this is called, as for the examples, which record no schema, any state may be opened. */
  public void enforceSchema(AcceptedSchema schema, ClassRecorder classRecorder) {
    setSchema(schema);
    recorder = classRecorder;
  }

  private void setSchema(AcceptedSchema schema) {
    declared = schema.declared();
    storedMembers = new StoredMembers(schema.declared(), schema.recorded());
    outcomeCheck =
        new OutcomeCheck(schema.declared(), schema.recorded(), () -> refreshRequested = true);
  }

  OutcomeCheck getOutcomeCheck() {
    return outcomeCheck;
  }

  StoredMembers getStoredMembers() {
    return storedMembers;
  }

  /**
   * Returns the schema path of the valid state {@code opened}, or throws {@link StateRefusedError}.
   *
   * @param refusalListener gets the result that the call must end with. If only the name is
   *     unrecorded, the call continues until then, so that one write records all its names.
   */
  String checkState(
      Application application,
      String cellType,
      StateDeclaration opened,
      Consumer<ExecutionResult.Failed> refusalListener) {
    String scannedPath = application.getScannedStates(cellType).findPath(opened);
    if (scannedPath != null) {
      return scannedPath;
    }
    var key = new ClassKey(opened.formatPath(cellType), opened.valueType().getName());
    if (recorder == null) {
      return key.path();
    }
    return switch (findVerdict(key)) {
      case Verdict.Accepted(String path) -> path;
      case Verdict.Refused(ExecutionResult.Failed result) -> {
        refusalListener.accept(result);
        throw new StateRefusedError(result);
      }
      case null -> {
        if (pendingClasses.size() < MAX_PENDING_COUNT) {
          pendingClasses.computeIfAbsent(
              key,
              _ ->
                  StoredClasses.describeState(
                      key.path(), opened.valueType(), StoredClass.Origin.FIRST_OPEN));
        }
        refusalListener.accept(PENDING);
        if (!ClassHistory.isScannedClass(declared, key.path(), key.className())) {
          throw new StateRefusedError(PENDING);
        }
        yield key.path();
      }
    };
  }

  private @Nullable Verdict findVerdict(ClassKey key) {
    Verdict verdict = verdicts.get(key);
    return verdict != null
        ? verdict
        : SchemaPaths.listGeneralizations(key.path()).stream()
            .map(path -> verdicts.get(new ClassKey(path, key.className())))
            .filter(Objects::nonNull)
            .findFirst()
            .orElse(null);
  }

  /** Returns the result of {@code call}, which is repeated once its states are recorded. */
  public CompletableFuture<ExecutionResult> runCall(
      Supplier<CompletableFuture<ExecutionResult>> call) {
    return call.get()
        .thenCompose(result -> {
          if (!PENDING.equals(result)) {
            refreshSchema();
            return completedFuture(result);
          }
          if (recording.isDone()) {
            recording = recordPendingClasses();
          }
          return recording.thenCompose(
              recorded -> recorded ? runCall(call) : completedFuture(result));
        });
  }

  /** Reads the schema again in the background, for the next attempt of a refused handler. */
  private void refreshSchema() {
    if (refreshRequested && recording.isDone() && System.nanoTime() - nextRefreshNanos >= 0) {
      refreshRequested = false;
      nextRefreshNanos = System.nanoTime() + MIN_REFRESH_INTERVAL.toNanos();
      recording = recordClasses(List.of());
    }
  }

  /** Only one write runs at a time, so a call waits for at most one before that of its states. */
  private CompletableFuture<Boolean> recordPendingClasses() {
    pendingClasses.keySet().removeIf(key -> findVerdict(key) != null);
    return pendingClasses.isEmpty()
        ? completedFuture(true)
        : recordClasses(List.copyOf(pendingClasses.values()));
  }

  private CompletableFuture<Boolean> recordClasses(List<StoredClass> opened) {
    return requireNonNull(recorder)
        .recordClasses(opened)
        .handle((result, failure) -> {
          if (failure != null) {
            LOGGER.warn(
                "Cannot read or update the schema, with pending_state_count={}: {}",
                opened.size(),
                Futures.unwrapFailure(failure).toString());
            return false;
          }
          setSchema(result.schema());
          opened.forEach(entry -> addVerdict(entry, result));
          return true;
        });
  }

  private void addVerdict(StoredClass opened, ClassRecorder.Result result) {
    var key = new ClassKey(opened.getPath(), opened.getName());
    String reason = result.refusals().get(opened);
    if (reason == null) {
      String path = ClassHistory.getAcceptedPath(result.schema(), opened);
      verdicts.put(
          new ClassKey(path, key.className()),
          new Verdict.Accepted(path.equals(key.path()) ? path : createWildcardKey(key).path()));
      return;
    }
    LOGGER.error("Cannot open state {}. {}", key.path(), reason);
    // Computed names could otherwise add refusals without end.
    verdicts.put(
        verdicts.size() < MAX_VERDICT_COUNT ? key : createWildcardKey(key),
        new Verdict.Refused(Failure.SCHEMA_MISMATCH.createResult(reason)));
  }

  private static ClassKey createWildcardKey(ClassKey key) {
    return new ClassKey(SchemaPaths.replaceStateName(key.path()), key.className());
  }
}
