package io.cellfleet.server.peer;

import com.google.protobuf.ByteString;
import io.cellfleet.core.spi.PeerResult;
import io.cellfleet.core.spi.Scheduler;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The unanswered calls of one connection. They share one timer, set for the earliest deadline.
 *
 * <p>Invariant: a call fails as not sent only if its request is removed from {@code unsentRequests}
 * in the same step, and that map is a request's only way to the socket.
 *
 * <p>Not thread-safe. The event loop owns each instance. Completing a call may add another.
 */
final class PendingCalls {
  /** Deadlines are rounded up to this, so that calls that time out together share one scan. */
  private static final long RESOLUTION_NANOS = 4_000_000;

  private record Call(
      long id,
      long deadlineNanos,
      @Nullable ByteString overloadResponse,
      CompletableFuture<PeerResult> result) {}

  private final Scheduler scheduler;
  private final Map<Long, Call> calls = new LinkedHashMap<>();
  private final Map<Long, ByteString> unsentRequests = new LinkedHashMap<>();
  private long unsentBytes;
  private long lastCallId;
  private Scheduler.@Nullable Timer timer;
  private long timerDeadlineNanos;

  PendingCalls(Scheduler scheduler) {
    this.scheduler = scheduler;
  }

  int getCallCount() {
    return calls.size();
  }

  long getUnsentBytes() {
    return unsentBytes;
  }

  CompletableFuture<PeerResult> addCall(
      ByteString request, Duration timeout, @Nullable ByteString overloadResponse) {
    long deadlineNanos =
        Math.ceilDiv(System.nanoTime() + timeout.toNanos(), RESOLUTION_NANOS) * RESOLUTION_NANOS;
    var call = new Call(++lastCallId, deadlineNanos, overloadResponse, new CompletableFuture<>());
    calls.put(call.id(), call);
    unsentRequests.put(call.id(), request);
    unsentBytes += request.size();
    setTimerNoLaterThan(call.deadlineNanos());
    return call.result();
  }

  /** Passes each unsent request to {@code sender}. From then on its failure is indeterminate. */
  void sendRequests(Consumer<Frame> sender) {
    for (var iterator = unsentRequests.entrySet().iterator(); iterator.hasNext(); ) {
      Map.Entry<Long, ByteString> entry = iterator.next();
      var frame = new Frame(Frame.Type.REQUEST, entry.getKey(), entry.getValue());
      iterator.remove();
      unsentBytes -= frame.payload().size();
      sender.accept(frame);
    }
  }

  boolean isPending(long callId) {
    return calls.containsKey(callId);
  }

  @Nullable ByteString findOverloadResponse(long callId) {
    Call call = calls.get(callId);
    return call == null ? null : call.overloadResponse();
  }

  /** Completes a call, unless it has already timed out. */
  void completeCall(long callId, PeerResult result) {
    Call call = calls.remove(callId);
    if (call != null) {
      call.result().complete(result);
    }
  }

  /** Completes unsent calls with {@code unsentResult}, and the others as indeterminate. */
  void failAll(PeerResult unsentResult, String reason) {
    cancelTimer();
    List.copyOf(calls.keySet()).forEach(callId -> failCall(callId, unsentResult, reason));
  }

  private void failCall(long callId, PeerResult unsentResult, String reason) {
    ByteString unsentRequest = unsentRequests.remove(callId);
    if (unsentRequest == null) {
      completeCall(callId, new PeerResult.Indeterminate(reason));
    } else {
      unsentBytes -= unsentRequest.size();
      completeCall(callId, unsentResult);
    }
  }

  private void expireCalls() {
    timer = null;
    long nowNanos = System.nanoTime();
    List<Long> expiredIds = new ArrayList<>();
    for (Call call : calls.values()) {
      if (call.deadlineNanos() - nowNanos <= 0) {
        expiredIds.add(call.id());
      } else {
        setTimerNoLaterThan(call.deadlineNanos());
      }
    }
    var notSent = new PeerResult.NotSent("No connection within the call's timeout");
    expiredIds.forEach(id -> failCall(id, notSent, "No response within the call's timeout"));
  }

  private void setTimerNoLaterThan(long deadlineNanos) {
    if (timer == null || deadlineNanos - timerDeadlineNanos < 0) {
      cancelTimer();
      timerDeadlineNanos = deadlineNanos;
      long delayNanos = deadlineNanos - System.nanoTime();
      timer = scheduler.schedule(Duration.ofNanos(delayNanos), this::expireCalls);
    }
  }

  private void cancelTimer() {
    if (timer != null) {
      timer.cancel();
      timer = null;
    }
  }
}
