package io.cellfleet.core.bucket;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.common.collect.Comparators;
import com.google.protobuf.Parser;
import io.cellfleet.core.async.TaskScope;
import io.cellfleet.core.proto.VersionMark;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Detects that a mutable object has been replaced by an earlier version of itself.
 *
 * <p>Invariant: a mark is written after the version that it names, and the object's versions only
 * increase. An object that is read after its mark and is below it is therefore damaged. No write
 * waits for its mark, and a missing or corrupt mark proves nothing.
 */
public final class VersionMarks<T> {
  private static final String PREFIX = "versions/";
  private static final Priority WRITE_PRIORITY = Priority.VERSION_MARK;
  private static final Comparator<VersionMark> ORDER =
      Comparator.comparingInt(VersionMark::getState)
          .thenComparingLong(VersionMark::getGeneration)
          .thenComparingLong(VersionMark::getSequence);

  private final TaskScope scope;
  private final Bucket bucket;
  private final Parser<T> parser;
  private final Function<T, VersionMark> getVersion;

  /** The marks as this node last read or wrote them, by the key of their object. */
  private final Map<String, Versioned<VersionMark>> storedMarks = new HashMap<>();

  /** The latest version of each object whose mark is being written. */
  private final Map<String, VersionMark> pendingVersions = new HashMap<>();

  public VersionMarks(
      TaskScope scope, Bucket bucket, Parser<T> parser, Function<T, VersionMark> getVersion) {
    this.scope = scope;
    this.bucket = bucket;
    this.parser = parser;
    this.getVersion = getVersion;
  }

  public boolean hasPendingWrites() {
    return !pendingVersions.isEmpty();
  }

  /** Records in the background that the object with {@code key} has had {@code value}. */
  public void raiseMark(String key, T value) {
    VersionMark version = getVersion.apply(value);
    VersionMark pending = pendingVersions.get(key);
    Versioned<VersionMark> stored = storedMarks.get(key);
    if (pending != null) {
      pendingVersions.put(key, Comparators.max(pending, version, ORDER));
    } else if (isAbove(version, stored)) {
      pendingVersions.put(key, version);
      CompletableFuture<Optional<Versioned<VersionMark>>> known =
          stored == null ? findMark(key, WRITE_PRIORITY) : completedFuture(Optional.of(stored));
      scope.spawn(
          CorruptObjectException.recoverWith(
              known.thenCompose(mark -> writePendingVersion(key, mark.orElse(null))),
              _ -> discardMark(key)));
    }
  }

  /**
   * Returns the result of {@code read}, or fails with {@link CorruptObjectException} if the object
   * with {@code key} is below its mark. Reads the mark concurrently.
   */
  public CompletableFuture<Versioned<T>> verifyVersion(
      String key, CompletableFuture<Versioned<T>> read, Priority priority) {
    CompletableFuture<VersionMark> readMark =
        CorruptObjectException.recoverWith(
                findMark(key, priority), _ -> completedFuture(Optional.empty()))
            .thenApply(mark -> mark.map(Versioned::value).orElse(VersionMark.getDefaultInstance()));
    return read.thenCompose(object ->
        readMark.thenCompose(mark ->
            isBelow(object, mark)
                ? requireCurrentVersion(key, mark, priority).thenApply(_ -> object)
                : completedFuture(object)));
  }

  /** The first read may have preceded the write that {@code mark} names. */
  private CompletableFuture<Void> requireCurrentVersion(
      String key, VersionMark mark, Priority priority) {
    return bucket
        .read(key, parser, priority)
        .thenAccept(current -> {
          if (isBelow(current, mark)) {
            throw new CorruptObjectException(
                key,
                "is an earlier version than the one that key=%s names".formatted(PREFIX + key));
          }
        });
  }

  private CompletableFuture<Void> writePendingVersion(
      String key, @Nullable Versioned<VersionMark> stored) {
    VersionMark version = requireNonNull(pendingVersions.get(key));
    if (!isAbove(version, stored)) {
      pendingVersions.remove(key);
      storedMarks.put(key, requireNonNull(stored));
      return completedFuture(null);
    }
    return bucket
        .compareAndSet(
            PREFIX + key,
            stored == null ? null : stored.etag(),
            version.toBuilder().setWriteId(scope.getRandom().nextLong()).build(),
            VersionMark.parser(),
            WRITE_PRIORITY)
        .thenCompose(result -> writePendingVersion(key, result.current()));
  }

  /** The object's next write creates the mark again. */
  private CompletableFuture<Void> discardMark(String key) {
    storedMarks.remove(key);
    return bucket.deleteKeys(List.of(PREFIX + key)).thenRun(() -> pendingVersions.remove(key));
  }

  private CompletableFuture<Optional<Versioned<VersionMark>>> findMark(
      String key, Priority priority) {
    return bucket.find(PREFIX + key, VersionMark.parser(), priority);
  }

  private boolean isBelow(Versioned<T> object, VersionMark mark) {
    return ORDER.compare(getVersion.apply(object.value()), mark) < 0;
  }

  private static boolean isAbove(VersionMark version, @Nullable Versioned<VersionMark> mark) {
    return ORDER.compare(version, mark == null ? VersionMark.getDefaultInstance() : mark.value())
        > 0;
  }
}
