package io.cellfleet.client;

import static java.util.Objects.requireNonNull;

import io.cellfleet.api.CommandReply;
import io.cellfleet.api.MethodReference;
import java.io.Serializable;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Calls the commands and queries of one cell of the class {@code C}, as in {@code
 * cart.callMethod(Cart::addItem, addition)}, so that the compiler checks names and types.
 * Immutable, and cheap to create.
 *
 * <p>A call has the retries and exceptions of {@link CellReference}. It throws {@link
 * IllegalArgumentException} for a lambda, and for a method that is no command or query.
 */
@SuppressWarnings({
  "FunctionalInterfaceClash",
  "overloads"
}) // A reference to a cell method, which cannot be overloaded, is never ambiguous.
public final class TypedCellReference<C> {
  /** Names a method that returns a record. */
  @FunctionalInterface
  public interface ResultReference<C, A extends Record, R> extends Serializable {
    /** Defines the signature. The client never calls it. */
    R invokeMethod(C cell, A argument) throws Exception;

    /** Names a method without a parameter. */
    @FunctionalInterface
    interface WithoutArgument<C, R> extends Serializable {
      /** Defines the signature. The client never calls it. */
      R invokeMethod(C cell) throws Exception;
    }
  }

  /** Names a command that can defer its reply. */
  @FunctionalInterface
  public interface DeferredReference<C, A extends Record, R> extends Serializable {
    /** Defines the signature. The client never calls it. */
    CommandReply<R> invokeMethod(C cell, A argument) throws Exception;

    /** Names a method without a parameter. */
    @FunctionalInterface
    interface WithoutArgument<C, R> extends Serializable {
      /** Defines the signature. The client never calls it. */
      CommandReply<R> invokeMethod(C cell) throws Exception;
    }
  }

  private final CellReference cell;
  private final @Nullable String idempotencyKey;

  TypedCellReference(CellReference cell, @Nullable String idempotencyKey) {
    this.cell = cell;
    this.idempotencyKey = idempotencyKey;
  }

  /**
   * Returns a reference for one command and its repeats, which have {@code key} instead of a random
   * one; see {@link CellReference#sendCommand(String, Object, Class, String)}. Queries ignore it.
   */
  public TypedCellReference<C> withIdempotencyKey(String key) {
    return new TypedCellReference<>(cell, requireNonNull(key, "key"));
  }

  /** See {@link CellReference#withExpectedVersion}. */
  public TypedCellReference<C> withExpectedVersion(long version) {
    return new TypedCellReference<>(cell.withExpectedVersion(version), idempotencyKey);
  }

  /** See {@link CellReference#withExpectedAbsence}. */
  public TypedCellReference<C> withExpectedAbsence() {
    return new TypedCellReference<>(cell.withExpectedAbsence(), idempotencyKey);
  }

  /** Runs a command at most once, or a query. */
  public <A extends Record, R> Reply<R> callMethod(ResultReference<C, A, R> method, A argument) {
    return sendRequest(method, argument);
  }

  /** Runs a command or query without a parameter. */
  public <R> Reply<R> callMethod(ResultReference.WithoutArgument<C, R> method) {
    return sendRequest(method, Map.of());
  }

  /** Runs a command at most once, and waits for its reply, which may be deferred. */
  public <A extends Record, R> Reply<R> callMethod(DeferredReference<C, A, R> method, A argument) {
    return sendRequest(method, argument);
  }

  /** Runs a command without a parameter, and waits for its reply, which may be deferred. */
  public <R> Reply<R> callMethod(DeferredReference.WithoutArgument<C, R> method) {
    return sendRequest(method, Map.of());
  }

  /** Runs a command without a result. */
  public <A extends Record> Reply<Void> callMethod(MethodReference<C, A> method, A argument) {
    return sendRequest(method, argument);
  }

  /** Runs a command without a parameter and a result. */
  public Reply<Void> callMethod(MethodReference.WithoutArgument<C> method) {
    return sendRequest(method, Map.of());
  }

  /** Runs a command at most once, or a query. Does not block. */
  public <A extends Record, R> CompletableFuture<Reply<R>> callMethodAsync(
      ResultReference<C, A, R> method, A argument) {
    return sendRequestAsync(method, argument);
  }

  /** Runs a command or query without a parameter. Does not block. */
  public <R> CompletableFuture<Reply<R>> callMethodAsync(
      ResultReference.WithoutArgument<C, R> method) {
    return sendRequestAsync(method, Map.of());
  }

  /** Runs a command whose reply may be deferred. Does not block. */
  public <A extends Record, R> CompletableFuture<Reply<R>> callMethodAsync(
      DeferredReference<C, A, R> method, A argument) {
    return sendRequestAsync(method, argument);
  }

  /** Runs a command without a parameter, whose reply may be deferred. Does not block. */
  public <R> CompletableFuture<Reply<R>> callMethodAsync(
      DeferredReference.WithoutArgument<C, R> method) {
    return sendRequestAsync(method, Map.of());
  }

  /** Runs a command without a result. Does not block. */
  public <A extends Record> CompletableFuture<Reply<Void>> callMethodAsync(
      MethodReference<C, A> method, A argument) {
    return sendRequestAsync(method, argument);
  }

  /** Runs a command without a parameter and a result. Does not block. */
  public CompletableFuture<Reply<Void>> callMethodAsync(MethodReference.WithoutArgument<C> method) {
    return sendRequestAsync(method, Map.of());
  }

  /** Starts to follow a query's result, and returns without waiting for it. */
  public <A extends Record, R> CellSubscription<R> subscribeToQuery(
      ResultReference<C, A, R> query, A argument) {
    return subscribe(query, argument);
  }

  public <R> CellSubscription<R> subscribeToQuery(ResultReference.WithoutArgument<C, R> query) {
    return subscribe(query, Map.of());
  }

  private <R> CellSubscription<R> subscribe(Serializable reference, Object argument) {
    RemoteMethod method = RemoteMethod.resolveReference(reference);
    if (method.isCommand()) {
      throw new IllegalArgumentException(
          "query=%s is a @Command, expected a @Query".formatted(method.name()));
    }
    return cell.subscribeToQuery(method.name(), argument, getResultType(method));
  }

  private <R> Reply<R> sendRequest(Serializable reference, Object argument) {
    RemoteMethod method = RemoteMethod.resolveReference(reference);
    Class<R> resultType = getResultType(method);
    if (!method.isCommand()) {
      return cell.sendQuery(method.name(), argument, resultType);
    }
    return idempotencyKey == null
        ? cell.sendCommand(method.name(), argument, resultType)
        : cell.sendCommand(method.name(), argument, resultType, idempotencyKey);
  }

  private <R> CompletableFuture<Reply<R>> sendRequestAsync(
      Serializable reference, Object argument) {
    RemoteMethod method = RemoteMethod.resolveReference(reference);
    Class<R> resultType = getResultType(method);
    if (!method.isCommand()) {
      return cell.sendQueryAsync(method.name(), argument, resultType);
    }
    return idempotencyKey == null
        ? cell.sendCommandAsync(method.name(), argument, resultType)
        : cell.sendCommandAsync(method.name(), argument, resultType, idempotencyKey);
  }

  @SuppressWarnings("unchecked") // R is the return type of the method.
  private static <R> Class<R> getResultType(RemoteMethod method) {
    return (Class<R>) method.resultType();
  }
}
