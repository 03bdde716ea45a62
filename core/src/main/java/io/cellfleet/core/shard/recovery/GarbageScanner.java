package io.cellfleet.core.shard.recovery;

import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.common.collect.ListMultimap;
import com.google.common.collect.MultimapBuilder;
import io.cellfleet.core.base.async.Futures;
import io.cellfleet.core.base.async.WeightedSemaphore;
import io.cellfleet.core.spi.StoreRequest;
import io.cellfleet.core.storage.bucket.Bucket;
import io.cellfleet.core.storage.bucket.CorruptObjectException;
import io.cellfleet.core.storage.bucket.Priority;
import io.cellfleet.core.storage.lease.LeaseStore;
import io.cellfleet.core.storage.segment.LogGarbage;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * Lists one top-level prefix cyclically, and deletes the objects that their incarnation's lease
 * shows to be garbage. This finds a PUT that has arrived again after its object's deletion, however
 * late.
 *
 * <p>A round requests at most {@code MAX_PAGE_COUNT} pages, and the next round continues there. Its
 * cost is therefore bounded, also in a versioned bucket with a delete marker for every segment.
 *
 * <p>Not thread-safe. The node's event loop owns each instance.
 */
final class GarbageScanner {
  private static final int MAX_PAGE_COUNT = 32;

  private final Bucket bucket;
  private final LeaseStore leases;
  private final StoreRequest.ListKeys firstRequest;
  private StoreRequest.ListKeys nextRequest;

  GarbageScanner(Bucket bucket, LeaseStore leases, String prefix) {
    this.bucket = bucket;
    this.leases = leases;
    this.firstRequest = new StoreRequest.ListKeys(prefix, "");
    this.nextRequest = firstRequest;
  }

  CompletableFuture<Void> runRound() {
    ListMultimap<String, String> keysByIncarnation =
        MultimapBuilder.linkedHashKeys().arrayListValues().build();
    var oneAtATime = new WeightedSemaphore(1);
    return listPages(MAX_PAGE_COUNT, keysByIncarnation)
        .thenCompose(_ -> leases.listIncarnations(Priority.SWEEP))
        .thenCompose(members ->
            Futures.runAll(
                List.copyOf(keysByIncarnation.keySet()),
                incarnation ->
                    oneAtATime.submit(
                        1,
                        () ->
                            deleteGarbage(
                                incarnation,
                                keysByIncarnation.get(incarnation),
                                /* cleanupEnded= */ !members.contains(incarnation)))));
  }

  private CompletableFuture<Void> listPages(
      int pageCount, ListMultimap<String, String> keysByIncarnation) {
    return bucket
        .listPage(nextRequest, Priority.SWEEP)
        .thenCompose(page -> {
          for (String key : page.keys()) {
            LogGarbage.findIncarnation(key)
                .ifPresent(incarnation -> keysByIncarnation.put(incarnation, key));
          }
          nextRequest = page.isTruncated() ? firstRequest.continueAfter(page) : firstRequest;
          return page.isTruncated() && pageCount > 1
              ? listPages(pageCount - 1, keysByIncarnation)
              : completedFuture(null);
        });
  }

  /** A damaged or missing lease keeps all objects of its incarnation. */
  private CompletableFuture<Void> deleteGarbage(
      String incarnation, List<String> keys, boolean cleanupEnded) {
    return CorruptObjectException.handleWith(
        leases
            .readLease(incarnation, Priority.GARBAGE_COLLECTION)
            .thenCompose(lease ->
                bucket.deleteKeys(
                    keys.stream()
                        .filter(key -> LogGarbage.isGarbage(key, lease.value(), cleanupEnded))
                        .toList())),
        _ -> {});
  }
}
