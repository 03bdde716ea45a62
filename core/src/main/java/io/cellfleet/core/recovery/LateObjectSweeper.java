package io.cellfleet.core.recovery;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.cellfleet.core.async.ConcurrencyLimiter;
import io.cellfleet.core.async.Futures;
import io.cellfleet.core.async.TaskScope;
import io.cellfleet.core.bucket.Bucket;
import io.cellfleet.core.bucket.CorruptObjectException;
import io.cellfleet.core.bucket.Priority;
import io.cellfleet.core.lease.LeaseStore;
import io.cellfleet.core.log.LogKeys;
import io.cellfleet.core.membership.Member;
import io.cellfleet.core.membership.Membership;
import io.cellfleet.core.proto.Lease;
import io.cellfleet.core.proto.LeaseState;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Deletes the segments and roll-ups that a delayed write has created after the cleanup of their
 * incarnation, since they may hold a deleted cell's bytes. One node of the fleet does this.
 */
public final class LateObjectSweeper {
  private static final Duration SWEEP_INTERVAL = Duration.ofMinutes(4);
  private static final Priority PRIORITY = Priority.GARBAGE_COLLECTION;
  private static final Pattern KEY = Pattern.compile("(?:logs|records)/([0-9a-f]{16})[-/].*");

  private final Bucket bucket;
  private final LeaseStore leases;
  private final Membership membership;

  /** Seals stay for ever, so an incarnation is checked again only if its number of keys changes. */
  private final Map<String, Integer> sweptKeyCounts = new HashMap<>();

  public LateObjectSweeper(Bucket bucket, LeaseStore leases, Membership membership) {
    this.membership = membership;
    this.bucket = bucket;
    this.leases = leases;
  }

  public void startSweeping(TaskScope scope) {
    scope.repeatSequentially(
        SWEEP_INTERVAL,
        () ->
            membership.computeRank(0, Member::isReachable) > 0
                ? completedFuture(null)
                : sweepBucket());
  }

  private CompletableFuture<Void> sweepBucket() {
    var oneAtATime = new ConcurrencyLimiter(1);
    return Futures.flatMapAll(
            List.of("logs/", "records/"), prefix -> bucket.listKeys(prefix, "", PRIORITY))
        .thenCompose(keys -> {
          Map<String, List<String>> keysByIncarnation = new TreeMap<>();
          keys.stream()
              .map(KEY::matcher)
              .filter(Matcher::matches)
              .forEach(key ->
                  keysByIncarnation
                      .computeIfAbsent(key.group(1), _ -> new ArrayList<>())
                      .add(key.group()));
          return Futures.runAll(
              List.copyOf(keysByIncarnation.entrySet()),
              entry -> oneAtATime.submit(1, () -> sweepKeys(entry.getKey(), entry.getValue())));
        });
  }

  private CompletableFuture<Void> sweepKeys(String incarnation, List<String> keys) {
    if (membership.findMember(incarnation) != null
        || sweptKeyCounts.getOrDefault(incarnation, 0) == keys.size()) {
      return completedFuture(null);
    }
    return CorruptObjectException.handleWith(
        leases
            .readLease(incarnation, PRIORITY)
            .thenCompose(lease -> {
              List<String> garbage =
                  keys.stream().filter(key -> isGarbage(key, lease.value())).toList();
              if (lease.value().getState() == LeaseState.RETIRED) {
                sweptKeyCounts.put(incarnation, keys.size() - garbage.size());
              }
              return bucket.deleteKeys(garbage);
            }),
        _ -> {});
  }

  private static boolean isGarbage(String key, Lease lease) {
    return lease.getState() == LeaseState.RETIRED
        && (key.startsWith(LogKeys.getRecordPrefix(lease.getIncarnation()))
            || lease.getWrittenLogsList().stream()
                .anyMatch(log -> LogKeys.isAtOrBelowFloor(key, log)));
  }
}
