package io.cellfleet.executor;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import io.cellfleet.api.Cell;
import io.cellfleet.api.CellContext;
import io.cellfleet.api.Command;
import io.cellfleet.api.Handler;
import io.cellfleet.api.Outcome;
import io.cellfleet.api.StoredValue;
import io.cellfleet.core.proto.ApplicationSchema;
import io.cellfleet.core.proto.RecordedSchema;
import io.cellfleet.core.proto.StoredClass;
import io.cellfleet.core.spi.AcceptedSchema;
import io.cellfleet.core.spi.ClassRecorder;
import io.cellfleet.core.storage.schema.ClassHistory;
import io.cellfleet.core.storage.schema.SchemaHistory;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

class SchemaGuardTest {
  public record Deposit(String state, long cents) {}

  public record Balance(long cents) {}

  @Cell("account")
  record Account(CellContext context) {
    @Command
    public void openScannedStates(Deposit deposit) {
      context.openValue("total", long.class, 0L);
      context.openMap("day-" + deposit.state(), long.class, Deposit.class);
    }

    @Command
    @SuppressWarnings("unchecked")
    public Balance depositFunds(Deposit deposit) throws ReflectiveOperationException {
      var balance =
          (StoredValue<Balance>)
              CellContext.class
                  .getMethod("openValue", String.class, Class.class, Object.class)
                  .invoke(context, deposit.state(), Balance.class, new Balance(0));
      balance.set(new Balance(balance.get().cents() + deposit.cents()));
      return balance.get();
    }
  }

  @Cell("ledger")
  record Ledger(CellContext context) {
    @Command
    public Balance addToEachDay(Deposit deposit) {
      long total = 0;
      for (int day = 0; day < 100; day++) {
        var cents = context.openValue("day-%d".formatted(day), long.class, 0L);
        cents.set(cents.get() + deposit.cents());
        total += cents.get();
      }
      return new Balance(total);
    }

    @Handler
    public void recordBalance(Deposit deposit, Outcome<Balance> outcome) {}
  }

  private static final String DEPOSIT = "{'state':'cash','cents':5}";

  private final Application application =
      Application.fromClasses(List.of(Account.class, Ledger.class));
  private final ApplicationSchema schema = application.describeSchema();
  private final TestHost host = new TestHost(application, ExecutionLimits.DEFAULT);
  private final List<String> requestedPaths = new ArrayList<>();
  private final AtomicInteger requestCount = new AtomicInteger();
  private volatile RecordedSchema recorded =
      SchemaHistory.addVersion(RecordedSchema.getDefaultInstance(), schema);
  private volatile boolean storeAvailable = true;

  SchemaGuardTest() {
    host.executor.enforceSchema(new AcceptedSchema(schema, recorded), this::recordClasses);
  }

  @AfterEach
  void closeHost() {
    host.close();
  }

  @Test
  void opensScannedStatesWithoutTheStore() {
    assertThat(host.callMethod("account/a/openScannedStates", DEPOSIT)).isEqualTo("{}");
    assertThat(requestedPaths).isEmpty();
  }

  @Test
  void recordsUnscannedStateOnceAndAppliesEachCommandOnce() {
    assertThat(host.callBatch("account/a/depositFunds", DEPOSIT)).containsExactly("{'cents':5}");
    assertThat(host.callMethod("account/b/depositFunds", DEPOSIT)).isEqualTo("{'cents':5}");
    assertThat(host.callMethod("account/b/depositFunds", DEPOSIT)).isEqualTo("{'cents':10}");

    assertThat(requestedPaths).containsExactly("account.cash");
  }

  @Test
  void opensNoUnscannedStateUntilItIsRecorded() {
    storeAvailable = false;
    assertThat(host.callMethod("account/a/depositFunds", DEPOSIT))
        .startsWith("UNAVAILABLE schema_unavailable");

    storeAvailable = true;
    assertThat(host.callMethod("account/a/depositFunds", DEPOSIT)).isEqualTo("{'cents':5}");
  }

  @Test
  void limitsRequestsToTheStoreForComputedNames() {
    for (int index = 0; index < 200; index++) {
      assertThat(host.callMethod("account/a/depositFunds", DEPOSIT.replace("cash", "s" + index)))
          .isEqualTo("{'cents':5}");
    }

    assertThat(requestedPaths).hasSize(65);
    assertThat(recorded.getClasses(0).getPath()).isEqualTo("account.*");
  }

  @Test
  void recordsAllFormattedNamesOfCallInOneRequest() {
    assertThat(host.callMethod("ledger/a/addToEachDay", DEPOSIT)).isEqualTo("{'cents':500}");
    assertThat(host.callMethod("ledger/a/addToEachDay", DEPOSIT)).isEqualTo("{'cents':1000}");

    assertThat(requestCount).hasValue(1);
  }

  @Test
  void readsSchemaAgainAfterItHasRefusedResult() {
    var guard = new SchemaGuard();
    guard.enforceSchema(new AcceptedSchema(schema, recorded), this::recordClasses);
    String path = "ledger.recordBalance().@outcome";
    Runnable check =
        () ->
            guard.getOutcomeCheck().checkResult(path, Balance.class, ByteString.copyFromUtf8("{}"));
    // As a restore on another node records it.
    recorded = recorded.toBuilder().addOmissibleOutcomePaths(path + ".cents").build();

    assertThatThrownBy(check::run).hasMessageContaining("The stored result lacks");
    assertThat(
            guard.runCall(
                () -> CompletableFuture.completedFuture(Failure.INVALID_ARGUMENT.createResult(""))))
        .isCompleted();

    check.run();
    assertThat(requestCount).hasValue(1);
  }

  @Test
  void refusesRenamedComponentAtItsFirstOpenAndAtStartUp() {
    StoredClass.Builder earlier =
        application
            .describeClasses(
                List.of(
                    StoredClass.newBuilder()
                        .setPath("account.cash")
                        .setName(Balance.class.getName())
                        .build()))
            .getFirst()
            .toBuilder();
    earlier.getMembersBuilder(1).setPath(".amount");
    recorded = recorded.toBuilder().addClasses(earlier).build();

    for (int attempt = 0; attempt < 2; attempt++) {
      assertThat(host.callMethod("account/a/depositFunds", DEPOSIT))
          .startsWith("CELL_FAILED schema_mismatch")
          .contains("account.cash.amount was removed");
    }
    assertThat(requestedPaths).hasSize(1);
    List<StoredClass> layouts =
        host.executor.describeClasses(ClassHistory.listUnscannedClasses(recorded, schema)).join();
    assertThatThrownBy(() ->
            SchemaHistory.addVersion(recorded, schema.toBuilder().addAllClasses(layouts).build()))
        .hasMessageContaining("account.cash.amount was removed");
  }

  private CompletableFuture<ClassRecorder.Result> recordClasses(List<StoredClass> opened) {
    requestCount.incrementAndGet();
    opened.forEach(entry -> requestedPaths.add(entry.getPath()));
    if (!storeAvailable) {
      return CompletableFuture.failedFuture(new IllegalStateException("The store is unavailable"));
    }
    ClassRecorder.Result result = ClassHistory.addOpenedClasses(recorded, schema, opened);
    recorded = result.schema().recorded();
    return CompletableFuture.completedFuture(result);
  }
}
