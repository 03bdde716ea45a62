package io.cellfleet.core.storage.bucket;

import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.common.collect.Lists;
import com.google.protobuf.ByteString;
import com.google.protobuf.MessageLite;
import com.google.protobuf.Parser;
import io.cellfleet.core.base.async.Counters;
import io.cellfleet.core.base.async.Futures;
import io.cellfleet.core.base.async.TaskScope;
import io.cellfleet.core.base.time.EpochClock;
import io.cellfleet.core.base.time.StoreClock;
import io.cellfleet.core.spi.ObjectStore;
import io.cellfleet.core.spi.StoreRequest;
import io.cellfleet.core.spi.StoreResult;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The bucket as the protocol uses it: framed messages, and operations that retry until their
 * outcome is definite. A future fails only with {@link CorruptObjectException}.
 */
public final class Bucket {
  /**
   * A write is assumed to take effect within this time or never. Only the erasure of deleted data
   * relies on that assumption; no safety property does.
   */
  public static final Duration MAX_WRITE_DELAY = Duration.ofMinutes(5);

  /** Each key counts against the store's write rate, so a large batch would throttle commits. */
  static final int DELETE_BATCH_SIZE = 25;

  private static final Duration WRITER_THROTTLE_TTL = Duration.ofSeconds(5);
  private static final int THROTTLED_INTERVAL_FACTOR = 4;

  private final TaskScope scope;
  private final StoreClock clock;
  private final RequestSender sender;
  private final RangeReader ranges;
  private final String location;

  private long writerThrottleNanos;

  /** Creates a bucket that has no name, such as a simulated one. */
  public Bucket(TaskScope scope, ObjectStore store, StoreClock clock, Counters counters) {
    this(scope, store, clock, counters, /* location= */ "");
  }

  public Bucket(
      TaskScope scope, ObjectStore store, StoreClock clock, Counters counters, String location) {
    this.location = location;
    this.scope = scope;
    this.clock = clock;
    this.sender = new RequestSender(scope, store, clock, counters);
    this.ranges = new RangeReader(scope, sender);
  }

  /**
   * Until {@code operation} completes, a range read whose key satisfies {@code isBlocking} is
   * reported as unreadable after about a second of failures, instead of 15 s.
   */
  public <T> CompletableFuture<T> limitRetries(
      CompletableFuture<T> operation, Predicate<String> isBlocking) {
    return ranges.limitRetries(operation, isBlocking);
  }

  /** Returns the bucket's name and prefix, or an empty string if it has no name. */
  public String getLocation() {
    return location;
  }

  /** Returns the layer below, for a caller that decides itself which results to retry. */
  public RequestSender getSender() {
    return sender;
  }

  /** Returns a lower bound of the current time, derived from the store's responses so far. */
  public long getEarliestSeconds() {
    return clock.getEarliestSeconds();
  }

  /** See {@link StoreClock#getEpochSeconds}. */
  public long getEpochSeconds() {
    return clock.getEpochSeconds();
  }

  public EpochClock getEpochClock() {
    return clock.getEpochClock();
  }

  /** Returns whether the store has recently throttled a write of this node. */
  public boolean isThrottled() {
    return sender.isWriteThrottled();
  }

  /** Notes that a log's writer is throttled, which a node with few writes might not notice. */
  public void recordWriterThrottle() {
    writerThrottleNanos = scope.readNanos();
  }

  /**
   * Returns whether the store has recently throttled a write of this node or of its log's writer.
   */
  public boolean isFleetThrottled() {
    return isThrottled() || !scope.hasElapsed(writerThrottleNanos, WRITER_THROTTLE_TTL);
  }

  /** Lengthens the {@code interval} of background work while commits are short of writes. */
  public Duration stretchInterval(Duration interval) {
    return isFleetThrottled() ? interval.multipliedBy(THROTTLED_INTERVAL_FACTOR) : interval;
  }

  public boolean isReadThrottled() {
    return sender.isReadThrottled();
  }

  /** Returns whether requests have recently been slow, as when the store is short of bandwidth. */
  public boolean isCongested() {
    return sender.isCongested();
  }

  /** Reads an object that may be absent. */
  public <T> CompletableFuture<Optional<Versioned<T>>> find(
      String key, Parser<T> parser, Priority priority) {
    return find(key, parser, 0, priority);
  }

  /** Reads an object of about {@code expectedBytes} that may be absent. */
  public <T> CompletableFuture<Optional<Versioned<T>>> find(
      String key, Parser<T> parser, long expectedBytes, Priority priority) {
    return sender
        .sendWithRetries(
            new RequestSender.Operation(
                new StoreRequest.Get(key), expectedBytes, priority, RequestSender::isIndefinite))
        .thenApply(result ->
            result instanceof StoreResult.Found found
                ? Optional.of(
                    new Versioned<>(Frames.decode(key, found.body(), parser), found.etag()))
                : Optional.empty());
  }

  /** Reads an object that must exist. */
  public <T> CompletableFuture<Versioned<T>> read(String key, Parser<T> parser, Priority priority) {
    return find(key, parser, priority)
        .thenApply(found -> found.orElseThrow(() -> new CorruptObjectException(key, "is missing")));
  }

  /** Reads an object that must exist, for a caller that decodes it off the event loop. */
  public CompletableFuture<ByteString> readBytes(String key, Priority priority) {
    return sender
        .sendUntilDefinite(new StoreRequest.Get(key), priority)
        .thenApply(result -> {
          if (!(result instanceof StoreResult.Found found)) {
            throw new CorruptObjectException(key, "is missing");
          }
          return found.body();
        });
  }

  /** Reads a byte range of a layer, which must exist. An unreadable layer counts as corrupt. */
  public CompletableFuture<ByteString> readRange(
      String key, long offset, int length, Priority priority) {
    return ranges
        .readRange(new StoreRequest.GetRange(key, offset, length), priority)
        .thenApply(result -> {
          if (!(result instanceof StoreResult.Found found)) {
            throw new CorruptObjectException(key, "is missing");
          }
          if (found.body().size() != length) {
            throw new CorruptObjectException(
                key,
                "has %d bytes at offset=%d, expected %d"
                    .formatted(found.body().size(), offset, length));
          }
          return found.body();
        });
  }

  /**
   * Creates an object whose key nobody else writes, so that a 412 means an earlier attempt
   * succeeded.
   */
  public CompletableFuture<Void> createUnique(String key, ByteString body, Priority priority) {
    return Futures.discardResult(createIfAbsent(key, body, priority));
  }

  /** Returns false if the key was taken, possibly by an earlier attempt of this write. */
  public CompletableFuture<Boolean> createIfAbsent(String key, ByteString body, Priority priority) {
    return sender
        .sendWithRetries(
            new StoreRequest.Create(key, body),
            priority,
            result ->
                !(result instanceof StoreResult.Stored
                    || result instanceof StoreResult.PreconditionFailed))
        .thenApply(StoreResult.Stored.class::isInstance);
  }

  /**
   * Writes {@code value} if the object has {@code expectedEtag}, or is absent when that is null.
   *
   * <p>A 412 may answer a retry of an attempt that succeeded, so the object is read and compared.
   * The write id in each mutable object makes equal content mean the same write.
   */
  public <T extends MessageLite> CompletableFuture<CasResult<T>> compareAndSet(
      String key, @Nullable String expectedEtag, T value, Parser<T> parser, Priority priority) {
    ByteString body = Frames.encode(key, value);
    StoreRequest request =
        expectedEtag == null
            ? new StoreRequest.Create(key, body)
            : new StoreRequest.Replace(key, body, expectedEtag);
    return sender
        .sendUntilDefinite(request, priority)
        .thenCompose(result -> {
          if (result instanceof StoreResult.Stored stored) {
            return completedFuture(new CasResult.Applied<>(new Versioned<>(value, stored.etag())));
          }
          return read(key, parser, priority)
              .thenCompose(current -> {
                if (current.etag().equals(expectedEtag)) {
                  // The object is unchanged, so a delayed attempt could still take effect.
                  return compareAndSet(key, expectedEtag, value, parser, priority);
                }
                return completedFuture(
                    current.value().equals(value)
                        ? new CasResult.Applied<>(current)
                        : new CasResult.Conflict<>(current));
              });
        });
  }

  /**
   * Lists every key with {@code prefix} that follows {@code startAfter}. The result is no snapshot.
   */
  public CompletableFuture<List<String>> listKeys(
      String prefix, String startAfter, Priority priority) {
    return createListing(prefix, startAfter, priority).collectKeys();
  }

  /** Like {@link #listKeys}, but has no result if that takes over {@code maxPageCount} pages. */
  public CompletableFuture<Optional<List<String>>> listKeysWithin(
      int maxPageCount, String prefix, String startAfter, Priority priority) {
    return createListing(prefix, startAfter, priority).collectKeysWithin(maxPageCount);
  }

  /** Requests one page of a listing, for a caller that spreads the listing over time. */
  public CompletableFuture<StoreResult.Listed> listPage(
      StoreRequest.ListKeys request, Priority priority) {
    return sender.sendUntilDefinite(request, priority).thenApply(StoreResult.Listed.class::cast);
  }

  private Listing createListing(String prefix, String startAfter, Priority priority) {
    return new Listing(
        scope, sender, new StoreRequest.ListKeys(prefix, startAfter), Integer.MAX_VALUE, priority);
  }

  /** Lists the lowest keys with {@code prefix}, in whole pages, until it has {@code minCount}. */
  public CompletableFuture<List<String>> listFirstKeys(
      String prefix, int minCount, Priority priority) {
    return new Listing(scope, sender, new StoreRequest.ListKeys(prefix, ""), minCount, priority)
        .collectKeys();
  }

  public CompletableFuture<Boolean> containsPrefix(String prefix, Priority priority) {
    return listFirstKeys(prefix, 1, priority).thenApply(keys -> !keys.isEmpty());
  }

  /** Deletes {@code keys} in small batches, one at a time. */
  public CompletableFuture<Void> deleteKeys(List<String> keys) {
    CompletableFuture<?> deletion = completedFuture(null);
    for (List<String> batch : Lists.partition(keys, DELETE_BATCH_SIZE)) {
      deletion =
          deletion.thenCompose(
              _ -> sender.sendUntilDefinite(new StoreRequest.Delete(batch), Priority.DELETION));
    }
    return Futures.discardResult(deletion);
  }

  /** Deletes one batch of {@code keys}, or returns false if the store throttles it. */
  CompletableFuture<Boolean> deleteUnlessThrottled(List<String> keys) {
    return keys.isEmpty()
        ? completedFuture(true)
        : sender
            .sendWithRetries(
                new StoreRequest.Delete(keys),
                Priority.DELETION,
                result ->
                    RequestSender.isIndefinite(result)
                        && !(result instanceof StoreResult.Throttled))
            .thenApply(StoreResult.Deleted.class::isInstance);
  }

  /** See {@link StoreClock#getDateSeconds}. */
  public long getDateSeconds() {
    return clock.getDateSeconds();
  }
}
