package io.cellfleet.simulator.environment;

import com.google.protobuf.ByteString;
import io.cellfleet.core.spi.StoreRequest;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.function.BiPredicate;
import java.util.function.Consumer;

/**
 * Starts a fault in a process immediately before or after a store write or a peer message.
 *
 * <p>An armed fault fires at a step with a probability inversely proportional to the number of
 * times that this kind of step has occurred. The rare steps of handoff, split and recovery are
 * therefore hit about as often as lease renewals and commits, without a list of the protocol's
 * steps.
 */
public final class StepFaults {
  private static final double FIRST_OCCURRENCE_PROBABILITY = 0.15;

  private final World world;
  private final boolean enabled;
  private final Map<String, Integer> occurrenceCounts = new HashMap<>();
  private final Deque<Consumer<NodeProcess>> armedFaults = new ArrayDeque<>();
  private BiConsumer<NodeProcess, StoreRequest> storeObserver = (_, _) -> {};

  public StepFaults(World world, Set<FaultKind> faultKinds) {
    this.world = world;
    enabled =
        faultKinds.contains(FaultKind.CRASH_AT_STEP)
            || faultKinds.contains(FaultKind.PAUSE_AT_STEP)
            || faultKinds.contains(FaultKind.STORE_DELAY_AT_STEP);
  }

  public void armFault(Consumer<NodeProcess> fault) {
    armedFaults.add(fault);
  }

  public void disarmFaults() {
    armedFaults.clear();
  }

  /** Runs events until the bucket has executed a matching request, and returns its sender. */
  public Optional<NodeProcess> waitForStoreRequest(
      BiPredicate<NodeProcess, StoreRequest> condition, long timeoutNanos) {
    var senders = new ArrayList<NodeProcess>();
    storeObserver =
        (process, request) -> {
          if (condition.test(process, request)) {
            senders.add(process);
          }
        };
    world.queue().runUntil(() -> !senders.isEmpty(), timeoutNanos);
    storeObserver = (_, _) -> {};
    return senders.stream().findFirst();
  }

  public void finishStoreRequest(NodeProcess process, StoreRequest request) {
    storeObserver.accept(process, request);
    reachStoreStep(process, "after", request);
  }

  public void reachStoreStep(NodeProcess process, String position, StoreRequest request) {
    if (enabled) {
      Messages.classifyWrite(request)
          .ifPresent(write ->
              reachStep(
                  process,
                  position
                      + " "
                      + write
                      + (isPeerLeaseUpdate(process, request) ? " of a peer" : "")));
    }
  }

  void reachPeerStep(NodeProcess process, String position, ByteString request) {
    if (enabled) {
      reachStep(process, position + " " + Messages.classifyPeerRequest(request));
    }
  }

  /** Tells fencing and the publication of a recovery from the far more frequent renewals. */
  private static boolean isPeerLeaseUpdate(NodeProcess process, StoreRequest request) {
    return request instanceof StoreRequest.Replace replace
        && replace.key().startsWith("leases/")
        && process.getIncarnation().filter(replace.key()::contains).isEmpty();
  }

  private void reachStep(NodeProcess process, String step) {
    int occurrenceCount = occurrenceCounts.merge(step, 1, Integer::sum);
    if (!armedFaults.isEmpty()
        && process.isRunning()
        && world.random().nextBoolean(FIRST_OCCURRENCE_PROBABILITY / occurrenceCount)) {
      world.trace().printLine(process.toString(), () -> "fault " + step);
      world.trace().addToCounter("step fault " + step, 1);
      armedFaults.remove().accept(process);
    }
  }
}
