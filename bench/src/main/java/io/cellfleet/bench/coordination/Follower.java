package io.cellfleet.bench.coordination;

import static com.google.common.base.Preconditions.checkState;

import com.google.common.util.concurrent.Uninterruptibles;
import io.cellfleet.bench.fleet.ControlClient;
import io.cellfleet.bench.fleet.Fleet;
import io.cellfleet.bench.fleet.Polling;
import io.cellfleet.bench.history.Event;
import io.cellfleet.bench.history.EventType;
import io.cellfleet.bench.history.HistoryWriter;
import io.cellfleet.bench.history.Json;
import java.io.IOException;
import java.net.URI;
import java.time.Duration;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Polls the {@link Coordinator} and copies its events into this generator's history and fleet.
 *
 * <p>A dedicated thread owns the polling state. One other thread calls the public methods.
 */
public final class Follower implements Barrier {
  private static final Duration POLL_INTERVAL = Duration.ofMillis(100);

  private final ControlClient coordinator;
  private final int partitionIndex;
  private final String settings;
  private final HistoryWriter history;
  private final Fleet fleet;
  private final Queue<Event> stepBoundaries = new ConcurrentLinkedQueue<>();
  private final Thread thread;
  private volatile Phase ownPhase = Phase.CONNECTED;
  private volatile Phase coordinatorPhase = Phase.CONNECTED;

  private volatile @Nullable Throwable failure;
  private int nextEventIndex;

  /** Exceeds the difference of the two clocks by the shortest delay of a response. */
  private long clockOffsetUs = Long.MAX_VALUE;

  public Follower(
      URI url,
      String token,
      int partitionIndex,
      String settings,
      HistoryWriter history,
      Fleet fleet) {
    coordinator = ControlClient.createForAdminApi(url, token);
    this.partitionIndex = partitionIndex;
    this.settings = settings;
    this.history = history;
    this.fleet = fleet;
    thread =
        Thread.ofPlatform()
            .name("follower")
            .daemon()
            .uncaughtExceptionHandler((_, e) -> failure = e)
            .start(this::runPolls);
  }

  private void runPolls() {
    try {
      while (true) {
        var poll = new Poll(partitionIndex, settings, ownPhase, nextEventIndex);
        Polling.waitUntil(
            "the coordinator answers",
            Poll.FAILURE_TIMEOUT,
            () -> {
              sendPoll(poll);
              return true;
            });
        if (poll.phase() == Phase.CLOSED) {
          return;
        }
        Thread.sleep(POLL_INTERVAL);
      }
    } catch (InterruptedException e) {
      failure = e;
    }
  }

  private void sendPoll(Poll poll) throws IOException, InterruptedException {
    ControlClient.Response answer =
        coordinator.sendRequest("POST", Poll.PATH, Json.MAPPER.writeValueAsString(poll));
    checkState(answer.statusCode() == 200, "status=%s: %s", answer.statusCode(), answer.body());
    Poll.Response response = Json.MAPPER.readValue(answer.body(), Poll.Response.class);
    clockOffsetUs = Math.min(clockOffsetUs, history.getTimeUs() - response.timeUs());
    for (Event original : response.events()) {
      Event event = original.shiftTime(clockOffsetUs);
      if (event.type() == EventType.STEP_STARTED || event.type() == EventType.STEP_ENDED) {
        stepBoundaries.add(event);
      } else {
        history.recordEvent(event);
        fleet.applyEvent(event);
      }
    }
    nextEventIndex = response.nextEventIndex();
    coordinatorPhase = response.phase();
  }

  @Override
  public void waitForPartitions(Phase phase) throws InterruptedException {
    ownPhase = phase;
    waitForCoordinator(() -> coordinatorPhase.compareTo(phase) >= 0);
  }

  /** Returns the start or the end of the next step, on this generator's clock. */
  public Event waitForStepBoundary() throws InterruptedException {
    waitForCoordinator(() -> coordinatorPhase == Phase.CLOSED || !stepBoundaries.isEmpty());
    checkState(!stepBoundaries.isEmpty(), "Partition 0 ended the run early");
    return stepBoundaries.remove();
  }

  /** Needs no timeout of its own, because every wait of the coordinator has one. */
  private void waitForCoordinator(BooleanSupplier condition) throws InterruptedException {
    while (!condition.getAsBoolean()) {
      if (thread.join(Duration.ofMillis(10))) {
        throw new IllegalStateException(
            "Cannot poll coordinator=" + coordinator.baseUrl(), failure);
      }
    }
  }

  @Override
  public void close() {
    ownPhase = Phase.CLOSED;
    Uninterruptibles.joinUninterruptibly(thread, Duration.ofSeconds(5));
    thread.interrupt();
  }
}
