package io.cellfleet.faults;

import static com.google.common.base.Preconditions.checkState;

import io.cellfleet.faults.ProbeClient.Response;
import java.util.concurrent.atomic.AtomicLongArray;

/**
 * Writes about 10 MiB/s through the logs. Each cell has one client, so its version must equal the
 * number of that client's commands.
 */
final class TextClients implements CheckedClients {
  private static final int CELLS_PER_CLIENT = 10;
  private static final int CELL_COUNT = CLIENT_COUNT * CELLS_PER_CLIENT;

  /** A change above 32 KiB would bypass the log. */
  private static final int TEXT_LENGTH = 30_000;

  private final FleetScenario scenario;
  private final AtomicLongArray commandCounts = new AtomicLongArray(CELL_COUNT);

  TextClients(FleetScenario scenario) {
    this.scenario = scenario;
  }

  @Override
  public void sendCommands(int clientIndex, int iteration) throws Exception {
    String body = "{\"text\":\"%d%s\"}".formatted(iteration, "x".repeat(TEXT_LENGTH));
    ProbeClient.runConcurrently(
        CELLS_PER_CLIENT,
        offset -> {
          int index = clientIndex * CELLS_PER_CLIENT + offset;
          commandCounts.incrementAndGet(index);
          return checkVersion(index, "storeText", body);
        });
  }

  @Override
  public void checkFinalState() throws Exception {
    long commandCount =
        ProbeClient.runConcurrently(CELL_COUNT, index -> checkVersion(index, "listEvents", ""))
            .stream()
            .mapToLong(Long::longValue)
            .sum();
    scenario.results.recordValue("stored texts", commandCount);
  }

  private long checkVersion(int index, String method, String body) throws InterruptedException {
    Response response = scenario.sendRequest("recording/text-" + index + "/" + method, body);
    checkState(
        response.status() == 200 && response.version() == commandCounts.get(index),
        "%s of index=%s got %s, expected version=%s",
        method,
        index,
        response,
        commandCounts.get(index));
    return response.version();
  }
}
