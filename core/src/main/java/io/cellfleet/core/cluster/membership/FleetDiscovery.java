package io.cellfleet.core.cluster.membership;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.cellfleet.core.base.async.CoalescingTask;
import io.cellfleet.core.base.async.Futures;
import io.cellfleet.core.base.async.TaskScope;
import io.cellfleet.core.base.async.WeightedSemaphore;
import io.cellfleet.core.proto.LeaseList;
import io.cellfleet.core.proto.LeaseQuery;
import io.cellfleet.core.proto.PeerRequest;
import io.cellfleet.core.storage.bucket.Bucket;
import io.cellfleet.core.storage.bucket.Priority;
import java.time.Duration;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/**
 * Learns the leases of a fleet that this node joins, and those of the nodes that join later.
 *
 * <p>In a large fleet, the proven peer with the lowest incarnation id is the directory: it reads a
 * lease once, passes it on to every node that asks, and vouches for the nodes that have proved
 * themselves to it. So however many nodes start together, the bucket's reads grow with their number
 * and not with its square. No agreement on the directory is needed, and a node reads a lease itself
 * if the directory does not supply it. Only the reads for other nodes bypass the rate limit,
 * because each saves many.
 *
 * <p>Not thread-safe. The node's event loop owns the instance.
 */
public final class FleetDiscovery {
  private static final int MAX_FIRST_READ_COUNT = 8;

  /** A node stops waiting for a directory after this many answers in a row without a new lease. */
  private static final int MAX_EMPTY_ANSWER_COUNT = 4;

  /** The directory answers with the leases that it has read by then. */
  private static final Duration READ_TIMEOUT = Duration.ofMillis(500);

  /** After the first candidate for the directory has answered, lower ones get this much longer. */
  private static final Duration CANDIDATE_TIMEOUT = Duration.ofMillis(300);

  /**
   * A running candidate answers a request for proof within this time, unless the store throttles.
   */
  private static final Duration FIRST_ANSWER_TIMEOUT = Duration.ofMillis(400);

  /** Leaves part of {@link Priority#OWNERSHIP} to the small queries, for which a call waits. */
  private static final int MAX_BULK_READ_COUNT = 48;

  /** An answer that arrives after its timeout has used the directory's bandwidth for nothing. */
  private static final Duration TIMEOUT_PER_LEASE = Duration.ofMillis(10);

  /** A node reads up to this many leases itself, without waiting for a busy peer. */
  private static final int MAX_UNSHARED_READ_COUNT = 64;

  private static final Duration BUSY_PEER_INTERVAL = Duration.ofSeconds(1);
  private static final Duration BUSY_PEER_TIMEOUT = Duration.ofSeconds(45);

  private static final Duration LOOKUP_INTERVAL = Duration.ofMillis(50);

  private final TaskScope scope;
  private final Bucket bucket;
  private final Membership membership;
  private final PeerClient peers;
  private final StatusExchange statuses;

  /** A fleet of up to this many peers needs no directory. */
  private final int firstReadCount;

  private final CoalescingTask lookupTask;
  private final WeightedSemaphore bulkLimiter = new WeightedSemaphore(MAX_BULK_READ_COUNT);
  private final Map<String, CompletableFuture<Void>> bulkReads = new HashMap<>();

  /** The unknown callers for the next query of the directory, whose end completes the future. */
  private Set<String> pendingCallers = new LinkedHashSet<>();

  private CompletableFuture<Void> nextLookup = new CompletableFuture<>();
  private boolean viewPartial;

  public FleetDiscovery(
      TaskScope scope,
      Bucket bucket,
      Membership membership,
      PeerClient peers,
      StatusExchange statuses,
      int maxSmallFleetSize) {
    this.firstReadCount = Math.min(MAX_FIRST_READ_COUNT, maxSmallFleetSize);
    this.bucket = bucket;
    this.scope = scope;
    this.membership = membership;
    this.peers = peers;
    this.statuses = statuses;
    this.lookupTask = new CoalescingTask(scope, LOOKUP_INTERVAL, this::lookUpCallers);
  }

  /** Learns the leases of all {@code incarnations} that have a readable one. */
  public CompletableFuture<Void> discoverIncarnations(List<String> incarnations) {
    List<String> unknown = selectUnknown(incarnations.stream().sorted().toList());
    viewPartial = unknown.size() > MAX_UNSHARED_READ_COUNT;
    return runRound(unknown, firstReadCount, scope.readNanos()).thenRun(() -> viewPartial = false);
  }

  /**
   * Returns whether this node is still learning the leases of a large fleet. Every joining node
   * starts with the same few, so a rank among the known members is no rank in the fleet.
   */
  public boolean isViewPartial() {
    return viewPartial;
  }

  /** Learns the lease of a node that has called this one, if that lease is in the bucket. */
  CompletableFuture<Void> discoverCaller(String incarnation) {
    if (membership.isKnown(incarnation) || findLowerDirectory().isEmpty()) {
      return readForPeer(incarnation);
    }
    pendingCallers.add(incarnation);
    lookupTask.requestRun();
    return nextLookup.thenCompose(_ -> membership.discoverIncarnation(incarnation));
  }

  public CompletableFuture<LeaseList> answerQuery(LeaseQuery query) {
    List<String> unknown =
        query.getReadUnknown() ? selectUnknown(query.getIncarnationsList()) : List.of();
    return unknown.isEmpty()
        ? completedFuture(findLeases(query).build())
        : scope
            .limitWait(
                Futures.runAll(
                        unknown,
                        unknown.size() > MAX_BULK_READ_COUNT ? this::readInBulk : this::readForPeer)
                    .thenApply(_ -> true),
                READ_TIMEOUT,
                false)
            .thenApply(complete -> findLeases(query).setIncomplete(!complete).build());
  }

  private CompletableFuture<Void> readInBulk(String incarnation) {
    CompletableFuture<Void> read = bulkReads.get(incarnation);
    if (read == null) {
      read = bulkLimiter.submit(1, () -> readForPeer(incarnation));
      bulkReads.put(incarnation, read);
      scope.spawn(read.thenRun(() -> bulkReads.keySet().remove(incarnation)));
    }
    return read;
  }

  private CompletableFuture<Void> readForPeer(String incarnation) {
    return membership.discoverIncarnation(incarnation, Priority.OWNERSHIP);
  }

  /**
   * Returns the known leases of the incarnations in {@code query}. Roll-ups are omitted, because a
   * recovery reads them from the lease in the bucket.
   */
  private LeaseList.Builder findLeases(LeaseQuery query) {
    LeaseList.Builder found = LeaseList.newBuilder();
    for (String incarnation : query.getIncarnationsList()) {
      Member member = membership.findMember(incarnation);
      if (member != null) {
        found.addLeases(member.getLease());
        if (member.proven) {
          found.putProvenIncarnations(incarnation, member.introductionKey);
        }
      }
      membership
          .findEndedLease(incarnation)
          .map(lease -> lease.toBuilder().clearSecret().clearRollUps().build())
          .ifPresent(found::addLeases);
    }
    return found;
  }

  /**
   * Each round reads twice as many leases as the last, in case that no peer runs. While the store
   * throttles, a peer that does not answer probably waits for it too.
   */
  private CompletableFuture<Void> runRound(List<String> unknown, int readCount, long startNanos) {
    if (unknown.size() <= readCount) {
      return Futures.runAll(unknown, membership::discoverIncarnation);
    }
    List<String> first = unknown.subList(0, readCount);
    List<String> remaining = unknown.subList(readCount, unknown.size());
    return Futures.runAll(first, membership::discoverIncarnation)
        .thenCompose(_ -> findDirectory().isPresent() ? completedFuture(null) : contactCandidates())
        .thenCompose(_ -> queryDirectory(this::findDirectory, remaining, 0))
        .thenCompose(answered -> {
          List<String> next = selectUnknown(remaining);
          if (!answered && awaitsBusyPeer(next.size(), startNanos)) {
            return scope
                .sleep(scope.addJitter(BUSY_PEER_INTERVAL))
                .thenCompose(_ -> runRound(selectUnknown(next), /* readCount= */ 1, startNanos));
          }
          return runRound(
              next,
              bucket.isReadThrottled() ? firstReadCount : Math.max(firstReadCount, 2 * readCount),
              startNanos);
        });
  }

  /**
   * When hundreds of nodes start together, the directory is short of CPU time and bandwidth, and
   * answers late. If each node then read all leases, the store would have none left for recoveries.
   */
  private boolean awaitsBusyPeer(int unknownCount, long startNanos) {
    return unknownCount > MAX_UNSHARED_READ_COUNT
        && !scope.hasElapsed(startNanos, BUSY_PEER_TIMEOUT)
        && membership.getMembers().stream()
            .anyMatch(member ->
                (member.proven || member.answeredProofRequest)
                    && !member.foreign
                    && !member.isGone());
  }

  /**
   * Proves this node to the members that may be running. Completes when the lowest one that runs
   * has answered, or soon after any has, since a lost machine stays silent.
   */
  private CompletableFuture<Void> contactCandidates() {
    var contacted = new CompletableFuture<Void>();
    CompletableFuture<Void> lowerExchanges = completedFuture(null);
    List<Member> candidates =
        membership.streamByIncarnation().filter(member -> !member.isGone()).toList();
    for (Member member : candidates) {
      CompletableFuture<Void> exchange = statuses.exchangeWith(member);
      scope.spawn(
          exchange.thenRun(() -> {
            if (isCandidate(member)) {
              scope.schedule(CANDIDATE_TIMEOUT, () -> contacted.complete(null));
            }
          }));
      lowerExchanges =
          CompletableFuture.allOf(lowerExchanges, exchange)
              .thenRun(() -> {
                if (isCandidate(member)) {
                  contacted.complete(null);
                }
              });
    }
    scope.schedule(
        FIRST_ANSWER_TIMEOUT,
        () -> {
          if (!bucket.isReadThrottled()
              && candidates.stream().noneMatch(member -> member.answeredProofRequest)) {
            contacted.complete(null);
          }
        });
    scope.spawn(lowerExchanges.thenRun(() -> contacted.complete(null)));
    return contacted;
  }

  private void lookUpCallers() {
    List<String> callers = List.copyOf(pendingCallers);
    CompletableFuture<Void> lookup = nextLookup;
    pendingCallers = new LinkedHashSet<>();
    nextLookup = new CompletableFuture<>();
    scope.spawn(
        queryDirectory(this::findLowerDirectory, callers, 0).thenRun(() -> lookup.complete(null)));
  }

  private static boolean isCandidate(Member member) {
    return member.proven && member.isResponsive();
  }

  private Optional<Member> findDirectory() {
    return membership.streamByIncarnation().filter(FleetDiscovery::isCandidate).findFirst();
  }

  /**
   * Returns the directory, unless the fleet is small or this node has a lower id. The directory may
   * itself have to look up this node. It asks only a lower id in turn, so no two lookups wait for
   * each other.
   */
  public Optional<Member> findLowerDirectory() {
    return findDirectory()
        .filter(_ -> membership.getMembers().size() > firstReadCount)
        .filter(member -> member.getIncarnation().compareTo(membership.getOwnIncarnation()) < 0);
  }

  /**
   * Asks for the unknown leases of {@code incarnations}, for as long as the directory reads them.
   * Returns whether it has given a final answer.
   */
  private CompletableFuture<Boolean> queryDirectory(
      Supplier<Optional<Member>> finder, List<String> incarnations, int emptyAnswerCount) {
    List<String> unknown = selectUnknown(incarnations);
    Optional<Member> directory = finder.get();
    if (directory.isEmpty() || unknown.isEmpty() || emptyAnswerCount >= MAX_EMPTY_ANSWER_COUNT) {
      return completedFuture(false);
    }
    LeaseQuery.Builder query =
        LeaseQuery.newBuilder().addAllIncarnations(unknown).setReadUnknown(true);
    Duration timeout =
        PeerClient.CONTROL_TIMEOUT.plus(TIMEOUT_PER_LEASE.multipliedBy(unknown.size()));
    return peers
        .sendRequest(directory.get(), PeerRequest.newBuilder().setLeaseQuery(query), timeout)
        .thenCompose(reply -> {
          LeaseList answer = reply.response().getLeases();
          addLeases(answer);
          return answer.getIncomplete()
              ? queryDirectory(
                  finder, unknown, answer.getLeasesCount() > 0 ? 0 : emptyAnswerCount + 1)
              : completedFuture(reply.response().hasLeases());
        });
  }

  private void addLeases(LeaseList list) {
    list.getLeasesList().forEach(membership::addUnknownLease);
    list.getProvenIncarnationsMap()
        .forEach((incarnation, introductionKey) -> {
          Member member = membership.findMember(incarnation);
          if (member != null && !member.foreign) {
            member.proven = true;
            member.introductionKey =
                introductionKey == 0 ? member.introductionKey : introductionKey;
          }
        });
  }

  private List<String> selectUnknown(List<String> incarnations) {
    return incarnations.stream().filter(incarnation -> !membership.isKnown(incarnation)).toList();
  }
}
