package io.cellfleet.core.cell.subscription;

import io.cellfleet.core.proto.RegistrationUpdate;
import io.cellfleet.core.proto.SubscriptionResponse;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.SequencedMap;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * An owner's session with one entry node: the latest unsent update of each registration, and the
 * poll that waits for one.
 *
 * <p>Invariant: a confirmation is sent only with or after every update that was queued before it.
 *
 * <p>Not thread-safe. The node's event loop owns each instance.
 */
final class PollSession {
  private static final int MAX_RESPONSE_BYTES = 512 << 10;

  final Map<Long, RegisteredQuery> queriesByRegistrationId = new LinkedHashMap<>();

  /** The entry node's time in its latest poll, or 0. */
  long pollNanos;

  /** The owner's time at the latest poll, or else at the start of the session. */
  long activityNanos;

  private final SequencedMap<Long, RegistrationUpdate> unsentUpdates = new LinkedHashMap<>();
  private @Nullable CompletableFuture<SubscriptionResponse> waitingPoll;
  private long unsentConfirmationNanos;

  /** The number of {@code unsentUpdates} that precede the unsent confirmation. */
  private int precedingUpdateCount;

  /** Replaces any unsent update of the same registration, in its position. */
  void queueUpdate(RegistrationUpdate update) {
    unsentUpdates.put(update.getId(), update);
  }

  /** A confirmation that is still unsent is kept, so that a backlog cannot postpone it for ever. */
  void queueConfirmation(long confirmedPollNanos) {
    if (unsentConfirmationNanos == 0) {
      unsentConfirmationNanos = confirmedPollNanos;
      precedingUpdateCount = unsentUpdates.size();
    }
  }

  CompletableFuture<SubscriptionResponse> acceptPoll(long entryNanos) {
    var poll = new CompletableFuture<SubscriptionResponse>();
    pollNanos = entryNanos;
    waitingPoll = poll;
    answerPollIfReady();
    return poll;
  }

  void answerPollIfReady() {
    if (!unsentUpdates.isEmpty() || unsentConfirmationNanos != 0) {
      answerPoll();
    }
  }

  /** Answers the waiting poll, if there is one, even if there is nothing to send. */
  void answerPoll() {
    CompletableFuture<SubscriptionResponse> poll = waitingPoll;
    if (poll == null) {
      return;
    }
    waitingPoll = null;
    SubscriptionResponse.Builder response = SubscriptionResponse.newBuilder();
    for (int bytes = 0; bytes < MAX_RESPONSE_BYTES && !unsentUpdates.isEmpty(); ) {
      RegistrationUpdate update = unsentUpdates.pollFirstEntry().getValue();
      bytes += update.getSerializedSize();
      response.addUpdates(update);
    }
    precedingUpdateCount = Math.max(0, precedingUpdateCount - response.getUpdatesCount());
    if (precedingUpdateCount == 0) {
      response.setConfirmedNanos(unsentConfirmationNanos);
      unsentConfirmationNanos = 0;
    }
    poll.complete(response.build());
  }
}
