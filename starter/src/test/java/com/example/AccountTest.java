package com.example;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;

import io.cellfleet.api.RejectionException;
import io.cellfleet.testkit.TestCell;
import io.cellfleet.testkit.TestFleet;
import java.time.Duration;
import org.junit.jupiter.api.Test;

class AccountTest {
  private final TestFleet fleet = new TestFleet(Account.class);
  private final TestCell<Account> alice = fleet.getCell(Account.class, "alice");
  private final TestCell<Account> bob = fleet.getCell(Account.class, "bob");
  private final Account.Transfer transfer = new Account.Transfer("bob", 200);

  @Test
  void transfersFundsByMessage() {
    alice.callMethod(Account::depositFunds, new Account.Amount(500));

    assertEquals(300, alice.callMethod(Account::transferFunds, transfer).cents());
    assertEquals(0, bob.callMethod(Account::getBalance).cents());
    fleet.deliverMessages();
    assertEquals(200, bob.callMethod(Account::getBalance).cents());
  }

  @Test
  void rejectsTransferAboveBalance() {
    RejectionException rejection =
        assertThrows(
            RejectionException.class, () -> alice.callMethod(Account::transferFunds, transfer));

    assertEquals("insufficient_funds", rejection.getCode());
  }

  @Test
  void runsScheduledTransferWhenDue() {
    alice.callMethod(Account::depositFunds, new Account.Amount(500));
    alice.callMethod(Account::scheduleTransfer, new Account.Schedule("rent", 60, transfer));

    fleet.advanceTime(Duration.ofSeconds(59));
    assertEquals(0, bob.callMethod(Account::getBalance).cents());
    fleet.advanceTime(Duration.ofSeconds(1));
    assertEquals(200, bob.callMethod(Account::getBalance).cents());
  }
}
