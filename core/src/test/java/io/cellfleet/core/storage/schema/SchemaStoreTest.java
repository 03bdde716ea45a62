package io.cellfleet.core.storage.schema;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.cellfleet.core.FleetNode;
import io.cellfleet.core.base.config.NodeConfig;
import io.cellfleet.core.base.config.Tuning;
import io.cellfleet.core.proto.ApplicationSchema;
import io.cellfleet.core.proto.CellRequest;
import io.cellfleet.core.proto.RecordedSchema;
import io.cellfleet.core.proto.SchemaMember;
import io.cellfleet.core.proto.StoredClass;
import io.cellfleet.core.spi.AcceptedSchema;
import io.cellfleet.core.spi.CellExecutor;
import io.cellfleet.core.spi.ClassRecorder;
import io.cellfleet.core.spi.ExecutionResult;
import io.cellfleet.core.spi.StateSnapshot;
import io.cellfleet.core.spi.StoreRequest;
import io.cellfleet.core.storage.bucket.Bucket;
import io.cellfleet.core.storage.bucket.CorruptObjectException;
import io.cellfleet.core.storage.bucket.Frames;
import io.cellfleet.core.storage.lease.LeaseStore;
import io.cellfleet.core.testing.TestEnvironment;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class SchemaStoreTest {
  private TestEnvironment environment = new TestEnvironment(1);

  @Test
  void refusedNodeWritesNeitherSchemaNorLease() {
    assertThat(runLoop(recordSchema("account"))).isCompleted();
    ByteString recorded = environment.store.objects.get(SchemaStore.KEY);

    assertThat(startNode("wallet").exceptionNow()).hasMessageContaining("account was removed");
    assertThat(startNode().exceptionNow())
        .hasMessageContaining("[account], and this node has no application");

    assertThat(environment.store.objects).hasSize(1).containsEntry(SchemaStore.KEY, recorded);
  }

  @Test
  void runningFleetWithoutSchemaRecordsOnlyItsOwnApplication() {
    assertThat(startNode("account")).isCompleted();
    environment.store.objects.remove(SchemaStore.KEY);

    assertThat(startNode("game")).isCompletedExceptionally();
    assertThat(environment.store.objects).doesNotContainKey(SchemaStore.KEY);
    assertThat(startNode("account")).isNotCompletedExceptionally();
    assertThat(environment.store.objects).containsKey(SchemaStore.KEY);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void refusesOtherVersionAfterSchemaWasDeleted(boolean stopsFleet) {
    ApplicationSchema account = createSchema("account");
    FleetNode first = createNode("v1", account.toBuilder());
    assertThat(runLoop(first.start())).isCompleted();
    if (stopsFleet) {
      assertThat(runLoop(first.stop())).isCompleted();
    }
    environment.store.objects.remove(SchemaStore.KEY);

    assertThat(runLoop(createNode("v2", account.toBuilder()).start()).exceptionNow())
        .hasMessageContaining("'schema' has been deleted")
        .hasMessageContaining("[v1]")
        .hasMessageContaining("--record-schema v2");
    assertThat(environment.store.objects).doesNotContainKey(SchemaStore.KEY);
    assertThat(runLoop(createNode("v2", account.toBuilder().setUnchecked(true)).start()))
        .isCompleted();
    assertThat(runLoop(createNode("v2", account.toBuilder()).start())).isCompleted();
  }

  @Test
  void acceptsRollbackToVersionThatDiffersOnlyInIndirectlyOpenedState() {
    // Release 0.2.0 saw only the cell type in both versions.
    ApplicationSchema partial = createSchema("cart");
    FleetNode earlierRelease = createNode("v1", partial.toBuilder());
    assertThat(runLoop(earlierRelease.start())).isCompleted();
    assertThat(runLoop(earlierRelease.stop())).isCompleted();
    environment.store.objects.put(
        SchemaStore.KEY,
        Frames.encode(SchemaStore.KEY, readSchema().toBuilder().clearStartedVersions().build()));
    BiFunction<String, String, CompletableFuture<Void>> startWithState =
        (version, path) -> {
          ApplicationSchema.Builder schema =
              partial.toBuilder()
                  .setAppVersion(version)
                  .setPartialFingerprint(SchemaHistory.computeFingerprint(partial))
                  .addMembers(
                      SchemaMember.newBuilder().setPath(path).setKind(SchemaMember.Kind.STATE));
          return runLoop(createNode(version, schema).start());
        };
    assertThat(startWithState.apply("v2", "cart.line")).isCompleted();

    assertThat(startWithState.apply("v3", "cart.other")).isCompletedExceptionally();
    assertThat(startWithState.apply("v1", "cart.other")).isCompleted();
    assertThat(startWithState.apply("v1", "cart.third")).isCompletedExceptionally();
  }

  @Test
  void acceptsLeaseThatWasWrittenAfterItsReadOfTheMissingSchema() {
    assertThat(runLoop(createNode("v1", createSchema("account").toBuilder()).start()))
        .isCompleted();
    Bucket bucket = environment.createBucket();
    var check = new MissingSchemaCheck(bucket, new LeaseStore(environment.scope, bucket), "v2");

    assertThat(runLoop(check.checkLeases())).isCompleted();
  }

  @Test
  void acceptsOneOfTwoConflictingVersionsThatStartTogether() {
    for (int seed = 0; seed < 50; seed++) {
      environment = new TestEnvironment(seed);
      environment.store.failureRate = 0.2;
      List<CompletableFuture<Void>> starts =
          runLoop(
              Stream.of("account", "wallet", "account", "wallet").map(this::recordSchema).toList());

      assertThat(starts).allMatch(CompletableFuture::isDone);
      assertThat(starts.stream().map(CompletableFuture::isCompletedExceptionally).toList())
          .as("seed=%d", seed)
          .isIn(List.of(true, false, true, false), List.of(false, true, false, true));
    }
  }

  @Test
  void recordedVersionOnlyReads() {
    assertThat(runLoop(recordSchema("cart"))).isCompleted();
    assertThat(runLoop(recordSchema("account", "cart"))).isCompleted();
    List<StoreRequest> requests = new ArrayList<>();
    environment.store.handler =
        request -> {
          requests.add(request);
          return environment.store.applyRequest(request);
        };

    assertThat(runLoop(recordSchema("cart"))).isCompleted();

    assertThat(requests).containsOnly(new StoreRequest.Get(SchemaStore.KEY));
  }

  @ParameterizedTest
  @ValueSource(strings = {"cart.line", "cart.expire()"})
  void refusesRemovalOfFieldWhileVersionThatRequiresItRuns(String parentPath) {
    boolean method = parentPath.endsWith("()");
    ApplicationSchema parents =
        createSchema("cart").toBuilder()
            .addMembers(
                SchemaMember.newBuilder()
                    .setPath(parentPath)
                    .setKind(method ? SchemaMember.Kind.METHOD : SchemaMember.Kind.STATE)
                    .setTriggerTarget(method))
            .build();
    SchemaMember time =
        SchemaMember.newBuilder()
            .setPath(parentPath + ".time")
            .setKind(SchemaMember.Kind.RECORD_COMPONENT)
            .build();
    var required =
        parents.toBuilder().addMembers(time.toBuilder().addTypes("Instant").setRequired(!method));
    var optional = parents.toBuilder().addMembers(time.toBuilder().addTypes("Optional<Instant>"));
    var removed = parents.toBuilder().addReplacedPaths(time.getPath());
    FleetNode first = createNode("v1", required);
    assertThat(runLoop(first.start())).isCompleted();
    FleetNode canary = createNode("v2", optional);
    assertThat(runLoop(canary.start())).isCompleted();
    assertThat(runLoop(canary.stop())).isCompleted();

    assertThat(runLoop(createNode("v3", removed).start()))
        .isCompletedExceptionally()
        .failsWithin(Duration.ZERO)
        .withThrowableThat()
        .withMessageContaining("the running version v1 cannot read");

    assertThat(runLoop(first.stop())).isCompleted();
    assertThat(runLoop(createNode("v2", optional).start())).isCompleted();
    assertThat(runLoop(createNode("v3", removed).start())).isCompleted();
  }

  @Test
  void acceptsOneOfTwoConflictingClassesThatVersionsOpenTogether() {
    for (int seed = 0; seed < 50; seed++) {
      environment = new TestEnvironment(seed);
      ClassRecorder first = startRecorder();
      ClassRecorder second = startRecorder();
      environment.store.failureRate = 0.2;

      List<CompletableFuture<ClassRecorder.Result>> opens =
          runLoop(
              List.of(
                  first.recordClasses(List.of(createUnscannedClass("cents"))),
                  second.recordClasses(List.of(createUnscannedClass("amount")))));

      assertThat(opens)
          .as("seed=%d", seed)
          .map(open -> open.resultNow().refusals().size())
          .containsExactlyInAnyOrder(0, 1);
    }
  }

  @Test
  void refusesToStartWithConflictingLayoutOfClassThatWasRecordedAtItsFirstOpen() {
    assertThat(
            runLoop(startRecorder().recordClasses(List.of(createUnscannedClass("cents"))))
                .resultNow()
                .refusals())
        .isEmpty();

    assertThat(startVersion(createUnscannedClass("cents"))).isCompleted();
    assertThat(startVersion(createUnscannedClass("amount")).exceptionNow())
        .hasMessageContaining("account.balance.cents was removed from class Balance");
  }

  @Test
  void failsRecordingOfClassWhileStoreFails() {
    ClassRecorder recorder = startRecorder();
    environment.store.failureRate = 1;

    assertThat(
            runLoop(recorder.recordClasses(List.of(createUnscannedClass("cents")))).exceptionNow())
        .hasMessageContaining("The store has not answered");
  }

  @Test
  void keepsOtherFieldsWhenItRecordsAClass() {
    ClassRecorder recorder = startRecorder();
    RecordedSchema finalized = readSchema().toBuilder().setFormatVersion(2).build();
    environment.store.objects.put(SchemaStore.KEY, Frames.encode(SchemaStore.KEY, finalized));

    assertThat(runLoop(recorder.recordClasses(List.of(createUnscannedClass("cents")))))
        .isCompleted();

    assertThat(readSchema())
        .isEqualTo(finalized.toBuilder().addClasses(createUnscannedClass("cents")).build());
  }

  @Test
  void refusesToStartOnDamagedObject() {
    environment.store.objects.put(SchemaStore.KEY, ByteString.copyFromUtf8("damaged object"));
    assertThat(startNode("account").exceptionNow()).isInstanceOf(CorruptObjectException.class);
  }

  @Test
  void dropsOldestHistoryAtItsSizeLimit() {
    RecordedSchema.Builder full = RecordedSchema.newBuilder();
    LongStream.range(0, SchemaHistory.MAX_FINGERPRINT_COUNT)
        .forEach(index -> {
          full.addFingerprints(index);
          full.addMembersBuilder()
              .setRemoved(true)
              .getMemberBuilder()
              .setPath(index + "." + "x".repeat(500));
        });

    RecordedSchema updated = SchemaHistory.addVersion(full.build(), createSchema("cart"));

    assertThat(updated.getSerializedSize()).isLessThanOrEqualTo(SchemaHistory.MAX_RECORDED_BYTES);
    assertThat(updated.getFingerprintsCount()).isEqualTo(SchemaHistory.MAX_FINGERPRINT_COUNT);
    assertThat(updated.getMembers(0).getMember().getPath()).isEqualTo("cart");
    assertThat(updated.getMembers(1)).isEqualTo(full.getMembers(0));
  }

  @Test
  void keepsLayoutsInUseAtTheSizeLimitOfClasses() {
    StoredClass used = createUnscannedClass("cents");
    RecordedSchema.Builder full = RecordedSchema.newBuilder();
    for (int index = 0; index < ClassHistory.MAX_CLASS_BYTES / 1000; index++) {
      full.addClasses(used.toBuilder().setPath(index + "." + "x".repeat(1000)));
    }

    RecordedSchema updated =
        SchemaHistory.addVersion(
            full.addClasses(used).build(),
            createSchema("account").toBuilder().addClasses(used).build());

    assertThat(updated.getClassesCount()).isLessThan(full.getClassesCount());
    assertThat(updated.getClassesList()).startsWith(used, full.getClasses(0));
  }

  private CompletableFuture<Void> recordSchema(String... cellTypes) {
    var versionCheck = new RunningVersionCheck("v1", () -> completedFuture(List.of()));
    return new SchemaStore(
            environment.scope,
            environment.createBucket(),
            createSchema(cellTypes),
            environment.services.executor())
        .recordSchema(versionCheck, completedFuture(null));
  }

  private ClassRecorder startRecorder() {
    return startVersion().resultNow();
  }

  /** Starts a version with the cell type {@code account}, and returns what its executor gets. */
  private CompletableFuture<ClassRecorder> startVersion(StoredClass... unscannedClasses) {
    var recorder = new CompletableFuture<ClassRecorder>();
    CellExecutor executor =
        new CellExecutor() {
          @Override
          public CompletableFuture<ExecutionResult> execute(
              CellRequest request, StateSnapshot state) {
            throw new UnsupportedOperationException();
          }

          @Override
          public CompletableFuture<List<StoredClass>> describeClasses(List<StoredClass> recorded) {
            return environment.loop.compute(() -> List.of(unscannedClasses));
          }

          @Override
          public void enforceSchema(AcceptedSchema schema, ClassRecorder classRecorder) {
            recorder.complete(classRecorder);
          }
        };
    var store =
        new SchemaStore(
            environment.scope, environment.createBucket(), createSchema("account"), executor);
    var versionCheck = new RunningVersionCheck("v1", () -> completedFuture(List.of()));
    return runLoop(
        store.recordSchema(versionCheck, completedFuture(null)).thenCompose(_ -> recorder));
  }

  private static StoredClass createUnscannedClass(String component) {
    return StoredClass.newBuilder()
        .setPath("account.balance")
        .setName("Balance")
        .setOrigin(StoredClass.Origin.FIRST_OPEN)
        .addMembers(SchemaMember.getDefaultInstance())
        .addMembers(SchemaMember.newBuilder().setPath("." + component))
        .build();
  }

  private RecordedSchema readSchema() {
    return Frames.decode(
        SchemaStore.KEY, environment.store.objects.get(SchemaStore.KEY), RecordedSchema.parser());
  }

  private static ApplicationSchema createSchema(String... cellTypes) {
    return TestEnvironment.createConfig(cellTypes).schema();
  }

  private CompletableFuture<Void> startNode(String... cellTypes) {
    return runLoop(
        new FleetNode(TestEnvironment.createConfig(cellTypes), environment.services).start());
  }

  private FleetNode createNode(String appVersion, ApplicationSchema.Builder schema) {
    var config =
        new NodeConfig(
            appVersion,
            "localhost",
            1,
            "",
            appVersion,
            schema.build(),
            "",
            1L << 30,
            Duration.ofMillis(2),
            Tuning.DEFAULT,
            /* postponesFinalization= */ false);
    return new FleetNode(config, environment.services);
  }

  private <T> T runLoop(T operation) {
    environment.loop.runFor(Duration.ofSeconds(30));
    return operation;
  }
}
