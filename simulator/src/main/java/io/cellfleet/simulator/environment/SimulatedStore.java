package io.cellfleet.simulator.environment;

import io.cellfleet.core.spi.ObjectStore;
import io.cellfleet.core.spi.StoreRequest;
import io.cellfleet.core.spi.StoreResponse;
import io.cellfleet.core.spi.StoreResult;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;

/**
 * One process's client of the simulated bucket. Its futures complete while the event queue runs.
 *
 * <p>A request that has left the process takes effect when it arrives, even if its timeout has
 * elapsed or its sender has crashed.
 */
public final class SimulatedStore implements ObjectStore {

  /** Observes the requests of one client. */
  public interface Listener {
    default void onSend(StoreRequest request) {}

    default void onApply(StoreRequest request, StoreResult result) {}
  }

  /** A body arrives in chunks at 5 MiB/s. The first chunk is part of the latency. */
  private static final int CHUNK_BYTES = 1 << 20;

  private static final long CHUNK_NANOS = 200 * Nanos.MILLISECOND;

  private final World world;
  private final EventLoop loop;
  private final Listener listener;

  /** Creates a fault-free client of an empty bucket that lists {@code pageSize} keys per page. */
  public SimulatedStore(EventQueue queue, int pageSize) {
    var world = World.create(queue, new Trace(queue, null), pageSize, 20 * Nanos.MILLISECOND);
    this(
        world,
        new EventLoop("client", queue, world.trace(), world.createHost("host")),
        new Listener() {});
  }

  public SimulatedStore(World world, EventLoop loop, Listener listener) {
    this.world = world;
    this.loop = loop;
    this.listener = listener;
  }

  @Override
  public CompletableFuture<StoreResponse> send(StoreRequest request, Pool pool, Duration timeout) {
    var call =
        new PendingCall<>(
            loop,
            timeout,
            () -> {
              printOutcome(request, "timeout");
              return new StoreResponse(new StoreResult.Indeterminate("timeout"), 0);
            });
    listener.onSend(request);
    loop.submit(() -> transmitRequest(request, call));
    return call.getFuture();
  }

  private void transmitRequest(StoreRequest request, PendingCall<StoreResponse> call) {
    FaultScope faults = loop.getFaults();
    if (faults.drawFault(FaultKind.STORE_OUTAGE)
        || faults.drawFault(FaultKind.STORE_REQUEST_LOSS, request)) {
      loseMessage(request, call, "request lost");
    } else if (faults.drawFault(FaultKind.STORE_THROTTLE)) {
      printOutcome(request, "Throttled");
      sendResponse(request, call, new StoreResponse(new StoreResult.Throttled(), getDateSeconds()));
    } else {
      long delayNanos = drawOneWayNanos(request) + Bucket.computeServiceNanos(request);
      world.queue().schedule(delayNanos, () -> serveRequest(request, call, delayNanos));
    }
  }

  private void serveRequest(StoreRequest request, PendingCall<StoreResponse> call, long ageNanos) {
    FaultScope faults = loop.getFaults();
    StoreResult result = applyRequest(request, ageNanos);
    boolean modified =
        result instanceof StoreResult.Stored || result instanceof StoreResult.Deleted;
    if (modified && faults.drawFault(FaultKind.STORE_DUPLICATE)) {
      printOutcome(request, "duplicated");
      long delayNanos = world.random().nextLogUniform(Nanos.MILLISECOND, World.MAX_DELAY_NANOS);
      world
          .queue()
          .schedule(delayNanos, () -> applyDuplicate(request, call, ageNanos + delayNanos));
    }
    if (faults.drawFault(FaultKind.STORE_OUTAGE)
        || faults.drawFault(FaultKind.STORE_RESPONSE_LOSS, request)) {
      loseMessage(request, call, "response lost");
    } else {
      sendResponse(request, call, new StoreResponse(result, getDateSeconds()));
    }
  }

  private void applyDuplicate(
      StoreRequest request, PendingCall<StoreResponse> call, long ageNanos) {
    boolean acknowledged =
        call.getFuture().isDone()
            && call.getFuture().resultNow().result() instanceof StoreResult.Stored;
    if (applyRequest(request, ageNanos) instanceof StoreResult.Stored
        && acknowledged
        && request instanceof StoreRequest.Create create) {
      world.bucket().getReplayedKeys().add(create.key());
    }
  }

  private StoreResult applyRequest(StoreRequest request, long ageNanos) {
    StoreResult result = world.bucket().applyRequest(request);
    world
        .trace()
        .recordEvent(
            loop.getName(),
            result instanceof StoreResult.Stored(String etag) ? etag.hashCode() : 0,
            () ->
                "store %s -> %s (sent %s ago)"
                    .formatted(
                        Messages.describeRequest(request),
                        Messages.describeResult(result),
                        Nanos.formatSeconds(ageNanos)));
    listener.onApply(request, result);
    return result;
  }

  /** The client sees either a connection reset or its timeout. */
  private void loseMessage(StoreRequest request, PendingCall<StoreResponse> call, String outcome) {
    printOutcome(request, outcome);
    if (world.random().nextBoolean()) {
      sendResponse(
          request, call, new StoreResponse(new StoreResult.Indeterminate("connection reset"), 0));
    }
  }

  private void sendResponse(
      StoreRequest request, PendingCall<StoreResponse> call, StoreResponse response) {
    long delayNanos = drawOneWayNanos(request);
    if (response.result() instanceof StoreResult.Found found && found.body().size() > CHUNK_BYTES) {
      world.queue().schedule(delayNanos, call::cancelTimeout);
      delayNanos += CHUNK_NANOS * (found.body().size() / CHUNK_BYTES);
    }
    world.queue().schedule(delayNanos, () -> call.complete(response));
  }

  private long drawOneWayNanos(StoreRequest request) {
    long maxNanos = world.maxStoreLatencyNanos() / 2;
    return loop.getFaults().drawFault(FaultKind.STORE_DELAY, request)
        ? world.random().nextLogUniform(maxNanos, World.MAX_DELAY_NANOS)
        : world.random().nextLong(maxNanos / 8, maxNanos);
  }

  private long getDateSeconds() {
    return world.getTrueDateSeconds() + world.bucket().getDateErrors().getOffsetSeconds(loop);
  }

  private void printOutcome(StoreRequest request, String outcome) {
    world
        .trace()
        .printLine(
            loop.getName(), () -> "store " + Messages.describeRequest(request) + " -> " + outcome);
  }
}
