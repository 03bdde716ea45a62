package io.cellfleet.simulator.restore;

import com.google.protobuf.ByteString;
import io.cellfleet.core.Node;
import io.cellfleet.core.base.async.Futures;
import io.cellfleet.core.operations.restore.RestoreTarget;
import io.cellfleet.core.operations.restore.RestoreTarget.RequestSource;
import io.cellfleet.core.proto.CellRequest;
import io.cellfleet.core.proto.CellResponse;
import io.cellfleet.core.proto.ErrorKind;
import io.cellfleet.core.proto.RestoreRecord;
import io.cellfleet.core.proto.RestoreRecordUpdate;
import io.cellfleet.core.storage.state.CellId;
import io.cellfleet.simulator.environment.Nanos;
import io.cellfleet.simulator.environment.NodeProcess;
import io.cellfleet.simulator.environment.World;
import io.cellfleet.simulator.fleet.Fleet;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;
import java.util.function.Function;
import java.util.function.Predicate;

/**
 * The link from one run of {@code restore} to random nodes. It delays requests, and delivers copies
 * of some long after the run has ended.
 */
public final class SimulatedTarget implements RestoreTarget {
  private static final long RETRY_DELAY_NANOS = 2 * Nanos.SECOND;

  /** A cell has refused a step for good, so the run fails. */
  static final class StepRefusedException extends RuntimeException {
    private static final long serialVersionUID = 1;
  }

  private final World world;
  private final Fleet fleet;
  private final long maxDelayNanos;

  /** When this reaches 0, the run's process has crashed. */
  private long remainingRequestCount;

  public SimulatedTarget(World world, Fleet fleet, long requestCountUntilCrash) {
    this.world = world;
    this.fleet = fleet;
    this.maxDelayNanos = world.random().nextLogUniform(Nanos.MILLISECOND, 2 * Nanos.SECOND);
    this.remainingRequestCount = requestCountUntilCrash;
  }

  /** Sends no further request, and ignores every response. */
  void crashProcess() {
    remainingRequestCount = 0;
  }

  @Override
  public CompletableFuture<RestoreRecord> readRecord() {
    return callUntil(node -> node.getRestoreRecords().readRecord(), _ -> true);
  }

  @Override
  public CompletableFuture<RestoreRecord> updateRecord(RestoreRecordUpdate update) {
    return callUntil(node -> node.getRestoreRecords().updateRecord(update), _ -> true);
  }

  @Override
  public CompletableFuture<Void> sendRequests(
      RequestSource source, BiConsumer<CellId, ByteString> replyHandler) {
    List<CellRequest> requests = new ArrayList<>();
    source.produceRequests(requests::add);
    return Futures.runAll(
        requests,
        request ->
            callUntil(node -> node.handleClientRequest(request), SimulatedTarget::isFinal)
                .thenAccept(response -> {
                  if (!response.hasReply()) {
                    throw new StepRefusedException();
                  }
                  replyHandler.accept(
                      new CellId(
                          CellId.computeHash(request.getType(), request.getId()),
                          request.getType(),
                          request.getId()),
                      response.getReply().getBody());
                }));
  }

  private static boolean isFinal(CellResponse response) {
    return response.hasReply() || response.getError().getKind() == ErrorKind.INVALID_ARGUMENT;
  }

  private <T> CompletableFuture<T> callUntil(
      Function<Node, CompletableFuture<T>> call, Predicate<T> isFinal) {
    var result = new CompletableFuture<T>();
    repeatCall(call, isFinal, result);
    return result;
  }

  private <T> void repeatCall(
      Function<Node, CompletableFuture<T>> call,
      Predicate<T> isFinal,
      CompletableFuture<T> result) {
    if (result.isDone() || remainingRequestCount == 0) {
      return;
    }
    remainingRequestCount--;
    Runnable delivery =
        () ->
            fleet
                .pickProcess(NodeProcess::isReady)
                .ifPresent(process ->
                    process
                        .getLoop()
                        .submit(() ->
                            process
                                .getLoop()
                                .observeFuture(
                                    call.apply(process.getNode()),
                                    response -> {
                                      if (remainingRequestCount > 0 && isFinal.test(response)) {
                                        result.complete(response);
                                      }
                                    })));
    long delayNanos = world.random().nextLong(maxDelayNanos);
    world.queue().schedule(delayNanos, delivery);
    if (world.random().nextBoolean(0.2)) {
      world.queue().schedule(world.random().nextLogUniform(Nanos.SECOND, Nanos.MINUTE), delivery);
    }
    world.queue().schedule(delayNanos + RETRY_DELAY_NANOS, () -> repeatCall(call, isFinal, result));
  }
}
