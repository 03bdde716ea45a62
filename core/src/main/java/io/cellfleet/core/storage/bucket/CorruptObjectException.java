package io.cellfleet.core.storage.bucket;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;

import io.cellfleet.core.base.async.Futures;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** An object that must exist is missing, damaged or unreadable. The message names its key. */
public final class CorruptObjectException extends RuntimeException {
  private static final Logger logger = LoggerFactory.getLogger(CorruptObjectException.class);

  private static final long serialVersionUID = 1;

  private final String key;
  private final String problem;
  private final boolean isUnreadable;

  public CorruptObjectException(String key, String problem) {
    this(key, problem, /* isUnreadable= */ false);
  }

  public CorruptObjectException(String key, String problem, boolean isUnreadable) {
    super("Stored object key=%s %s".formatted(key, problem));
    this.key = key;
    this.problem = problem;
    this.isUnreadable = isUnreadable;
  }

  /** Returns true if the store only fails to return the object, which may be intact. */
  public boolean isUnreadable() {
    return isUnreadable;
  }

  public String getProblem() {
    return problem;
  }

  public String getKey() {
    return key;
  }

  /** Continues with {@code fallback} if {@code future} fails with this exception. */
  public static <T> CompletableFuture<T> recoverWith(
      CompletableFuture<T> future,
      Function<CorruptObjectException, CompletableFuture<T>> fallback) {
    return future.exceptionallyCompose(failure ->
        Futures.unwrapFailure(failure) instanceof CorruptObjectException corruption
            ? fallback.apply(corruption)
            : failedFuture(failure));
  }

  /** Calls {@code handler}, and completes normally, if {@code future} fails with this exception. */
  public static CompletableFuture<Void> handleWith(
      CompletableFuture<Void> future, Consumer<CorruptObjectException> handler) {
    return recoverWith(
        future,
        corruption -> {
          handler.accept(corruption);
          return completedFuture(null);
        });
  }

  /**
   * Observes an {@code operation} whose result nobody needs. Damage is reported by whoever needs
   * the object, but any other failure is a defect, and is logged.
   */
  public static CompletableFuture<Void> logOtherFailure(
      CompletableFuture<?> future, String operation) {
    return future.handle((_, failure) -> {
      if (failure != null && !(Futures.unwrapFailure(failure) instanceof CorruptObjectException)) {
        logger.error("The optional operation={} failed", operation, failure);
      }
      return null;
    });
  }

  @Override
  public String getMessage() {
    return requireNonNull(super.getMessage());
  }
}
