package io.cellfleet.faults;

import io.cellfleet.api.Cell;
import io.cellfleet.api.CellContext;
import io.cellfleet.api.Command;
import io.cellfleet.api.Handler;
import io.cellfleet.api.Query;
import io.cellfleet.api.StoredValue;
import java.util.List;

/** Passes money along a route of accounts by message. The balances of all accounts sum to 0. */
@Cell("account")
public final class AccountCell {
  public record Transfer(long amount, List<String> route) {}

  public record Account(long balance, long commandCount, long messageCount) {
    Account add(Account other) {
      return new Account(
          balance + other.balance,
          commandCount + other.commandCount,
          messageCount + other.messageCount);
    }
  }

  private final CellContext context;
  private final StoredValue<Account> account;

  public AccountCell(CellContext context) {
    this.context = context;
    account = context.openValue("account", Account.class, new Account(0, 0, 0));
  }

  @Command
  public Account startTransfer(Transfer transfer) {
    account.set(account.get().add(new Account(-transfer.amount(), 1, 0)));
    forwardTransfer(transfer);
    return account.get();
  }

  @Handler
  public void receiveTransfer(Transfer transfer) {
    boolean isLast = transfer.route().isEmpty();
    account.set(account.get().add(new Account(isLast ? transfer.amount() : 0, 0, 1)));
    if (!isLast) {
      forwardTransfer(transfer);
    }
  }

  @Query
  public Account getAccount() {
    return account.get();
  }

  private void forwardTransfer(Transfer transfer) {
    List<String> route = transfer.route();
    context.sendMessage(
        route.getFirst(),
        AccountCell::receiveTransfer,
        new Transfer(transfer.amount(), route.subList(1, route.size())));
  }
}
