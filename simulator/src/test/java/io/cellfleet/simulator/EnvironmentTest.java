package io.cellfleet.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.cellfleet.core.spi.ObjectStore;
import io.cellfleet.core.spi.Scheduler;
import io.cellfleet.core.spi.StoreRequest;
import io.cellfleet.core.spi.StoreResponse;
import io.cellfleet.core.spi.StoreResult;
import io.cellfleet.simulator.environment.EventLoop;
import io.cellfleet.simulator.environment.EventQueue;
import io.cellfleet.simulator.environment.FaultKind;
import io.cellfleet.simulator.environment.Host;
import io.cellfleet.simulator.environment.Nanos;
import io.cellfleet.simulator.environment.SimulatedStore;
import io.cellfleet.simulator.environment.Trace;
import io.cellfleet.simulator.environment.World;
import java.time.Duration;
import java.util.ArrayList;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** The simulated store, event loop and clock produce the faults that they are asked for. */
class EnvironmentTest {
  private static final StoreRequest CREATE = new StoreRequest.Create("key", ByteString.EMPTY);

  private final EventQueue queue = new EventQueue(1);
  private final World world =
      World.create(queue, new Trace(queue, null), 2, 20 * Nanos.MILLISECOND);
  private final Host host = world.createHost("host");
  private final EventLoop loop = new EventLoop("process", queue, world.trace(), host);
  private final SimulatedStore store =
      new SimulatedStore(world, loop, new SimulatedStore.Listener() {});

  @Test
  void appliesRequestAfterItsSenderCrashed() {
    var response = sendRequest(CREATE);
    loop.exit();
    queue.runFor(Nanos.MINUTE);
    assertThat(response).isNotDone();
    assertThat(world.bucket().getObjects("")).containsOnlyKeys("key");
  }

  @Test
  void appliesDelayedRequestsAfterTheirTimeout() {
    world.faults().startFault(FaultKind.STORE_DELAY, 1);
    var responses =
        IntStream.range(0, 20)
            .mapToObj(
                index -> sendRequest(new StoreRequest.Create("key" + index, ByteString.EMPTY)))
            .toList();
    responses.forEach(queue::runUntilDone);
    assertThat(world.bucket().getObjects("")).hasSizeLessThan(20);
    queue.runFor(Nanos.DAY);
    assertThat(world.bucket().getObjects("")).hasSize(20);
  }

  @Test
  void appliesRequestWhoseResponseIsLost() {
    world.faults().startFault(FaultKind.STORE_RESPONSE_LOSS, 1);
    assertThat(queue.runUntilDone(sendRequest(CREATE)).result())
        .isInstanceOf(StoreResult.Indeterminate.class);
    assertThat(world.bucket().getObjects("")).containsOnlyKeys("key");
  }

  @Test
  void duplicateCreateRevivesDeletedObject() {
    world.faults().startFault(FaultKind.STORE_DUPLICATE, 1);
    var _ = sendRequest(CREATE);
    queue.runUntil(() -> world.bucket().getObjects("").remove("key") != null, Nanos.SECOND);
    queue.runFor(Nanos.DAY);
    assertThat(world.bucket().getObjects("")).containsOnlyKeys("key");
  }

  @Test
  void holdsOutputAndTimersOfPausedProcess() {
    var fired = new ArrayList<String>();
    loop.schedule(Duration.ofSeconds(1), () -> fired.add("kept"));
    Scheduler.Timer cancelled = loop.schedule(Duration.ofSeconds(1), () -> fired.add("cancelled"));
    Runnable resume = loop.pause();
    var _ = sendRequest(CREATE);
    queue.runFor(Nanos.DAY);
    assertThat(fired).isEmpty();
    assertThat(world.bucket().getObjects("")).isEmpty();

    cancelled.cancel();
    resume.run();
    queue.runFor(Nanos.SECOND);
    assertThat(fired).containsExactly("kept");
    assertThat(world.bucket().getObjects("")).containsOnlyKeys("key");
  }

  @Test
  void firesTimersByTheHostClock() {
    var firedNanos = new CompletableFuture<Long>();
    loop.schedule(Duration.ofSeconds(30), () -> firedNanos.complete(queue.getNowNanos()));
    host.clock().adjustClock(0, 0);
    queue.runFor(Nanos.MINUTE);
    host.clock().adjustClock(10 * Nanos.SECOND, 10);
    assertThat(queue.runUntilDone(firedNanos)).isEqualTo(Nanos.MINUTE + 2 * Nanos.SECOND);
  }

  private CompletableFuture<StoreResponse> sendRequest(StoreRequest request) {
    return store.send(request, ObjectStore.Pool.GENERAL, Duration.ofSeconds(1));
  }
}
