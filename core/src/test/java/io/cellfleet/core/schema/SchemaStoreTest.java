package io.cellfleet.core.schema;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.cellfleet.core.FleetNode;
import io.cellfleet.core.bucket.CorruptObjectException;
import io.cellfleet.core.proto.ApplicationSchema;
import io.cellfleet.core.proto.RecordedSchema;
import io.cellfleet.core.spi.StoreRequest;
import io.cellfleet.core.testing.TestEnvironment;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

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

  private CompletableFuture<Void> recordSchema(String... cellTypes) {
    return new SchemaStore(environment.createBucket(), createSchema(cellTypes))
        .recordSchema(completedFuture(null));
  }

  private static ApplicationSchema createSchema(String... cellTypes) {
    return TestEnvironment.createConfig(cellTypes).schema();
  }

  private CompletableFuture<Void> startNode(String... cellTypes) {
    return runLoop(
        new FleetNode(TestEnvironment.createConfig(cellTypes), environment.services).start());
  }

  private <T> T runLoop(T operation) {
    environment.loop.runFor(Duration.ofSeconds(30));
    return operation;
  }
}
