package io.cellfleet.executor;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.cellfleet.api.Cell;
import io.cellfleet.api.CellContext;
import io.cellfleet.api.Command;
import io.cellfleet.api.Handler;
import io.cellfleet.core.proto.ApplicationSchema;
import io.cellfleet.core.proto.RecordedSchema;
import io.cellfleet.core.proto.SchemaMember;
import io.cellfleet.core.storage.schema.SchemaHistory;
import java.time.Instant;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Commit 83c3b02 recorded fewer members of an application, and allowed undeclared removals. */
@SuppressWarnings("SameNameButDifferent") // Two versions of the same classes.
public class SchemaUpgradeTest {
  /** What commit 83c3b02 computes for both {@link Account} and {@link RenamedAccount}. */
  private static final long RELEASED_FINGERPRINT = 3061172978890296682L;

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

  @Test
  void recordsClassCountsOfUnchangedApplicationOnce() {
    ApplicationSchema schema = describeSchema(Cart.class);
    ApplicationSchema.Builder uncounted = schema.toBuilder();
    uncounted.getMembersBuilderList().forEach(SchemaMember.Builder::clearClassCount);
    RecordedSchema released =
        SchemaHistory.addVersion(RecordedSchema.getDefaultInstance(), uncounted.build());

    RecordedSchema upgraded = SchemaHistory.addVersion(released, schema);

    assertThat(upgraded.getFingerprintsList()).isEqualTo(released.getFingerprintsList());
    assertThat(SchemaHistory.addVersion(upgraded, schema)).isEqualTo(upgraded);
    assertThatThrownBy(() -> SchemaHistory.addVersion(upgraded, describeSchema(RenamedCart.class)))
        .hasMessageContaining("cart.lines[Long].count was removed");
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

  @Test
  void recordsFingerprintThatTheReleasedCommitLooksFor() {
    RecordedSchema recorded =
        SchemaHistory.addVersion(
            RecordedSchema.getDefaultInstance(), describeSchema(Account.class));
    assertThat(recorded.getFingerprintsList()).contains(RELEASED_FINGERPRINT);
  }

  private static ApplicationSchema describeSchema(Class<?> cellClass) {
    return Application.fromClasses(List.of(cellClass)).describeSchema();
  }
}
