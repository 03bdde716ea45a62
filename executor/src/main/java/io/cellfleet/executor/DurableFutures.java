package io.cellfleet.executor;

import static com.google.common.base.Preconditions.checkArgument;
import static com.google.common.base.Preconditions.checkState;

import com.google.common.collect.Sets;
import com.google.protobuf.ByteString;
import io.cellfleet.api.CommandReply;
import io.cellfleet.api.DurableFuture;
import io.cellfleet.api.InvalidArgumentException;
import io.cellfleet.core.proto.CellRequest;
import io.cellfleet.core.proto.Continuation;
import io.cellfleet.core.proto.OutboxEntry;
import io.cellfleet.core.proto.OutcomeTarget;
import io.cellfleet.core.proto.PendingReply;
import io.cellfleet.core.proto.StoredOutcome;
import io.cellfleet.core.proto.StoredTask;
import io.cellfleet.core.storage.state.Continuations;
import io.cellfleet.core.storage.state.Outbox;
import io.cellfleet.core.storage.state.PendingReplies;
import io.cellfleet.core.storage.state.Tasks;
import io.cellfleet.core.storage.state.Transaction;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The futures of one {@link Transaction}, and the continuations that await them. Owned by the
 * transaction's thread.
 *
 * <p>Invariant: each future is used at most once, and a deferred reply commits only if its method
 * returns it.
 */
final class DurableFutures {
  static final int MAX_GATHERED_COUNT = 256;

  /**
   * One call, one task, or a gather of several.
   *
   * <p>Each element of {@code targetSetters} rewrites the stored call or task with its target.
   */
  private static final class Future<O> implements DurableFuture<O> {
    final List<Class<?>> resultTypes = new ArrayList<>();
    final List<Consumer<OutcomeTarget>> targetSetters = new ArrayList<>();
    boolean gathered;
  }

  private static final class DeferredReply<R> implements CommandReply<R> {}

  private final CellRequest request;
  private final Transaction transaction;
  private final WorkSeeds seeds;
  private final Set<DurableFuture<?>> unusedFutures = Sets.newIdentityHashSet();
  private @Nullable DeferredReply<?> deferredReply;

  DurableFutures(CellRequest request, Transaction transaction, WorkSeeds seeds) {
    this.seeds = seeds;
    this.request = request;
    this.transaction = transaction;
  }

  <O> DurableFuture<O> addCall(OutboxEntry.Builder message, Class<?> resultType) {
    Outbox.addMessage(transaction, message);
    return createFuture(
        resultType, target -> Outbox.writeEntry(transaction, message.setTarget(target).build()));
  }

  <O> DurableFuture<O> addTask(TaskMethod method, ByteString argument) {
    StoredTask task =
        Tasks.addTask(
            transaction,
            method
                .createTask()
                .setIdempotencyKey(seeds.deriveTaskKey(method.getStoredName(), argument))
                .setArgument(argument)
                .setTraceParent(request.getTraceParent()));
    return createFuture(
        method.getResultType(), target -> Tasks.setTarget(transaction, task, target));
  }

  private <O> DurableFuture<O> createFuture(
      Class<?> resultType, Consumer<OutcomeTarget> targetSetter) {
    var future = new Future<O>();
    future.resultTypes.add(resultType);
    future.targetSetters.add(targetSetter);
    unusedFutures.add(future);
    return future;
  }

  <O> DurableFuture<O> gatherOutcomes(List<? extends DurableFuture<?>> futures) {
    if (futures.size() > MAX_GATHERED_COUNT) {
      throw new InvalidArgumentException(
          "gatherOutcomes got %d futures, expected at most %d"
              .formatted(futures.size(), MAX_GATHERED_COUNT));
    }
    var gather = new Future<O>();
    gather.gathered = true;
    for (DurableFuture<?> element : futures) {
      Future<?> future = takeFuture(element);
      gather.resultTypes.addAll(future.resultTypes);
      gather.targetSetters.addAll(future.targetSetters);
    }
    unusedFutures.add(gather);
    return gather;
  }

  void setHandler(DurableFuture<?> future, CellMethod handler, ByteString argument) {
    addContinuation(future, handler, Continuation.newBuilder().setArgument(argument));
  }

  <R> CommandReply<R> deferReply(DurableFuture<?> future, CellMethod handler, ByteString argument) {
    checkState(deferredReply == null, "deferReply was called twice, expected at most once");
    Continuation.Builder continuation = Continuation.newBuilder().setArgument(argument);
    findReply().ifPresent(continuation::setReply);
    addContinuation(future, handler, continuation);
    var reply = new DeferredReply<R>();
    deferredReply = reply;
    return reply;
  }

  /**
   * No client awaits the reply of a method that an alarm, a message or {@code setHandler} calls.
   */
  private Optional<PendingReply> findReply() {
    if (!CellMethod.hasTrigger(request)) {
      return Optional.of(PendingReplies.describeCommand(request));
    }
    Continuation running = request.getContinuation().getInput().getContinuation();
    return running.hasReply() ? Optional.of(running.getReply()) : Optional.empty();
  }

  /**
   * Returns whether the method has called {@link #deferReply}, and throws unless it returns that.
   */
  @SuppressWarnings("ReferenceEquality") // A deferred reply has only an identity.
  boolean checkDeferred(@Nullable Object returned) {
    checkState(
        deferredReply == null || deferredReply == returned,
        "The method has called deferReply, but has not returned its result");
    return deferredReply != null;
  }

  private void addContinuation(
      DurableFuture<?> awaited, CellMethod handler, Continuation.Builder continuation) {
    Future<?> future = takeFuture(awaited);
    OutcomeType expected = handler.getOutcomeType();
    checkArgument(
        expected != null && handler.getTypeName().equals(request.getType()),
        "%s is not a @Handler of cell type '%s' that takes an outcome",
        handler,
        request.getType());
    checkArgument(
        expected.gathered() == future.gathered
            && future.resultTypes.stream().allMatch(expected.resultType()::equals),
        "%s takes %s, but the future has results of %s",
        handler,
        expected,
        Set.copyOf(future.resultTypes));
    long sequence =
        Continuations.addContinuation(
            transaction,
            continuation
                .setMethod(handler.getStoredName())
                .setSeed(seeds.deriveContinuationSeed(handler.getStoredName()))
                .setGathered(future.gathered)
                .setTraceParent(request.getTraceParent()),
            Collections.nCopies(future.targetSetters.size(), StoredOutcome.getDefaultInstance()));
    for (int index = 0; index < future.targetSetters.size(); index++) {
      future.targetSetters.get(index).accept(Continuations.createTarget(sequence, index));
    }
  }

  private Future<?> takeFuture(DurableFuture<?> future) {
    checkState(
        unusedFutures.remove(future),
        "The future has already been used, or another call has created it");
    return (Future<?>) future;
  }
}
