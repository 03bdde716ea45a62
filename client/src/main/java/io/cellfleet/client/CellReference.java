package io.cellfleet.client;

import java.util.Map;
import java.util.concurrent.CompletableFuture;

/**
 * Calls the methods of one cell. Immutable, and cheap to create.
 *
 * <p>An argument is a record or a {@code Map}; {@code Map.of()} stands for no argument. A blocking
 * call throws a {@link CellException}, and an asynchronous one completes with it.
 */
public final class CellReference {
  private final FleetClient client;
  private final String type;
  private final String id;

  CellReference(FleetClient client, String type, String id) {
    this.client = client;
    this.type = type;
    this.id = id;
  }

  /** Runs a command at most once, under a random idempotency key. */
  public <T> Reply<T> sendCommand(String method, Object argument, Class<T> resultType) {
    return client.sendRequest(this, createCommand(method, argument), resultType);
  }

  /**
   * Runs a command, or returns the reply of an earlier call with {@code idempotencyKey} that began
   * in the last 2 minutes. It retries for at most 30 s. Because such a call may have applied the
   * command, every failure but a recorded rejection is an {@link OutcomeUnknownException}.
   */
  public <T> Reply<T> sendCommand(
      String method, Object argument, Class<T> resultType, String idempotencyKey) {
    return client.sendRequest(this, createCommand(method, argument, idempotencyKey), resultType);
  }

  /** Like {@link #sendCommand(String, Object, Class)}, without blocking. */
  public <T> CompletableFuture<Reply<T>> sendCommandAsync(
      String method, Object argument, Class<T> resultType) {
    return client.sendRequestAsync(this, createCommand(method, argument), resultType);
  }

  /** Like {@link #sendCommand(String, Object, Class, String)}, without blocking. */
  public <T> CompletableFuture<Reply<T>> sendCommandAsync(
      String method, Object argument, Class<T> resultType, String idempotencyKey) {
    return client.sendRequestAsync(
        this, createCommand(method, argument, idempotencyKey), resultType);
  }

  /** Runs a query that has no argument. */
  public <T> Reply<T> sendQuery(String method, Class<T> resultType) {
    return sendQuery(method, Map.of(), resultType);
  }

  /** Runs a query, which sees every command that was acknowledged before this call. */
  public <T> Reply<T> sendQuery(String method, Object argument, Class<T> resultType) {
    return client.sendRequest(this, createQuery(method, argument), resultType);
  }

  /** Like {@link #sendQuery(String, Class)}, without blocking. */
  public <T> CompletableFuture<Reply<T>> sendQueryAsync(String method, Class<T> resultType) {
    return sendQueryAsync(method, Map.of(), resultType);
  }

  /** Like {@link #sendQuery(String, Object, Class)}, without blocking. */
  public <T> CompletableFuture<Reply<T>> sendQueryAsync(
      String method, Object argument, Class<T> resultType) {
    return client.sendRequestAsync(this, createQuery(method, argument), resultType);
  }

  EndpointSelector createSelector(OwnerRouter router) {
    return router.createSelector(type, id);
  }

  private CellRequest createCommand(String method, Object argument) {
    return CellRequest.createCommand(type, id, method, Json.encodeBody(argument));
  }

  private CellRequest createCommand(String method, Object argument, String idempotencyKey) {
    return CellRequest.createCommand(type, id, method, Json.encodeBody(argument), idempotencyKey)
        .copyAsPossibleRepeat();
  }

  private CellRequest createQuery(String method, Object argument) {
    return CellRequest.createQuery(type, id, method, Json.encodeParameters(argument));
  }
}
