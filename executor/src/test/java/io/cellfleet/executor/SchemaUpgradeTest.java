package io.cellfleet.executor;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.cellfleet.api.Cell;
import io.cellfleet.api.CellContext;
import io.cellfleet.api.Command;
import io.cellfleet.api.Handler;
import io.cellfleet.core.proto.ApplicationSchema;
import io.cellfleet.core.proto.RecordedSchema;
import io.cellfleet.core.storage.schema.SchemaHistory;
import java.time.Instant;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Release 0.3.0 recorded no classes. Release 0.2.0 also recorded fewer members. */
@SuppressWarnings("SameNameButDifferent") // Two versions of the same classes.
public class SchemaUpgradeTest {
  /** What release 0.2.0 computes for both {@link Account} and {@link RenamedAccount}. */
  private static final long RELEASED_FINGERPRINT = 3061172978890296682L;

  /** What release 0.3.0 computes for {@link Cart}. */
  private static final long RELEASED_CART_FINGERPRINT = 4475469974307016081L;

  interface Opener {
    void openState(CellContext context);
  }

  public record Hold(Instant created) {}

  abstract static class Base {
    @Handler
    public void expireAccount() {}
  }

  @Cell("account")
  public static final class Account extends Base {
    record Deposit(long cents) implements Opener {
      @Override
      public void openState(CellContext context) {
        context.openValue("cash", Long.class, 0L).set(cents);
      }
    }

    private final CellContext context;

    Account(CellContext context) {
      this.context = context;
    }

    @Command
    public void depositFunds(Deposit deposit) {
      Opener opener = deposit;
      opener.openState(context);
    }

    @Handler
    public void releaseHold(Hold hold) {}
  }

  @Cell("account")
  record RenamedAccount(CellContext context) {
    record Deposit(long cents) implements Opener {
      @Override
      public void openState(CellContext context) {
        context.openValue("money", Long.class, 0L).set(cents);
      }
    }

    @Command
    public void depositFunds(Deposit deposit) {
      Opener opener = deposit;
      opener.openState(context);
    }

    @Handler
    public void releaseHold(Hold hold) {}
  }

  record Line(long count, String note) {}

  record Count(long count) {}

  record Quantity(long quantity) {}

  @Cell("cart")
  record Cart(CellContext context) {
    @Command
    public void openLines() {
      context.openMap("lines", Long.class, Line.class);
      context.openMap("lines", Long.class, Count.class);
    }
  }

  @Cell("cart")
  record RenamedCart(CellContext context) {
    @Command
    public void openLines() {
      context.openMap("lines", Long.class, Line.class);
      context.openMap("lines", Long.class, Quantity.class);
    }
  }

  record Price(long net, long gross) {}

  record ReorderedPrice(long gross, long net) {}

  record TaxedPrice(long gross, long tax, long net) {}

  @Cell("invoice")
  record Invoice(CellContext context) {
    @Command
    public void openPrices() {
      context.openMap("prices", Long.class, Price.class);
    }
  }

  @Cell("invoice")
  record ReorderedInvoice(CellContext context) {
    @Command
    public void openPrices() {
      context.openMap("prices", Long.class, ReorderedPrice.class);
    }
  }

  @Cell("invoice")
  record TaxedInvoice(CellContext context) {
    @Command
    public void openPrices() {
      context.openMap("prices", Long.class, TaxedPrice.class);
    }
  }

  @Test
  void recordsClassesOfUnchangedApplicationOnce() {
    ApplicationSchema schema = describeSchema(Cart.class);
    RecordedSchema released = recordWithoutClasses(Cart.class);

    RecordedSchema upgraded = SchemaHistory.addVersion(released, schema);

    assertThat(upgraded.getFingerprintsList()).containsExactly(RELEASED_CART_FINGERPRINT);
    assertThat(upgraded.getMembersList()).isEqualTo(released.getMembersList());
    assertThat(SchemaHistory.addVersion(upgraded, schema)).isEqualTo(upgraded);
    assertThatThrownBy(() -> SchemaHistory.addVersion(upgraded, describeSchema(RenamedCart.class)))
        .hasMessageContaining("cart.lines[Long].count was removed");
  }

  @Test
  void acceptsRollbackToVersionThatRanBeforeClassesWereRecorded() {
    RecordedSchema upgraded =
        SchemaHistory.addVersion(
            recordWithoutClasses(Invoice.class, TaxedInvoice.class),
            describeSchema(TaxedInvoice.class));

    RecordedSchema rolledBack = SchemaHistory.addVersion(upgraded, describeSchema(Invoice.class));

    assertThat(rolledBack.getClassFingerprintsCount()).isEqualTo(2);
    assertThat(SchemaHistory.addVersion(rolledBack, describeSchema(TaxedInvoice.class)))
        .extracting(RecordedSchema::getClassFingerprintsList)
        .isEqualTo(rolledBack.getClassFingerprintsList());
  }

  @Test
  void acceptsSecondLayoutWithAnEarlierFingerprintOnlyIfOperatorAsks() {
    RecordedSchema upgraded =
        SchemaHistory.addVersion(
            recordWithoutClasses(Invoice.class), describeSchema(Invoice.class));
    ApplicationSchema reordered = describeSchema(ReorderedInvoice.class);

    assertThatThrownBy(() -> SchemaHistory.addVersion(upgraded, reordered))
        .hasMessageContaining("invoice.prices[Long].gross now precedes net");
    RecordedSchema overridden =
        SchemaHistory.addVersion(upgraded, reordered.toBuilder().setUnchecked(true).build());
    assertThat(SchemaHistory.addVersion(overridden, reordered)).isEqualTo(overridden);
  }

  /** So the deploy that upgrades from release 0.3.0 cannot be checked for a swap of names. */
  @Test
  void earlierReleaseRecordsEqualSchemasForBothOrders() {
    assertThat(recordWithoutClasses(ReorderedInvoice.class))
        .isEqualTo(recordWithoutClasses(Invoice.class));
  }

  @Test
  void acceptsUnchangedApplicationAndThenChecksItsNewlyFoundMembers() {
    RecordedSchema.Builder released =
        RecordedSchema.newBuilder().addFingerprints(RELEASED_FINGERPRINT);
    released.addMembersBuilder().setRemoved(true).getMemberBuilder().setPath("removedType");

    RecordedSchema upgraded =
        SchemaHistory.addVersion(released.build(), describeSchema(Account.class));

    assertThat(upgraded.getMembersList())
        .map(entry -> entry.getMember().getPath())
        .contains("account.cash", "account.expireAccount()");
    assertThat(SchemaHistory.addVersion(upgraded, describeSchema(Account.class)))
        .isEqualTo(upgraded);
    assertThatThrownBy(
            () -> SchemaHistory.addVersion(upgraded, describeSchema(RenamedAccount.class)))
        .hasMessageContaining("account.cash was removed");
  }

  /** Returns what release 0.3.0 records for these versions. */
  private static RecordedSchema recordWithoutClasses(Class<?>... cellClasses) {
    RecordedSchema recorded = RecordedSchema.getDefaultInstance();
    for (Class<?> cellClass : cellClasses) {
      recorded =
          SchemaHistory.addVersion(
              recorded,
              describeSchema(cellClass).toBuilder().clearClasses().clearMethods().build());
    }
    return recorded.toBuilder()
        .clearClassFingerprints()
        .clearFingerprintsWithClasses()
        .clearMethodFingerprints()
        .clearFingerprintsWithMethods()
        .clearStartedVersions()
        .build();
  }

  private static ApplicationSchema describeSchema(Class<?> cellClass) {
    return Application.fromClasses(List.of(cellClass)).describeSchema();
  }
}
