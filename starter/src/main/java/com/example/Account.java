package com.example;

import io.cellfleet.api.Cell;
import io.cellfleet.api.CellContext;
import io.cellfleet.api.Command;
import io.cellfleet.api.InvalidArgumentException;
import io.cellfleet.api.Query;
import io.cellfleet.api.Range;
import io.cellfleet.api.RejectionException;
import io.cellfleet.api.StoredValue;
import java.time.Instant;

/** A balance, with immediate and scheduled transfers to other accounts. */
@Cell("account")
public final class Account {
  public record Amount(@Range(min = 1) int cents) {}

  public record Balance(long cents) {}

  public record Transfer(String to, @Range(min = 1) int cents) {
    /** Validates the id early, because a scheduled transfer sends its message much later. */
    public Transfer {
      if (!to.matches("[\\w-]{1,64}")) {
        throw new InvalidArgumentException("to: expected 1 to 64 letters, digits, '_' or '-'");
      }
    }
  }

  public record Schedule(String name, @Range(min = 0) int delaySeconds, Transfer transfer) {}

  private final CellContext context;
  private final StoredValue<Long> balance;

  public Account(CellContext context) {
    this.context = context;
    balance = context.openValue("balance", Long.class, 0L);
  }

  @Command
  public Balance depositFunds(Amount amount) {
    balance.set(Math.addExact(balance.get(), amount.cents()));
    return getBalance();
  }

  /** The debit and the message commit together, and the deposit takes effect exactly once. */
  @Command
  public Balance transferFunds(Transfer transfer) {
    if (transfer.cents() > balance.get()) {
      throw new RejectionException("insufficient_funds", "The balance is " + balance.get());
    }
    balance.set(balance.get() - transfer.cents());
    context.sendMessage(transfer.to(), Account::depositFunds, new Amount(transfer.cents()));
    return getBalance();
  }

  /** The transfer is skipped if the balance is too low when it is due. */
  @Command
  public void scheduleTransfer(Schedule schedule) {
    Instant time = context.getCurrentTime().plusSeconds(schedule.delaySeconds());
    context.setAlarm(schedule.name(), time, Account::transferFunds, schedule.transfer());
  }

  @Command
  public void closeAccount() {
    if (balance.get() != 0) {
      throw new RejectionException("balance_not_zero", "The balance is " + balance.get());
    }
    context.deleteCell();
  }

  @Query
  public Balance getBalance() {
    return new Balance(balance.get());
  }
}
