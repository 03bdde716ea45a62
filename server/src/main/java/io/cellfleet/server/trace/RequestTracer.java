package io.cellfleet.server.trace;

import io.cellfleet.core.base.trace.Stage;
import io.cellfleet.core.base.trace.StageDurations;
import io.cellfleet.core.proto.CellRequest;
import io.cellfleet.core.proto.CellResponse;
import io.cellfleet.core.spi.JvmMonitor;
import io.cellfleet.core.spi.Scheduler;
import java.util.Optional;

/**
 * Completes the stages of each request at its entry node, and reports them.
 *
 * <p>Thread-safe. It runs on the I/O loops.
 */
public final class RequestTracer {
  /** Told of the stages of every request. */
  @FunctionalInterface
  public interface Observer {
    void recordStages(boolean isCommand, StageDurations durations);
  }

  private final JvmMonitor jvmMonitor;
  private final Observer observer;
  private final SlowRequestLog log;
  private final LatencyBaseline commandBaseline = new LatencyBaseline(System.nanoTime());
  private final LatencyBaseline queryBaseline = new LatencyBaseline(System.nanoTime());

  public RequestTracer(Scheduler scheduler, JvmMonitor jvmMonitor, Observer observer) {
    this.jvmMonitor = jvmMonitor;
    this.observer = observer;
    this.log = new SlowRequestLog(scheduler);
  }

  /**
   * Records a request that reached its socket at {@code startNanos} and is answered at {@code
   * endNanos}. Returns its {@code Server-Timing} header if it was slow.
   */
  public Optional<String> finishRequest(
      CellRequest request, CellResponse response, long startNanos, long endNanos) {
    StageDurations durations = StageDurations.decodeStages(response.getStages());
    durations.addRemainder(Stage.ENTRY, endNanos - startNanos);
    observer.recordStages(request.getCommand(), durations);
    LatencyBaseline baseline = request.getCommand() ? commandBaseline : queryBaseline;
    Optional<String> header = Optional.empty();
    if (baseline.isSlow(durations)) {
      var trace =
          new RequestTrace(
              request, response, durations, jvmMonitor.readMarks(endNanos - startNanos));
      log.offerRequest(trace);
      header = Optional.of(trace.formatServerTiming(baseline.getMedians()));
    }
    baseline.offerSample(durations, endNanos);
    return header;
  }
}
