package io.cellfleet.core.storage.bucket;

import static java.util.Objects.requireNonNullElseGet;
import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.protobuf.Parser;
import io.cellfleet.core.base.async.TaskScope;
import io.cellfleet.core.proto.VersionMark;
import java.time.Duration;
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
 * increase. An object that is read after its mark and is below it is therefore damaged. Nothing
 * that only a later version can recover is acknowledged or discarded before that version has its
 * mark, unless that is unreadable. A missing or corrupt mark proves nothing.
 */
public final class VersionMarks<T> {
  private static final String PREFIX = "versions/";

  /**
   * A writer goes on without its mark if that is unreadable for this long after the object's write.
   */
  private static final Duration READ_TIMEOUT = Duration.ofSeconds(2);

  /** A claim raises the mark that it has verified within this time. */
  private static final Duration VERIFIED_MARK_TTL = Duration.ofSeconds(2);

  private static final Comparator<VersionMark> ORDER =
      Comparator.comparingInt(VersionMark::getState)
          .thenComparingLong(VersionMark::getGeneration)
          .thenComparingLong(VersionMark::getSequence)
          .thenComparingInt(VersionMark::getPreparationCount);

  private final TaskScope scope;
  private final Bucket bucket;
  private final Parser<T> parser;
  private final Function<T, VersionMark> getVersion;

  /**
   * The reads that have timed out, by the key of their object. Later writes share their retries.
   */
  private final Map<String, CompletableFuture<Optional<Versioned<VersionMark>>>> slowReads =
      new HashMap<>();

  /**
   * The marks that {@link #verifyVersion} has just read. An outdated one only causes a conflict.
   */
  private final Map<String, Versioned<VersionMark>> verifiedMarks = new HashMap<>();

  public VersionMarks(
      TaskScope scope, Bucket bucket, Parser<T> parser, Function<T, VersionMark> getVersion) {
    this.scope = scope;
    this.bucket = bucket;
    this.parser = parser;
    this.getVersion = getVersion;
  }

  /**
   * Completes once the mark names at least the result of {@code stored}, a value that the object
   * with {@code key} has had. Reads the mark concurrently, unless {@link #verifyVersion} has just
   * done so. If that read exceeds {@link #READ_TIMEOUT}, the mark is raised in the background.
   */
  public CompletableFuture<Void> raiseMark(
      String key, CompletableFuture<T> stored, Priority priority) {
    Versioned<VersionMark> verified = verifiedMarks.remove(key);
    if (verified == null) {
      return readAndRaiseMark(key, stored, priority);
    }
    return stored
        .thenApply(getVersion)
        .thenCompose(version ->
            isAbove(version, verified)
                ? CorruptObjectException.recoverWith(
                    writeMark(key, version, verified, priority),
                    _ -> replaceMark(key, version, priority))
                : readAndRaiseMark(key, stored, priority));
  }

  private CompletableFuture<Void> readAndRaiseMark(
      String key, CompletableFuture<T> stored, Priority priority) {
    CompletableFuture<Optional<Versioned<VersionMark>>> readMark =
        requireNonNullElseGet(slowReads.get(key), () -> findMark(key, priority));
    return stored
        .thenApply(getVersion)
        .thenCompose(version -> {
          CompletableFuture<Void> raised =
              CorruptObjectException.recoverWith(
                  readMark.thenCompose(
                      mark -> writeMark(key, version, mark.orElse(null), priority)),
                  _ -> replaceMark(key, version, priority));
          return scope
              .limitWait(readMark.handle((_, _) -> true), READ_TIMEOUT, false)
              .thenCompose(isRead -> {
                if (isRead) {
                  return raised;
                }
                slowReads.put(key, readMark);
                scope.spawn(
                    readMark
                        .handle((_, _) -> slowReads.remove(key, readMark))
                        .thenCompose(_ -> raised));
                return completedFuture(null);
              });
        });
  }

  private CompletableFuture<Void> replaceMark(String key, VersionMark version, Priority priority) {
    return bucket
        .deleteKeys(List.of(PREFIX + key))
        .thenCompose(_ ->
            CorruptObjectException.recoverWith(
                writeMark(key, version, null, priority), _ -> replaceMark(key, version, priority)));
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
            .thenApply(mark -> {
              mark.ifPresent(found -> retainMark(key, found));
              return mark.map(Versioned::value).orElse(VersionMark.getDefaultInstance());
            });
    return read.thenCompose(object ->
        readMark.thenCompose(mark ->
            isBelow(object, mark)
                ? requireCurrentVersion(key, mark, priority).thenApply(_ -> object)
                : completedFuture(object)));
  }

  /**
   * Reads the object {@code key} again, and fails if it is still below {@code mark}. The first read
   * ran concurrently with that of the mark, so it may have preceded the write that {@code mark}
   * names.
   */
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

  private void retainMark(String key, Versioned<VersionMark> mark) {
    verifiedMarks.put(key, mark);
    scope.schedule(VERIFIED_MARK_TTL, () -> verifiedMarks.remove(key, mark));
  }

  private CompletableFuture<Void> writeMark(
      String key, VersionMark version, @Nullable Versioned<VersionMark> stored, Priority priority) {
    if (!isAbove(version, stored)) {
      return completedFuture(null);
    }
    return bucket
        .compareAndSet(
            PREFIX + key,
            stored == null ? null : stored.etag(),
            version.toBuilder().setWriteId(scope.getRandom().nextLong()).build(),
            VersionMark.parser(),
            priority)
        .thenCompose(result -> writeMark(key, version, result.current(), priority));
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
