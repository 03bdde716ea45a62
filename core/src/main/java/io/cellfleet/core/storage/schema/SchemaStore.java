package io.cellfleet.core.storage.schema;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.cellfleet.core.base.async.TaskScope;
import io.cellfleet.core.proto.ApplicationSchema;
import io.cellfleet.core.proto.RecordedSchema;
import io.cellfleet.core.proto.StoredClass;
import io.cellfleet.core.spi.AcceptedSchema;
import io.cellfleet.core.spi.CellExecutor;
import io.cellfleet.core.spi.ClassRecorder;
import io.cellfleet.core.storage.bucket.Bucket;
import io.cellfleet.core.storage.bucket.CasResult;
import io.cellfleet.core.storage.bucket.Priority;
import io.cellfleet.core.storage.bucket.Versioned;
import io.cellfleet.core.storage.lease.LeaseStore;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import org.jspecify.annotations.Nullable;

/**
 * Checks a node's {@code schema} against the bucket, and records it there.
 *
 * <p>Invariant: a version is recorded, by conditional write, before any of its nodes joins, and a
 * class that the scan has missed before cell code opens a state with it. Versions that run together
 * are therefore checked against each other, and a refused one writes nothing. The object needs no
 * write id, since each write is valid whenever the content that it replaces is current.
 */
public record SchemaStore(
    TaskScope scope, Bucket bucket, ApplicationSchema schema, CellExecutor executor) {
  public static final String KEY = "schema";

  /** How long a call waits for the recording of its classes. */
  private static final Duration RECORDING_TIMEOUT = Duration.ofSeconds(4);

  /** Gets the recorded schema and the node's, and returns both after the change. */
  private interface Update
      extends BiFunction<
          RecordedSchema, ApplicationSchema, CompletableFuture<ClassRecorder.Result>> {}

  /**
   * Fails with {@link IncompatibleSchemaException} if the node must not join, and otherwise has the
   * executor enforce the schema. The object is read at once, and written only after {@code
   * precondition} has succeeded.
   */
  public CompletableFuture<Void> recordSchema(
      RunningVersionCheck versionCheck, CompletableFuture<?> precondition) {
    var read = findObject().thenCompose(found -> checkDeletion(found, versionCheck.appVersion()));
    Update addVersion =
        (recorded, declared) ->
            addVersion(recorded, declared)
                .thenCompose(updated -> versionCheck.checkUpdate(recorded, updated, declared))
                .thenApply(updated ->
                    new ClassRecorder.Result(new AcceptedSchema(declared, updated), Map.of()));
    return precondition
        .thenCompose(_ -> read)
        .thenCompose(found ->
            found.isPresent()
                ? updateObject(found.get().value(), found.get().etag(), addVersion)
                : updateObject(RecordedSchema.getDefaultInstance(), null, addVersion))
        .thenAccept(result -> {
          if (schema.getMembersCount() > 0) {
            executor.enforceSchema(result.schema(), this::recordClasses);
          }
        });
  }

  private CompletableFuture<RecordedSchema> addVersion(
      RecordedSchema recorded, ApplicationSchema declared) {
    try {
      return completedFuture(SchemaHistory.addVersion(recorded, declared));
    } catch (IncompatibleSchemaException refusal) {
      return new EarlierReleaseCheck(bucket)
          .hasRunBefore(recorded, declared)
          .thenApply(hasRun -> {
            if (!hasRun) {
              throw refusal;
            }
            return SchemaHistory.addVersion(
                recorded, declared.toBuilder().setUnchecked(true).build());
          });
    }
  }

  /** Returns the node's schema, with its layouts of the unscanned classes of {@code recorded}. */
  CompletableFuture<ApplicationSchema> describeSchema(RecordedSchema recorded) {
    List<StoredClass> unscanned = ClassHistory.listUnscannedClasses(recorded, schema);
    return unscanned.isEmpty()
        ? completedFuture(schema)
        : scope
            .bind(() -> executor.describeClasses(unscanned))
            .thenApply(layouts -> schema.toBuilder().addAllClasses(layouts).build());
  }

  CompletableFuture<Optional<Versioned<RecordedSchema>>> findObject() {
    return bucket.find(KEY, RecordedSchema.parser(), Priority.OWNERSHIP);
  }

  CompletableFuture<CasResult<RecordedSchema>> writeObject(
      RecordedSchema updated, @Nullable String expectedEtag) {
    return bucket.compareAndSet(
        KEY, expectedEtag, updated, RecordedSchema.parser(), Priority.OWNERSHIP);
  }

  private CompletableFuture<Optional<Versioned<RecordedSchema>>> checkDeletion(
      Optional<Versioned<RecordedSchema>> found, String appVersion) {
    if (schema.getMembersCount() == 0
        || schema.getUnchecked()
        || (found.isPresent() && found.get().value().getMembersCount() > 0)) {
      return completedFuture(found);
    }
    return new MissingSchemaCheck(bucket, new LeaseStore(scope, bucket), appVersion)
        .checkLeases()
        .thenApply(_ -> found);
  }

  private CompletableFuture<ClassRecorder.Result> recordClasses(List<StoredClass> opened) {
    Update addClasses =
        (recorded, declared) ->
            completedFuture(ClassHistory.addOpenedClasses(recorded, declared, opened));
    CompletableFuture<Optional<ClassRecorder.Result>> recording =
        bucket
            .read(KEY, RecordedSchema.parser(), Priority.OWNERSHIP)
            .thenCompose(current -> updateObject(current.value(), current.etag(), addClasses))
            .thenApply(Optional::of);
    return scope
        .limitWait(recording, RECORDING_TIMEOUT, Optional.empty())
        .thenApply(accepted ->
            accepted.orElseThrow(() ->
                new IllegalStateException(
                    "The store has not answered within %d s"
                        .formatted(RECORDING_TIMEOUT.toSeconds()))));
  }

  private CompletableFuture<ClassRecorder.Result> updateObject(
      RecordedSchema recorded, @Nullable String etag, Update update) {
    return describeSchema(recorded)
        .thenCompose(declared -> update.apply(recorded, declared))
        .thenCompose(accepted ->
            accepted.schema().recorded().equals(recorded)
                ? completedFuture(accepted)
                : writeObject(accepted.schema().recorded(), etag)
                    .thenCompose(result ->
                        result instanceof CasResult.Applied<RecordedSchema>
                            ? completedFuture(accepted)
                            : updateObject(
                                result.current().value(), result.current().etag(), update)));
  }
}
