package io.cellfleet.faults;

import static com.google.common.base.Preconditions.checkState;

import com.google.common.base.Stopwatch;
import io.cellfleet.bench.history.Json;
import io.cellfleet.faults.AccountCell.Account;
import io.cellfleet.faults.AccountCell.Transfer;
import io.cellfleet.faults.ProbeClient.IndexedTask;
import io.cellfleet.faults.ProbeClient.Response;
import java.time.Duration;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicLongArray;
import java.util.stream.IntStream;

/** Expects the fleet, or a copy of it, to complete each transfer of an {@link AccountCell} once. */
final class AccountClients implements CheckedClients {
  private static final int ACCOUNT_COUNT = 64;
  private static final int ROUTE_LENGTH = 2;

  /** Only ends the wait for a lost message. */
  private static final Duration DELIVERY_TIMEOUT = Duration.ofMinutes(2);

  private static final Duration DUPLICATE_WAIT = Duration.ofSeconds(3);

  private final FleetScenario scenario;
  private final AtomicLongArray acknowledgedCounts = new AtomicLongArray(ACCOUNT_COUNT);

  /** Runs except within {@link #suspendTimeoutDuring}. Guarded by itself. */
  private final Stopwatch retryClock = Stopwatch.createStarted();

  AccountClients(FleetScenario scenario) {
    this.scenario = scenario;
  }

  /** Returns, by account index, how many commands a later state must contain. */
  List<Long> listAcknowledgedCounts() {
    return IntStream.range(0, ACCOUNT_COUNT).mapToObj(acknowledgedCounts::get).toList();
  }

  @Override
  public void sendCommands(int clientIndex, int iteration) throws InterruptedException {
    var random = ThreadLocalRandom.current();
    int index = random.nextInt(ACCOUNT_COUNT);
    var transfer =
        new Transfer(
            random.nextInt(1, 1_000_000),
            random.ints(ROUTE_LENGTH, 0, ACCOUNT_COUNT).mapToObj(Integer::toString).toList());
    long commandCount =
        sendTransfer(
            "account/" + index + "/startTransfer", Json.MAPPER.writeValueAsString(transfer));
    acknowledgedCounts.accumulateAndGet(index, commandCount, Math::max);
  }

  /** The retry timeout of a command excludes the duration of {@code outage}, and nothing else. */
  void suspendTimeoutDuring(FleetScenario.Fault outage) throws Exception {
    synchronized (retryClock) {
      retryClock.stop();
    }
    try {
      outage.injectFault();
    } finally {
      synchronized (retryClock) {
        retryClock.start();
      }
    }
  }

  private Duration readRetryClock() {
    synchronized (retryClock) {
      return retryClock.elapsed();
    }
  }

  /** Returns the account's command count. */
  private long sendTransfer(String path, String body) throws InterruptedException {
    String idempotencyKey = UUID.randomUUID().toString();
    Duration deadline = readRetryClock().plus(ProbeClient.RETRY_TIMEOUT);
    while (true) {
      Response response;
      try {
        response = scenario.sendRequest(path, body, idempotencyKey);
      } catch (IllegalStateException failure) {
        if (readRetryClock().compareTo(deadline) >= 0
            || !failure.getMessage().startsWith("Timed out")) {
          throw failure;
        }
        continue;
      }
      checkState(
          response.status() == 200, "Request to path=%s got %s, expected 200", path, response);
      Duration excess = readRetryClock().minus(deadline);
      checkState(
          !excess.isPositive(),
          "Request to path=%s succeeded %s after its retry timeout of %s",
          path,
          excess,
          ProbeClient.RETRY_TIMEOUT);
      return response.body().required("commandCount").asLong();
    }
  }

  @Override
  public void checkFinalState() throws Exception {
    checkAccounts(
        "fleet",
        listAcknowledgedCounts(),
        index ->
            Json.MAPPER.treeToValue(
                scenario.callMethod("account/" + index + "/getAccount", ""), Account.class));
  }

  /** Waits for the pending messages of the fleet that {@code reader} queries. */
  void checkAccounts(String name, List<Long> minCommandCounts, IndexedTask<Account> reader)
      throws Exception {
    long startUs = scenario.history.getTimeUs();
    Account initial = sumAccounts(ProbeClient.runConcurrently(ACCOUNT_COUNT, reader));
    long expectedMessageCount = initial.commandCount() * ROUTE_LENGTH;
    while (scenario.getElapsedMs(startUs) < DELIVERY_TIMEOUT.toMillis()
        && sumAccounts(ProbeClient.runConcurrently(ACCOUNT_COUNT, reader)).messageCount()
            < expectedMessageCount) {
      Thread.sleep(ITERATION_INTERVAL);
    }
    Thread.sleep(DUPLICATE_WAIT);
    List<Account> accounts = ProbeClient.runConcurrently(ACCOUNT_COUNT, reader);
    Account total = sumAccounts(accounts);
    scenario.results.recordCheck(
        "sum of the accounts in " + name,
        "%s, at first %s".formatted(total, initial),
        total.commandCount() > 0
            && total.equals(new Account(0, initial.commandCount(), expectedMessageCount)));
    scenario.results.expectAtMost(
        "accounts without an acknowledged write in " + name,
        IntStream.range(0, ACCOUNT_COUNT)
            .filter(index -> accounts.get(index).commandCount() < minCommandCounts.get(index))
            .count(),
        0);
  }

  private static Account sumAccounts(List<Account> accounts) {
    return accounts.stream().reduce(Account::add).orElseThrow();
  }
}
