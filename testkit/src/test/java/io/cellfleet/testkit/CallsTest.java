package io.cellfleet.testkit;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.cellfleet.api.Cell;
import io.cellfleet.api.CellContext;
import io.cellfleet.api.Command;
import io.cellfleet.api.CommandReply;
import io.cellfleet.api.Handler;
import io.cellfleet.api.InvalidArgumentException;
import io.cellfleet.api.Outcome;
import io.cellfleet.api.Query;
import io.cellfleet.api.RejectionException;
import io.cellfleet.api.StoredValue;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class CallsTest {
  record Amount(long value) {}

  record Text(String value) {}

  record Accounts(List<String> ids, long amount) {}

  record Report(List<String> lines) {}

  @Cell("account")
  record Account(CellContext context) {
    @Command
    public Amount addAmount(Amount amount) {
      StoredValue<Long> balance = context.openValue("balance", Long.class, 0L);
      if (balance.get() + amount.value() < 0) {
        throw new RejectionException("overdrawn", "The balance is " + balance.get());
      }
      balance.set(balance.get() + amount.value());
      return new Amount(balance.get());
    }

    @Handler
    public Text createText(Amount length) {
      addAmount(new Amount(1));
      return new Text("x".repeat((int) length.value()));
    }

    @Query
    public Amount getBalance() {
      return new Amount(context.openValue("balance", Long.class, 0L).get());
    }
  }

  @Cell("teller")
  record Teller(CellContext context) {
    @Command
    public CommandReply<Report> addToAll(Accounts accounts) {
      var calls =
          accounts.ids().stream()
              .map(id -> context.callCell(id, Account::addAmount, new Amount(accounts.amount())))
              .toList();
      return context.deferReply(context.gatherOutcomes(calls), Teller::reportAll, accounts);
    }

    @Handler
    public CommandReply<Report> reportAll(Accounts accounts, List<Outcome<Amount>> outcomes) {
      if (context.findConfig("rejects").orElse("no").equals("yes")) {
        throw new RejectionException("unexpected", "The handler rejects");
      }
      StoredValue<Long> runCount = context.openValue("runCount", Long.class, 0L);
      runCount.set(runCount.get() + 1);
      return CommandReply.of(new Report(outcomes.stream().map(Teller::formatOutcome).toList()));
    }

    /** Adds 1 to an account by one call after the other, until it has {@code target}. */
    @Command
    public CommandReply<Amount> countTo(Amount target) {
      return context.deferReply(
          context.callCell("a", Account::addAmount, new Amount(1)), Teller::continueCount, target);
    }

    @Handler
    public CommandReply<Amount> continueCount(Amount target, Outcome<Amount> outcome) {
      Amount balance = ((Outcome.Success<Amount>) outcome).result();
      return balance.equals(target) ? CommandReply.of(balance) : countTo(target);
    }

    @Command
    public void requestText(Amount length) {
      context.sendMessage("a", Account::addAmount, new Amount(100));
      context.setHandler(
          context.callCell("a", Account::createText, length), Teller::storeText, length);
      context.deleteCell();
    }

    @Handler
    public void storeText(Amount length, Outcome<Text> outcome) {
      context.openValue("text", String.class, "").set(formatOutcome(outcome));
    }

    @Command
    public CommandReply<Amount> misuseApi(Text mistake) {
      var future = context.callCell("a", Account::addAmount, new Amount(1));
      var reply = context.deferReply(future, Teller::continueCount, new Amount(1));
      switch (mistake.value()) {
        case "reuse" -> context.setHandler(future, Teller::continueCount, new Amount(1));
        case "nest" -> context.callCell("other", Teller::countTo, new Amount(1));
        case "deferTwice" -> countTo(new Amount(1));
        default -> reply = CommandReply.of(new Amount(0));
      }
      return reply;
    }

    @Query
    public Amount getRunCount() {
      return new Amount(context.openValue("runCount", Long.class, 0L).get());
    }

    @Query
    public Text getText() {
      return new Text(context.openValue("text", String.class, "").get());
    }

    private static <R> String formatOutcome(Outcome<R> outcome) {
      return switch (outcome) {
        case Outcome.Success<R>(R result) -> result.toString();
        case Outcome.Rejection<R> rejection -> rejection.code() + ": " + rejection.detail();
        case Outcome.Failure<R> failure -> "failure " + failure.code();
      };
    }
  }

  private static final Accounts ONE_ACCOUNT = new Accounts(List.of("a"), 5);

  private final TestFleet fleet = new TestFleet(Account.class, Teller.class);
  private final TestCell<Teller> teller = fleet.getCell(Teller.class, "teller");
  private final TestCell<Account> account = fleet.getCell(Account.class, "a");

  @Test
  void gathersResultsAndRejectionsInOrderOfFutures() {
    account.callMethod(Account::addAmount, new Amount(10));
    fleet.getCell(Account.class, "c").callMethod(Account::addAmount, new Amount(7));

    Report report =
        teller.callMethod(Teller::addToAll, new Accounts(List.of("c", "a", "b", "a", "a"), -4));

    assertThat(report.lines())
        .containsExactly(
            "Amount[value=3]",
            "Amount[value=6]",
            "overdrawn: The balance is 0",
            "Amount[value=2]",
            "overdrawn: The balance is 2");
  }

  @Test
  void completesEmptyGather() {
    assertThat(teller.callMethod(Teller::addToAll, new Accounts(List.of(), 1)).lines()).isEmpty();
  }

  @Test
  void passesReplyThroughHandlersThatDeferAgain() {
    assertThat(teller.callMethod(Teller::countTo, new Amount(4))).isEqualTo(new Amount(4));
  }

  @Test
  void appliesRepeatsOnceWhileReplyIsPendingAndAfterwards() {
    TestCell<Teller> keyed = teller.withIdempotencyKey("key");
    keyed.startCommand(Teller::addToAll, ONE_ACCOUNT);
    assertThatThrownBy(() -> keyed.callMethod(Teller::countTo, new Amount(1)))
        .hasMessageContaining("already used");

    // The retention of the reply starts when the handler has run.
    fleet.setConfig("rejects", "yes");
    assertThatThrownBy(fleet::deliverMessages)
        .hasMessageContainingAll("must return", "would retry");
    keyed.startCommand(Teller::addToAll, ONE_ACCOUNT);
    fleet.setConfig("rejects", "no");

    assertThat(keyed.callMethod(Teller::addToAll, ONE_ACCOUNT).lines())
        .containsExactly("Amount[value=5]");
    assertThat(keyed.callMethod(Teller::addToAll, ONE_ACCOUNT).lines())
        .containsExactly("Amount[value=5]");
    fleet.advanceTime(Duration.ofHours(1));
    assertThatThrownBy(() -> keyed.callMethod(Teller::addToAll, ONE_ACCOUNT))
        .hasMessageContainingAll("outcome_expired", "applied=true");
    assertThat(teller.callMethod(Teller::getRunCount)).isEqualTo(new Amount(1));
    assertThat(account.callMethod(Account::getBalance)).isEqualTo(new Amount(5));
  }

  @Test
  void runsHandlerOfDeletedCell() {
    teller.callMethod(Teller::requestText, new Amount(2));
    fleet.deliverMessages();

    assertThat(teller.callMethod(Teller::getText).value()).isEqualTo("Text[value=xx]");
    assertThat(account.callMethod(Account::getBalance)).isEqualTo(new Amount(101));
  }

  @Test
  void rollsBackCalleeWhoseResultIsTooLarge() {
    teller.callMethod(Teller::requestText, new Amount(8 << 10));
    fleet.deliverMessages();

    assertThat(teller.callMethod(Teller::getText).value()).startsWith("result_too_large");
    assertThat(account.callMethod(Account::getBalance)).isEqualTo(new Amount(100));
  }

  @ParameterizedTest
  @CsvSource({
    "reuse, already been used",
    "nest, only a client can await",
    "deferTwice, called twice",
    "dropReply, has not returned its result"
  })
  void rollsBackCommandThatMisusesFutures(String mistake, String expectedMessage) {
    assertThatThrownBy(() -> teller.callMethod(Teller::misuseApi, new Text(mistake)))
        .hasMessageContaining(expectedMessage);

    fleet.deliverMessages();
    assertThat(account.callMethod(Account::getBalance)).isEqualTo(new Amount(0));
  }

  @Test
  void limitsGatheredAndAwaitedCalls() {
    assertThatThrownBy(() ->
            teller.callMethod(Teller::addToAll, new Accounts(Collections.nCopies(257, "a"), 1)))
        .isInstanceOf(InvalidArgumentException.class);

    var largest = new Accounts(Collections.nCopies(256, "a"), 1);
    for (int count = 0; count < 7; count++) {
      teller.startCommand(Teller::addToAll, largest);
    }
    assertThatThrownBy(() -> teller.startCommand(Teller::addToAll, largest))
        .hasMessageContaining("pending messages, calls and tasks");

    fleet.deliverMessages();
    assertThat(teller.callMethod(Teller::addToAll, largest).lines()).endsWith("Amount[value=2048]");
  }
}
