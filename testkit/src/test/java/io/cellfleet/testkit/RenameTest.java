package io.cellfleet.testkit;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.cellfleet.api.Cell;
import io.cellfleet.api.CellContext;
import io.cellfleet.api.Command;
import io.cellfleet.api.ElementKey;
import io.cellfleet.api.Query;
import io.cellfleet.api.StoredAs;
import io.cellfleet.executor.Application;
import io.cellfleet.executor.CellMethod;
import io.cellfleet.executor.codec.ValueCodec;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Runs the versions from before and after a declared rename on the same data. */
class RenameTest {
  @Cell("account")
  record OldAccount(CellContext context) {
    enum State {
      OPEN
    }

    record Hold(@ElementKey long cents, State state) {}

    record Holds(List<Hold> holds) {}

    @Command
    public void setHolds(Holds holds) {
      context.openValue("holds", Holds.class, holds).set(holds);
    }

    @Command
    public void sendHolds(Holds holds) {
      context.sendMessage("alice", OldAccount::setHolds, holds);
    }

    @Command
    public void scheduleHolds(Holds holds) {
      context.setAlarm("update", context.getCurrentTime(), OldAccount::setHolds, holds);
    }

    @Query
    public Holds getHolds() {
      return context.openValue("holds", Holds.class, new Holds(List.of())).get();
    }
  }

  @Cell("account")
  record NewAccount(CellContext context) {
    enum Status {
      @StoredAs("OPEN")
      PENDING
    }

    record Charge(@ElementKey @StoredAs("cents") long amount, @StoredAs("state") Status status) {}

    record Charges(@StoredAs("holds") List<Charge> charges) {}

    @Command
    @StoredAs("setHolds")
    public void setCharges(Charges charges) {
      context.openValue("holds", Charges.class, charges).set(charges);
    }

    @Command
    @StoredAs("sendHolds")
    public void sendCharges(Charges charges) {
      context.sendMessage("alice", NewAccount::setCharges, charges);
    }

    @Command
    @StoredAs("scheduleHolds")
    public void scheduleCharges(Charges charges) {
      context.setAlarm("update", context.getCurrentTime(), NewAccount::setCharges, charges);
    }

    @Query
    public Charges getCharges() {
      return context.openValue("holds", Charges.class, new Charges(List.of())).get();
    }
  }

  @Cell("wallet")
  record Wallet(CellContext context) {
    @Command
    public void closeWallet() {
      context.deleteCell();
    }
  }

  private final TestFleet fleet = new TestFleet();

  @Test
  void eachVersionReadsStateOfTheOther() {
    deployAccount(OldAccount.class).callMethod(OldAccount::setHolds, createHolds(1));
    assertNewVersionReads(1);
    deployAccount(NewAccount.class).callMethod(NewAccount::setCharges, createCharges(2));
    assertOldVersionReads(2);
  }

  @Test
  void eachVersionRunsAlarmsAndMessagesOfTheOther() {
    deployAccount(OldAccount.class).callMethod(OldAccount::sendHolds, createHolds(1));
    assertNewVersionReads(1);
    deployAccount(NewAccount.class).callMethod(NewAccount::sendCharges, createCharges(2));
    assertOldVersionReads(2);
    deployAccount(OldAccount.class).callMethod(OldAccount::scheduleHolds, createHolds(3));
    assertNewVersionReads(3);
    deployAccount(NewAccount.class).callMethod(NewAccount::scheduleCharges, createCharges(4));
    assertOldVersionReads(4);
  }

  @Test
  void clientsSeeJavaNames() {
    CellMethod method =
        Application.fromClasses(List.of(NewAccount.class))
            .findMethod("account", "setCharges")
            .orElseThrow();
    assertThat(method.createRequest("alice", createCharges(1)).getArgument().toStringUtf8())
        .isEqualTo("{\"charges\":[{\"amount\":1,\"status\":\"PENDING\"}]}")
        .isEqualTo(
            new ValueCodec<>(NewAccount.Charges.class)
                .encodeValue(createCharges(1), null)
                .toStringUtf8());
  }

  @Test
  void refusedVersionLeavesPreviousOneDeployed() {
    TestCell<OldAccount> account = deployAccount(OldAccount.class);
    account.callMethod(OldAccount::setHolds, createHolds(1));
    assertThatThrownBy(() -> fleet.deployVersion(Wallet.class))
        .hasMessageContainingAll("account was removed", "@Cell(\"account\")");
    assertThat(account.callMethod(OldAccount::getHolds)).isEqualTo(createHolds(1));
  }

  private void assertOldVersionReads(long cents) {
    TestCell<OldAccount> account = deployAccount(OldAccount.class);
    fleet.advanceTime(Duration.ZERO);
    assertThat(account.callMethod(OldAccount::getHolds)).isEqualTo(createHolds(cents));
  }

  private void assertNewVersionReads(long cents) {
    TestCell<NewAccount> account = deployAccount(NewAccount.class);
    fleet.advanceTime(Duration.ZERO);
    assertThat(account.callMethod(NewAccount::getCharges)).isEqualTo(createCharges(cents));
  }

  private <C> TestCell<C> deployAccount(Class<C> cellClass) {
    fleet.deployVersion(cellClass);
    return fleet.getCell(cellClass, "alice");
  }

  private static OldAccount.Holds createHolds(long cents) {
    return new OldAccount.Holds(List.of(new OldAccount.Hold(cents, OldAccount.State.OPEN)));
  }

  private static NewAccount.Charges createCharges(long cents) {
    return new NewAccount.Charges(List.of(new NewAccount.Charge(cents, NewAccount.Status.PENDING)));
  }
}
