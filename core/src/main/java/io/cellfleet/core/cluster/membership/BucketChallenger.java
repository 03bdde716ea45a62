package io.cellfleet.core.cluster.membership;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.cellfleet.core.base.async.Futures;
import io.cellfleet.core.base.async.TaskScope;
import io.cellfleet.core.base.async.WeightedSemaphore;
import io.cellfleet.core.proto.BucketChallenge;
import io.cellfleet.core.proto.BucketChallengeResult;
import io.cellfleet.core.proto.Lease;
import io.cellfleet.core.proto.PeerResponse;
import io.cellfleet.core.proto.RaceEntry;
import io.cellfleet.core.storage.bucket.Bucket;
import io.cellfleet.core.storage.bucket.CasResult;
import io.cellfleet.core.storage.bucket.CorruptObjectException;
import io.cellfleet.core.storage.bucket.Priority;
import java.time.Duration;
import java.util.HexFormat;
import java.util.List;
import java.util.NavigableSet;
import java.util.Optional;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Tells a peer that uses this node's bucket from one whose bucket is synchronized with it. Whatever
 * can be read can have been copied, so both nodes create one new key at the same time, each only if
 * it is absent. Two successes prove two buckets. One success can also mean that a copy was faster
 * than the difference between the two writes, so races repeat, with the winner delayed, until each
 * side has won at nearly the same delay. The first races run concurrently, and usually suffice.
 *
 * <p>Invariant: each of {@code tokens} is that of a node on this bucket. Proven peers share their
 * lowest token, so a node races with about one peer in its lifetime.
 */
public final class BucketChallenger {
  private static final Logger logger = LoggerFactory.getLogger(BucketChallenger.class);

  /** The timeout of a challenge, whose answer may wait for the store. */
  static final Duration TIMEOUT = Duration.ofSeconds(3);

  /** The difference between the delays at which each side must have won. */
  private static final long DELAY_RESOLUTION_MILLIS = 50;

  /** A node that loses to a peer with this delay is too slow for any further race to show more. */
  private static final long MAX_DELAY_MILLIS = 1_600;

  /** Ascending, in steps of {@link #DELAY_RESOLUTION_MILLIS}. */
  private static final List<Long> FIRST_DELAYS_MILLIS =
      List.of(-DELAY_RESOLUTION_MILLIS, 0L, DELAY_RESOLUTION_MILLIS);

  /** The outcome of a race that exactly one side has won. */
  private record RaceResult(boolean isWon, String peerToken) {}

  private final TaskScope scope;
  private final Bucket bucket;
  private final NavigableSet<String> tokens = new TreeSet<>();

  /**
   * Races with one peer at a time. That adds the peer's token to {@code tokens}, and the waiting
   * peers usually have the same token, so they then need no race.
   */
  private final WeightedSemaphore races = new WeightedSemaphore(1);

  public BucketChallenger(TaskScope scope, Bucket bucket, Lease ownLease) {
    this.scope = scope;
    this.bucket = bucket;
    // The token starts with the start date, so a node that starts later never has the lowest token
    // and does not change that of a running fleet.
    tokens.add(
        HexFormat.of().toHexDigits(ownLease.getStartDateSeconds()) + ownLease.getIncarnation());
  }

  public String getToken() {
    return tokens.first();
  }

  /** Adds the token of a proven peer. */
  public void addToken(String token) {
    tokens.add(token);
  }

  public CompletableFuture<BucketChallengeResult> answerChallenge(BucketChallenge challenge) {
    return (challenge.hasRaceId() ? tryCreate(challenge.getRaceId()) : completedFuture(false))
        .thenApply(created ->
            BucketChallengeResult.newBuilder()
                .setBucketToken(getToken())
                .setCreated(created)
                .build());
  }

  /**
   * Returns whether {@code peer} uses this bucket, and marks it as foreign if it does not.
   *
   * @param call sends a challenge to the peer, and returns its response if it answered
   */
  CompletableFuture<Boolean> verifyPeer(
      Member peer, Function<BucketChallenge, CompletableFuture<Optional<PeerResponse>>> call) {
    long startNanos = scope.readNanos();
    Supplier<CompletableFuture<Boolean>> raceIfNeeded =
        () ->
            peer.proven || scope.hasElapsed(startNanos, TIMEOUT)
                ? completedFuture(peer.proven)
                : compareTokens(
                    call,
                    () ->
                        searchDelay(
                            peer, call, FIRST_DELAYS_MILLIS, -MAX_DELAY_MILLIS, MAX_DELAY_MILLIS));
    return compareTokens(
        call, () -> scope.limitWait(races.submit(1, raceIfNeeded), TIMEOUT, false));
  }

  private CompletableFuture<Boolean> compareTokens(
      Function<BucketChallenge, CompletableFuture<Optional<PeerResponse>>> call,
      Supplier<CompletableFuture<Boolean>> ifDifferent) {
    return call.apply(BucketChallenge.getDefaultInstance())
        .thenCompose(response -> {
          if (response.filter(PeerResponse::hasBucketChallenge).isEmpty()) {
            return completedFuture(false);
          }
          return tokens.contains(response.get().getBucketChallenge().getBucketToken())
              ? completedFuture(true)
              : ifDifferent.get();
        });
  }

  /**
   * Searches for the delay at which the winner changes, beginning with a race for each of {@code
   * delaysMillis}.
   *
   * @param wonMillis the highest delay with which this node has won
   * @param lostMillis the lowest delay with which it has lost
   */
  private CompletableFuture<Boolean> searchDelay(
      Member peer,
      Function<BucketChallenge, CompletableFuture<Optional<PeerResponse>>> call,
      List<Long> delaysMillis,
      long wonMillis,
      long lostMillis) {
    return Futures.mapAll(delaysMillis, delayMillis -> runRace(peer, call, delayMillis))
        .thenCompose(outcomes -> {
          List<RaceResult> results = outcomes.stream().flatMap(Optional::stream).toList();
          if (results.size() < outcomes.size()) {
            return completedFuture(false);
          }
          long lowMillis = wonMillis;
          long highMillis = lostMillis;
          for (int index = 0; index < results.size(); index++) {
            if (results.get(index).isWon()) {
              lowMillis = Math.max(lowMillis, delaysMillis.get(index));
            } else {
              highMillis = Math.min(highMillis, delaysMillis.get(index));
            }
          }
          if (highMillis - lowMillis > DELAY_RESOLUTION_MILLIS) {
            return searchDelay(
                peer, call, List.of(selectDelay(lowMillis, highMillis)), lowMillis, highMillis);
          }
          addToken(results.getLast().peerToken());
          return completedFuture(true);
        });
  }

  /**
   * Returns nothing unless exactly one side wins, and refuses {@code peer} if both do.
   *
   * @param delayMillis by how much this node writes after the peer; negative if it writes first
   */
  private CompletableFuture<Optional<RaceResult>> runRace(
      Member peer,
      Function<BucketChallenge, CompletableFuture<Optional<PeerResponse>>> call,
      long delayMillis) {
    long raceId = scope.getRandom().nextLong();
    CompletableFuture<Optional<PeerResponse>> answer =
        scope
            .sleep(Duration.ofMillis(Math.max(0, -delayMillis)))
            .thenCompose(_ -> call.apply(BucketChallenge.newBuilder().setRaceId(raceId).build()));
    return scope
        .sleep(Duration.ofMillis(Math.max(0, delayMillis)))
        .thenCompose(_ -> tryCreate(raceId))
        .thenCombine(
            answer,
            (created, response) -> {
              scope.spawn(bucket.deleteKeys(List.of(getKey(raceId))));
              if (response.isEmpty() || !response.get().hasBucketChallenge()) {
                return Optional.empty();
              }
              BucketChallengeResult result = response.get().getBucketChallenge();
              if (created && result.getCreated()) {
                refusePeer(peer);
              }
              return created == result.getCreated()
                  ? Optional.empty()
                  : Optional.of(new RaceResult(created, result.getBucketToken()));
            });
  }

  /** Doubles the delay until the winner changes, and then bisects. */
  private static long selectDelay(long wonMillis, long lostMillis) {
    long maxStepMillis =
        Math.max(DELAY_RESOLUTION_MILLIS, Math.min(Math.abs(wonMillis), Math.abs(lostMillis)));
    long stepMillis = Math.min(maxStepMillis, (lostMillis - wonMillis) / 2);
    return wonMillis >= 0 ? wonMillis + stepMillis : lostMillis - stepMillis;
  }

  private static void refusePeer(Member peer) {
    if (peer.foreign) {
      return;
    }
    logger.error(
        "Refusing node {}, which uses another bucket although its lease is in this one; stop the synchronization of the two buckets",
        peer);
    peer.foreign = true;
    peer.proven = false;
  }

  /** The object is missing after a conflict if the challenger has given up and deleted it. */
  private CompletableFuture<Boolean> tryCreate(long raceId) {
    RaceEntry entry = RaceEntry.newBuilder().setWriteId(scope.getRandom().nextLong()).build();
    return CorruptObjectException.recoverWith(
        bucket
            .compareAndSet(
                getKey(raceId),
                /* expectedEtag= */ null,
                entry,
                RaceEntry.parser(),
                Priority.OWNERSHIP)
            .thenApply(CasResult.Applied.class::isInstance),
        _ -> completedFuture(false));
  }

  private static String getKey(long raceId) {
    return "probes/" + HexFormat.of().toHexDigits(raceId);
  }
}
