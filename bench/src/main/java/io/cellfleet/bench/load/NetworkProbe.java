package io.cellfleet.bench.load;

import com.google.common.util.concurrent.Uninterruptibles;
import io.cellfleet.bench.history.HistoryWriter;
import io.cellfleet.client.Outcome;
import java.time.Duration;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ThreadLocalRandom;

/**
 * Pings random nodes beside the load. No protocol work lies on a ping's path, so its latency is the
 * noise of the generator, the network and the machines. Any HTTP response counts, so a target
 * without the ping route can be probed too.
 *
 * <p>Invariant: the schedule depends on no response, and latency counts from the scheduled time.
 *
 * <p>Thread-safe. A dedicated thread owns the schedule.
 */
public final class NetworkProbe implements AutoCloseable {
  /** A step of one minute then has 18 samples above its p99.9. */
  private static final double MAX_RATE = 300;

  private static final double MAX_SHARE_OF_LOAD = 0.05;

  /** A ping that was answered or timed out, on the history's clock. */
  public record Sample(long scheduledUs, long latencyUs) {}

  private final Queue<Sample> samples = new ConcurrentLinkedQueue<>();
  private final RecordingClient client;
  private final HistoryWriter history;
  private final Thread thread;

  /** Starts this partition's share of the pings. */
  public NetworkProbe(
      Workload workload, Partition partition, RecordingClient client, HistoryWriter history) {
    this.client = client;
    this.history = history;
    double rate =
        Math.min(MAX_RATE, MAX_SHARE_OF_LOAD * workload.sumRates()) / partition.countSenders();
    thread = Thread.ofPlatform().name("network-probe").daemon().unstarted(() -> runSchedule(rate));
    if (partition.hasCells()) {
      thread.start();
    }
  }

  public List<Sample> listSamples() {
    return List.copyOf(samples);
  }

  private void runSchedule(double rate) {
    long scheduledUs = history.getTimeUs();
    while (true) {
      scheduledUs += Math.round(ThreadLocalRandom.current().nextExponential() * 1e6 / rate);
      try {
        Thread.sleep(Duration.ofNanos(1_000 * (scheduledUs - history.getTimeUs())));
      } catch (InterruptedException _) {
        return;
      }
      if (Thread.interrupted()) {
        return; // A negative sleep does not check for the interrupt.
      }
      sendPing(scheduledUs);
    }
  }

  private void sendPing(long scheduledUs) {
    var _ =
        client
            .sendPing()
            .thenAccept(outcome -> {
              // A refused or lost connection has no round trip.
              if (!(outcome instanceof Outcome.Failure failure)
                  || failure.kind() == Outcome.FailureKind.TIMED_OUT) {
                samples.add(new Sample(scheduledUs, history.getTimeUs() - scheduledUs));
              }
            });
  }

  @Override
  public void close() {
    thread.interrupt();
    Uninterruptibles.joinUninterruptibly(thread);
  }
}
