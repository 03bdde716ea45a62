package io.cellfleet.executor;

import io.cellfleet.api.Cell;
import io.cellfleet.api.CellContext;
import io.cellfleet.api.Command;

/** Names the targets of its messages with lambdas, which a node refuses as javac compiles them. */
@Cell("wallet")
public record WalletCell(CellContext context) {
  public record Amount(long cents) {}

  @Command
  public Amount depositFunds(Amount amount) {
    return amount;
  }

  @Command
  public void payFriend(Amount amount) {
    context.sendMessage("b", (WalletCell cell, Amount sent) -> cell.depositFunds(sent), amount);
  }

  @Command
  public void payOtherAmount(Amount amount) {
    context.sendMessage("b", (WalletCell cell, Amount _) -> cell.payFriend(new Amount(1)), amount);
  }
}
