package io.cellfleet.core.cluster.membership;

import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.common.collect.Iterables;
import com.google.common.collect.Streams;
import com.google.common.hash.Hashing;
import io.cellfleet.core.base.async.Futures;
import io.cellfleet.core.base.async.TaskScope;
import io.cellfleet.core.proto.Lease;
import io.cellfleet.core.proto.LeaseState;
import io.cellfleet.core.proto.NodeStatus;
import io.cellfleet.core.storage.bucket.CorruptObjectException;
import io.cellfleet.core.storage.bucket.FormatVersion;
import io.cellfleet.core.storage.bucket.Priority;
import io.cellfleet.core.storage.bucket.Versioned;
import io.cellfleet.core.storage.lease.LeaseKeeper;
import io.cellfleet.core.storage.lease.LeaseStore;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.SequencedMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * This node's view of the fleet: the peers with live leases, and the leases that have ended.
 *
 * <p>A lease only moves forward through its states, so an observation from any source and of any
 * age can be merged in. "Live" may be out of date; "recovered" and "retired" are facts.
 *
 * <p>A node of an unsupported release never becomes a member. Once the finalization of the cluster
 * version is known, no node of the previous release does.
 */
public final class Membership {
  private static final int MAX_ENDED_LEASES = 2_048;
  private static final int FULL_RATE_NODE_COUNT = 100;
  private static final double MAX_INTERVAL_FACTOR = 5;

  /** See {@link PeerAuthorizer}. */
  final long introductionKey;

  private final TaskScope scope;
  private final LeaseStore leases;
  private final String ownIncarnation;
  private final Map<String, Member> members = new LinkedHashMap<>();
  private final NavigableMap<String, Member> ring = new TreeMap<>();
  private final SequencedMap<String, Lease> endedLeases = new LinkedHashMap<>();
  private final Map<String, CompletableFuture<Void>> discoveries = new HashMap<>();
  private final List<Consumer<String>> listeners = new ArrayList<>();
  private final List<BiConsumer<Member, Lease>> departureListeners = new ArrayList<>();
  private final List<Consumer<Member>> statusListeners = new ArrayList<>();
  private final List<Consumer<Member>> fenceListeners = new ArrayList<>();
  private final List<Consumer<Lease>> arrivalListeners = new ArrayList<>();
  private final List<Consumer<String>> exclusionListeners = new ArrayList<>();
  private final List<Runnable> finalizationListeners = new ArrayList<>();
  private boolean finalizationKnown;
  private long lastDrainNanos;

  public Membership(TaskScope scope, LeaseStore leases, String ownIncarnation) {
    this.scope = scope;
    this.leases = leases;
    this.ownIncarnation = ownIncarnation;
    this.introductionKey = scope.getRandom().nextLong();
  }

  /** Calls {@code listener} with each incarnation that ends or stalls, or whose link changes. */
  public void addListener(Consumer<String> listener) {
    listeners.add(listener);
  }

  /** Calls {@code listener} with the lease of each peer that becomes a member. */
  public void addArrivalListener(Consumer<Lease> listener) {
    arrivalListeners.add(listener);
  }

  /** Calls {@code listener} with each new status of a member. */
  public void addStatusListener(Consumer<NodeStatus> listener) {
    addMemberStatusListener(member -> listener.accept(member.getStatus()));
  }

  void addMemberStatusListener(Consumer<Member> listener) {
    statusListeners.add(listener);
  }

  /** Calls {@code listener} with each peer that leaves the fleet without retiring. */
  public void addFenceListener(Consumer<Member> listener) {
    fenceListeners.add(listener);
  }

  /** Calls {@code listener} once with the ended lease of each member. */
  public void addDepartureListener(Consumer<Lease> listener) {
    addMemberDepartureListener((_, lease) -> listener.accept(lease));
  }

  /** Like {@link #addDepartureListener}, but also passes the member, which has its last status. */
  public void addMemberDepartureListener(BiConsumer<Member, Lease> listener) {
    departureListeners.add(listener);
  }

  /** Calls {@code listener} whenever a live incarnation of an excluded release is observed. */
  public void addExclusionListener(Consumer<String> listener) {
    exclusionListeners.add(listener);
  }

  /** Calls {@code listener} when {@link #isFinalizationKnown} becomes true. */
  public void addFinalizationListener(Runnable listener) {
    finalizationListeners.add(listener);
  }

  /**
   * Returns whether this node has learned that the cluster version is finalized. It may use format
   * 2 only once {@link LeaseKeeper#isFleetFinalized} is true as well.
   */
  public boolean isFinalizationKnown() {
    return finalizationKnown;
  }

  /** Notes that an object of the fleet has format 2. Older members remain until they are fenced. */
  public void observeFinalization() {
    if (!finalizationKnown) {
      finalizationKnown = true;
      listOlderMembers().forEach(member -> reportExclusion(member.getIncarnation()));
      finalizationListeners.forEach(Runnable::run);
    }
  }

  public List<Member> listOlderMembers() {
    return listMembers(member -> Releases.isOlder(member.lease));
  }

  /** Returns whether the release that wrote {@code lease} must not take part in the fleet. */
  boolean isExcluded(Lease lease) {
    return finalizationKnown ? Releases.isOlder(lease) : Releases.isUnsupported(lease);
  }

  private void reportExclusion(String incarnation) {
    exclusionListeners.forEach(listener -> listener.accept(incarnation));
  }

  public String getOwnIncarnation() {
    return ownIncarnation;
  }

  public Collection<Member> getMembers() {
    return members.values();
  }

  /** Returns the peers in the circular order of incarnation ids, starting after this node. */
  public Stream<Member> streamSuccessors() {
    return Streams.stream(
        Iterables.concat(
            ring.tailMap(ownIncarnation).values(), ring.headMap(ownIncarnation).values()));
  }

  /**
   * Returns the nearest responsive predecessor of {@code incarnation} in the ring, which may be
   * this node.
   */
  public String findMonitor(String incarnation) {
    Comparator<String> nearestFirst =
        Comparator.comparing((String other) -> other.compareTo(incarnation) > 0)
            .thenComparing(Comparator.reverseOrder());
    return Stream.concat(
            Stream.of(ownIncarnation),
            members.values().stream().filter(Member::isResponsive).map(Member::getIncarnation))
        .filter(other -> !other.equals(incarnation))
        .min(nearestFirst)
        .orElse(ownIncarnation);
  }

  Stream<Member> streamByIncarnation() {
    return ring.values().stream();
  }

  public List<Member> listMembers(Predicate<Member> filter) {
    return members.values().stream().filter(filter).toList();
  }

  /**
   * Lengthens the interval of a task that writes to the bucket in a large fleet, so that the
   * fleet's total rate levels off.
   */
  public Duration scaleInterval(Duration interval) {
    double factor =
        Math.clamp((double) members.size() / FULL_RATE_NODE_COUNT, 1, MAX_INTERVAL_FACTOR);
    return Duration.ofNanos((long) (factor * interval.toNanos()));
  }

  public @Nullable Member findMember(String incarnation) {
    return members.get(incarnation);
  }

  public boolean hasOtherAppVersion(String appVersion) {
    return members.values().stream()
        .anyMatch(member -> !member.lease.getAppVersion().equals(appVersion));
  }

  public Optional<Lease> findEndedLease(String incarnation) {
    return Optional.ofNullable(endedLeases.get(incarnation));
  }

  /** Returns when a peer last reported that it is draining. */
  public long getLastDrainNanos() {
    return lastDrainNanos;
  }

  /** Reads a lease from the bucket and merges it into this view. */
  public CompletableFuture<Versioned<Lease>> refreshLease(String incarnation, Priority priority) {
    return leases
        .readLease(incarnation, priority)
        .thenApply(lease -> {
          observeLease(lease.value());
          return lease;
        });
  }

  /**
   * Reads the lease of an incarnation that is not yet known. An unreadable lease leaves it unknown.
   */
  public CompletableFuture<Void> discoverIncarnation(String incarnation) {
    return discoverIncarnation(incarnation, Priority.DISCOVERY);
  }

  public CompletableFuture<Void> discoverIncarnation(String incarnation, Priority priority) {
    if (isKnown(incarnation)) {
      return completedFuture(null);
    }
    return discoveries.computeIfAbsent(
        incarnation,
        _ ->
            CorruptObjectException.handleWith(
                    Futures.discardResult(refreshLease(incarnation, priority)), _ -> {})
                .thenRun(() -> discoveries.keySet().remove(incarnation)));
  }

  /** Lists the fleet in the bucket, and reads the leases that are not yet known. */
  public CompletableFuture<Void> discoverListedIncarnations(Priority priority) {
    return leases
        .listIncarnations(priority)
        .thenCompose(listed -> Futures.runAll(listed, this::discoverIncarnation));
  }

  /**
   * Merges a lease that a peer has passed on, which may be older than one that this node has read.
   */
  public void addUnknownLease(Lease lease) {
    if (!isKnown(lease.getIncarnation())) {
      observeLease(lease);
    }
  }

  boolean isKnown(String incarnation) {
    return incarnation.equals(ownIncarnation)
        || members.containsKey(incarnation)
        || endedLeases.containsKey(incarnation);
  }

  public void observeLease(Lease lease) {
    String incarnation = lease.getIncarnation();
    Lease ended = endedLeases.get(incarnation);
    if (incarnation.equals(ownIncarnation)
        || (ended != null && ended.getStateValue() >= lease.getStateValue())) {
      return;
    }
    if (FormatVersion.isFormat2(lease)) {
      observeFinalization();
    }
    if (lease.getState() == LeaseState.LIVE && isExcluded(lease)) {
      reportExclusion(incarnation);
      return;
    }
    if (lease.getState() == LeaseState.LIVE) {
      Member member = members.computeIfAbsent(incarnation, _ -> new Member(lease));
      member.lease = Member.summarizeLease(lease);
      boolean arrived = ring.put(incarnation, member) == null;
      if (arrived) {
        arrivalListeners.forEach(listener -> listener.accept(lease));
      }
      return;
    }
    Member removed = members.remove(incarnation);
    ring.remove(incarnation);
    if (removed != null) {
      departureListeners.forEach(listener -> listener.accept(removed, lease));
    }
    endedLeases.put(incarnation, lease);
    if (endedLeases.size() > MAX_ENDED_LEASES) {
      endedLeases.pollFirstEntry();
    }
    if (removed != null && lease.getState() != LeaseState.RETIRED) {
      removed.abandonCalls("The peer is fenced");
      fenceListeners.forEach(listener -> listener.accept(removed));
    }
    notifyListeners(incarnation);
  }

  /**
   * Returns this node's position, from 0, in the rendezvous order of {@code key} among itself and
   * the peers that pass {@code filter}. Work that any node may do starts after a delay proportional
   * to the rank, so normally one node does it, and no node's failure prevents it.
   */
  public int computeRank(long key, Predicate<Member> filter) {
    return computeRank(key, filter, Integer.MAX_VALUE);
  }

  /** Returns the smaller of the rank and {@code limit}. A low limit makes this much cheaper. */
  public int computeRank(long key, Predicate<Member> filter, int limit) {
    return listOutranking(key, filter, limit).size();
  }

  /** Returns up to {@code limit} of the peers that pass {@code filter} and precede this node. */
  public List<Member> listOutranking(long key, Predicate<Member> filter, int limit) {
    long ownScore = computeScore(key, ownIncarnation);
    List<Member> outranking = new ArrayList<>();
    for (Member member : members.values()) {
      if (filter.test(member) && computeScore(key, member.getIncarnation()) > ownScore) {
        outranking.add(member);
        if (outranking.size() == limit) {
          break;
        }
      }
    }
    return outranking;
  }

  /** Returns whether the lease of {@code member} is still live, as far as this node knows. */
  public boolean isCurrent(Member member) {
    return member.equals(members.get(member.getIncarnation()));
  }

  /**
   * Returns the rendezvous score of {@code incarnation} for {@code key}. The highest has rank 0.
   */
  public static long computeScore(long key, String incarnation) {
    return Hashing.murmur3_32_fixed()
        .hashLong(key ^ ((long) incarnation.hashCode() << 32))
        .padToLong();
  }

  void recordStatus(Member member, NodeStatus status) {
    if (status.getSequence() > member.status.getSequence()) {
      // A drained node may run on for long, so only the drain itself counts as a deploy.
      if (status.getDraining() && !status.getShardsList().equals(member.status.getShardsList())) {
        lastDrainNanos = scope.readNanos();
      }
      if (status.getLeaseWriteId() != member.status.getLeaseWriteId()) {
        member.renewalSeenNanos = scope.readNanos();
      }
      if (status.getFormatVersion() >= FormatVersion.FORMAT_2) {
        observeFinalization();
      }
      member.status = status;
      member.introductionKey = status.getIntroductionKey();
      statusListeners.forEach(listener -> listener.accept(member));
      member.stalled =
          scope.hasElapsed(
              member.renewalSeenNanos,
              LeaseKeeper.OVERDUE_AGE.plusMillis(status.getLeaseExtensionMillis()));
      if (member.stalled) {
        notifyListeners(member.getIncarnation());
      }
    }
  }

  void reportLinkChange(Member member) {
    notifyListeners(member.getIncarnation());
  }

  private void notifyListeners(String incarnation) {
    listeners.forEach(listener -> listener.accept(incarnation));
  }
}
