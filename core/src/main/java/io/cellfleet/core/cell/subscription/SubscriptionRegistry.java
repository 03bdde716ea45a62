package io.cellfleet.core.cell.subscription;

import static io.cellfleet.core.cell.subscription.RegisteredQuery.NEVER;
import static java.util.concurrent.CompletableFuture.completedFuture;

import io.cellfleet.core.base.async.CoalescingTask;
import io.cellfleet.core.base.async.TaskScope;
import io.cellfleet.core.proto.CellReply;
import io.cellfleet.core.proto.ForwardRequest;
import io.cellfleet.core.proto.ForwardResponse;
import io.cellfleet.core.proto.PeerResponse;
import io.cellfleet.core.proto.Registration;
import io.cellfleet.core.proto.RegistrationChange;
import io.cellfleet.core.proto.RegistrationUpdate;
import io.cellfleet.core.proto.SubscriptionRequest;
import io.cellfleet.core.proto.SubscriptionResponse;
import io.cellfleet.core.shard.ownership.OwnedShards;
import io.cellfleet.core.shard.ownership.ResidentCell;
import io.cellfleet.core.shard.ownership.Shard;
import io.cellfleet.core.spi.memory.MemoryPool;
import io.cellfleet.core.storage.lease.OwnershipCheck;
import io.cellfleet.core.storage.state.CellId;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The queries that entry nodes have registered with this owner. Each is evaluated once for all of
 * them after a write to its cell has committed.
 *
 * <p>A result is of committed state, so it needs no ownership check, and even a zombie's result is
 * only outdated. Confirmations bound that staleness.
 *
 * <p>Invariant: a poll is confirmed only after an ownership check that started after its arrival.
 * By then, each registration has the result of every write that had committed at that start and
 * still has its shard, or has ended.
 *
 * <p>Not thread-safe. The node's event loop owns each instance.
 */
final class SubscriptionRegistry {
  private static final Duration MIN_EVALUATION_INTERVAL = Duration.ofMillis(100);
  private static final Duration CONFIRMATION_INTERVAL = Duration.ofSeconds(1);

  /** A query that delays a confirmation for longer loses its registrations. */
  private static final Duration EVALUATION_TIMEOUT = Duration.ofMillis(500);

  /** Collects the results of one commit into one response. */
  private static final Duration MIN_ANSWER_INTERVAL = Duration.ofMillis(5);

  /** A poll is answered even without a confirmation, or the owner would count as unreachable. */
  private static final Duration MAX_POLL_DURATION = Duration.ofSeconds(2);

  private static final Duration SESSION_TIMEOUT = Duration.ofSeconds(10);

  private record SessionKey(String entryIncarnation, long sessionId) {}

  private final TaskScope scope;
  private final OwnedShards shards;
  private final OwnershipCheck ownershipCheck;
  private final Function<ForwardRequest.Builder, CompletableFuture<ForwardResponse>> evaluator;
  private final MemoryPool memory;
  private final CoalescingTask answerTask;

  private final Map<SessionKey, PollSession> sessions = new LinkedHashMap<>();
  private final Map<CellId, Map<RegisteredQuery.Key, RegisteredQuery>> queriesByCell =
      new LinkedHashMap<>();

  /** The queries whose evaluation is scheduled or running. */
  private final Set<RegisteredQuery> outdatedQueries = new LinkedHashSet<>();

  private boolean isConfirmationScheduled;
  private long registrationCount;

  /** {@code evaluator} sets an attempt's deadline, and runs it on this node. */
  SubscriptionRegistry(
      TaskScope scope,
      OwnedShards shards,
      OwnershipCheck ownershipCheck,
      Function<ForwardRequest.Builder, CompletableFuture<ForwardResponse>> evaluator,
      MemoryPool memory) {
    this.scope = scope;
    this.shards = shards;
    this.ownershipCheck = ownershipCheck;
    this.evaluator = evaluator;
    this.memory = memory;
    answerTask = new CoalescingTask(scope, MIN_ANSWER_INTERVAL, this::answerPolls);
    var sweepTask = new CoalescingTask(scope, MIN_ANSWER_INTERVAL, this::endMovedQueries);
    shards.addListener(_ -> {
      if (!queriesByCell.isEmpty()) {
        sweepTask.requestRun();
      }
    });
  }

  long getRegistrationCount() {
    return registrationCount;
  }

  /** Notes that a write to {@code cellId} has committed. Call it before the acknowledgement. */
  void recordCommit(CellId cellId) {
    Map<RegisteredQuery.Key, RegisteredQuery> queries = queriesByCell.get(cellId);
    if (queries != null) {
      queries.values().forEach(this::markChanged);
    }
  }

  CompletableFuture<PeerResponse.Builder> handleRequest(
      String entryIncarnation, SubscriptionRequest request) {
    var key = new SessionKey(entryIncarnation, request.getSessionId());
    PollSession session =
        request.getChange().getOpensSession()
            ? sessions.computeIfAbsent(key, _ -> new PollSession())
            : sessions.get(key);
    if (session == null) {
      return completedFuture(PeerResponse.newBuilder());
    }
    if (!request.hasChange() || request.getChange().getOpensSession()) {
      session.activityNanos = scope.readNanos();
    }
    scheduleConfirmation();
    CompletableFuture<SubscriptionResponse> response =
        request.hasChange()
            ? completedFuture(applyChange(session, request.getChange()))
            : session.acceptPoll(request.getPollNanos());
    return response.thenApply(body -> PeerResponse.newBuilder().setSubscription(body));
  }

  private SubscriptionResponse applyChange(PollSession session, RegistrationChange change) {
    change.getRemovedIdsList().forEach(id -> removeRegistration(session, id));
    change.getAddedList().forEach(registration -> addRegistration(session, registration));
    return SubscriptionResponse.getDefaultInstance();
  }

  private void addRegistration(PollSession session, Registration registration) {
    var cellId =
        new CellId(
            registration.getCellHash(),
            registration.getQuery().getType(),
            registration.getQuery().getId());
    RegisteredQuery query =
        queriesByCell
            .computeIfAbsent(cellId, _ -> new LinkedHashMap<>(2))
            .computeIfAbsent(
                new RegisteredQuery.Key(registration.getQuery(), registration.getGeneration()),
                key -> new RegisteredQuery(cellId, key, memory));
    if (query.recipients.add(new RegisteredQuery.Recipient(session, registration.getId()))) {
      session.queriesByRegistrationId.put(registration.getId(), query);
      registrationCount++;
    }
    Shard shard = findServingShard(query);
    if (shard == null) {
      endQuery(query, RegistrationUpdate.newBuilder());
    } else if (!query.tryReserveMemory(/* newResultBytes= */ 0)) {
      endQuery(query, RegistrationUpdate.newBuilder().setRefusal(SubscriptionErrors.OUT_OF_MEMORY));
    } else {
      // A write may have committed between the entry node's read and this registration.
      ResidentCell cell = shard.getCache().findCell(cellId);
      if (cell == null || cell.getAppliedState().version() != registration.getVersion()) {
        markChanged(query);
      }
    }
  }

  private void removeRegistration(PollSession session, long registrationId) {
    RegisteredQuery query = session.queriesByRegistrationId.remove(registrationId);
    if (query == null) {
      return;
    }
    registrationCount--;
    query.recipients.remove(new RegisteredQuery.Recipient(session, registrationId));
    if (query.recipients.isEmpty()) {
      query.releaseMemory();
      outdatedQueries.remove(query);
      queriesByCell.computeIfPresent(
          query.cellId,
          (_, queries) -> {
            queries.remove(query.key);
            return queries.isEmpty() ? null : queries;
          });
    }
  }

  /** Sends {@code finalUpdate} to every registration of {@code query}, and removes them. */
  private void endQuery(RegisteredQuery query, RegistrationUpdate.Builder finalUpdate) {
    queueUpdates(query, finalUpdate);
    List.copyOf(query.recipients)
        .forEach(recipient -> removeRegistration(recipient.session(), recipient.registrationId()));
  }

  private void queueUpdates(RegisteredQuery query, RegistrationUpdate.Builder update) {
    for (RegisteredQuery.Recipient recipient : query.recipients) {
      recipient.session().queueUpdate(update.setId(recipient.registrationId()).build());
    }
    answerTask.requestRun();
  }

  private void markChanged(RegisteredQuery query) {
    if (query.changeNanos == NEVER) {
      query.changeNanos = scope.readNanos();
      if (outdatedQueries.add(query)) {
        scheduleEvaluation(query);
      }
    }
  }

  private void scheduleEvaluation(RegisteredQuery query) {
    scope.scheduleAfter(query.evaluationNanos, MIN_EVALUATION_INTERVAL, () -> evaluateQuery(query));
  }

  private void evaluateQuery(RegisteredQuery query) {
    if (query.recipients.isEmpty()) {
      return;
    }
    query.evaluationNanos = scope.readNanos();
    query.evaluatedChangeNanos = query.changeNanos;
    query.changeNanos = NEVER;
    ForwardRequest.Builder attempt =
        ForwardRequest.newBuilder()
            .setRequest(query.key.request())
            .setCellHash(query.cellId.hash())
            .setGeneration(query.key.generation())
            .setSkipsOwnershipCheck(true);
    scope.spawn(evaluator.apply(attempt).thenAccept(answer -> finishEvaluation(query, answer)));
  }

  /**
   * The entry nodes handle everything but an ordinary result by a read of their own, which follows
   * a redirect, retries a refusal and confirms an error.
   */
  private void finishEvaluation(RegisteredQuery query, ForwardResponse answer) {
    CellReply result = answer.getResponse().getReply();
    query.evaluatedChangeNanos = NEVER;
    if (!answer.getResponse().hasReply()
        || SubscriptionErrors.findSizeViolation(result.getBody()).isPresent()
        || !query.tryReserveMemory(result.getBody().size())) {
      endQuery(query, RegistrationUpdate.newBuilder());
      return;
    }
    queueUpdates(query, RegistrationUpdate.newBuilder().setResult(result));
    if (query.changeNanos == NEVER) {
      outdatedQueries.remove(query);
    } else {
      scheduleEvaluation(query);
    }
  }

  private void answerPolls() {
    List.copyOf(sessions.values()).forEach(PollSession::answerPollIfReady);
  }

  private void scheduleConfirmation() {
    if (!isConfirmationScheduled) {
      isConfirmationScheduled = true;
      scope.schedule(CONFIRMATION_INTERVAL, this::startConfirmation);
    }
  }

  private void startConfirmation() {
    isConfirmationScheduled = false;
    removeExpiredSessions();
    if (!sessions.isEmpty()) {
      scheduleConfirmation();
    }
    for (PollSession session : List.copyOf(sessions.values())) {
      if (session.queriesByRegistrationId.isEmpty()
          || scope.hasElapsed(session.activityNanos, MAX_POLL_DURATION)) {
        session.answerPoll();
      }
    }
    if (queriesByCell.isEmpty()) {
      return;
    }
    long startNanos = scope.readNanos();
    Map<PollSession, Long> pollNanosBySession = new LinkedHashMap<>();
    sessions.values().forEach(session -> pollNanosBySession.put(session, session.pollNanos));
    Predicate<RegisteredQuery> isLagging = query -> query.getUnpublishedChangeNanos() <= startNanos;
    scope.spawn(
        ownershipCheck
            .confirmOwnership()
            .thenCompose(_ ->
                scope.waitUntil(() ->
                    outdatedQueries.stream().noneMatch(isLagging)
                        || scope.hasElapsed(startNanos, EVALUATION_TIMEOUT)))
            .thenRun(() -> {
              endQueries(outdatedQueries.stream().filter(isLagging).toList());
              // The source of a handoff still passes the ownership check.
              endMovedQueries();
              pollNanosBySession.forEach(PollSession::queueConfirmation);
              answerPolls();
            }));
  }

  private void removeExpiredSessions() {
    for (SessionKey key : List.copyOf(sessions.keySet())) {
      PollSession session = sessions.get(key);
      if (session != null && scope.hasElapsed(session.activityNanos, SESSION_TIMEOUT)) {
        sessions.remove(key);
        List.copyOf(session.queriesByRegistrationId.keySet())
            .forEach(id -> removeRegistration(session, id));
        session.answerPoll();
      }
    }
  }

  private void endMovedQueries() {
    endQueries(
        queriesByCell.values().stream()
            .flatMap(queries -> queries.values().stream())
            .filter(query -> findServingShard(query) == null)
            .toList());
  }

  private void endQueries(List<RegisteredQuery> queries) {
    queries.forEach(query -> endQuery(query, RegistrationUpdate.newBuilder()));
  }

  private @Nullable Shard findServingShard(RegisteredQuery query) {
    Shard shard = shards.findShard(query.cellId.hash());
    return shard != null && shard.getGeneration() == query.key.generation() && !shard.isFrozen()
        ? shard
        : null;
  }
}
