package io.cellfleet.core.base.async;

import java.util.Collection;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.Function;

/** Combinators that {@link CompletableFuture} lacks. */
public final class Futures {
  private Futures() {}

  /** Starts {@code operation} for every input at once, and returns the results in input order. */
  public static <I, O> CompletableFuture<List<O>> mapAll(
      Collection<I> inputs, Function<I, CompletableFuture<O>> operation) {
    List<CompletableFuture<O>> futures = List.copyOf(inputs).stream().map(operation).toList();
    return CompletableFuture.allOf(futures.toArray(CompletableFuture<?>[]::new))
        .thenApply(_ -> futures.stream().map(CompletableFuture::resultNow).toList());
  }

  /** Like {@link #mapAll}, and concatenates the results. */
  public static <I, O> CompletableFuture<List<O>> flatMapAll(
      Collection<I> inputs, Function<I, CompletableFuture<List<O>>> operation) {
    return mapAll(inputs, operation)
        .thenApply(lists -> lists.stream().flatMap(List::stream).toList());
  }

  /** Like {@link #mapAll}, and discards the results. */
  public static <I, O> CompletableFuture<Void> runAll(
      Collection<I> inputs, Function<I, CompletableFuture<O>> operation) {
    return discardResult(mapAll(inputs, operation));
  }

  public static CompletableFuture<Void> discardResult(CompletableFuture<?> future) {
    return CompletableFuture.allOf(future);
  }

  /** Returns the exception that a stage threw, without the wrapper that later stages add. */
  public static Throwable unwrapFailure(Throwable failure) {
    Throwable cause = failure.getCause();
    return failure instanceof CompletionException && cause != null ? cause : failure;
  }
}
