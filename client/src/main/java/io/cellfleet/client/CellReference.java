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

  /** The header of the precondition, or none. */
  private final Map<String, String> precondition;

  CellReference(FleetClient client, String type, String id, Map<String, String> precondition) {
    this.precondition = precondition;
    this.client = client;
    this.type = type;
    this.id = id;
  }

  /**
   * Returns a reference whose calls run only if no command, alarm or message has written to the
   * cell since the {@link Reply#version} {@code version}. Otherwise they throw {@link
   * PreconditionFailedException}. This replaces any other precondition.
   */
  public CellReference withExpectedVersion(long version) {
    return new CellReference(client, type, id, Map.of(CellRequest.IF_MATCH, formatTag(version)));
  }

  /** Like {@link #withExpectedVersion}, but calls run only if the cell has state or an alarm. */
  public CellReference withExpectedPresence() {
    return new CellReference(client, type, id, Map.of(CellRequest.IF_MATCH, "*"));
  }

  /**
   * Like {@link #withExpectedPresence()}, but commands also require that the cell no longer has
   * {@code formerVersion}. Queries are refused.
   */
  public CellReference withExpectedPresence(long formerVersion) {
    return new CellReference(
        client,
        type,
        id,
        Map.of(CellRequest.IF_MATCH, "*", CellRequest.IF_NONE_MATCH, formatTag(formerVersion)));
  }

  private static String formatTag(long version) {
    if (version < 0) {
      throw new IllegalArgumentException("version=%d is negative".formatted(version));
    }
    return "\"" + version + "\"";
  }

  /**
   * Like {@link #withExpectedVersion}, but commands run only if the cell has neither state nor an
   * alarm, because it is new or has been deleted. Queries are refused.
   */
  public CellReference withExpectedAbsence() {
    return new CellReference(client, type, id, Map.of(CellRequest.IF_NONE_MATCH, "*"));
  }

  /** Runs a command at most once, under a random idempotency key. */
  public <T> Reply<T> sendCommand(String method, Object argument, Class<T> resultType) {
    return client.sendRequest(this, createCommand(method, argument), resultType);
  }

  /**
   * Runs a command, or returns the reply of an earlier call with {@code idempotencyKey} that began
   * in the last 2 minutes. It retries for at most 30 s. Because such a call may have applied the
   * command, every failure that the fleet has not recorded is an {@link OutcomeUnknownException}.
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

  /** Subscribes to a query without a parameter. */
  public <T> CellSubscription<T> subscribeToQuery(String method, Class<T> resultType) {
    return subscribeToQuery(method, Map.of(), resultType);
  }

  /** Starts to follow a query's result, and returns without waiting for it. */
  public <T> CellSubscription<T> subscribeToQuery(
      String method, Object argument, Class<T> resultType) {
    return client.subscribe(createQuery(method, argument), resultType);
  }

  EndpointSelector createSelector(OwnerRouter router) {
    return router.createSelector(type, id);
  }

  private CellRequest createCommand(String method, Object argument) {
    return CellRequest.createCommand(type, id, method, Json.encodeBody(argument))
        .copyWithHeaders(precondition);
  }

  private CellRequest createCommand(String method, Object argument, String idempotencyKey) {
    return CellRequest.createCommand(type, id, method, Json.encodeBody(argument), idempotencyKey)
        .copyWithHeaders(precondition)
        .copyAsPossibleRepeat();
  }

  private CellRequest createQuery(String method, Object argument) {
    return CellRequest.createQuery(type, id, method, Json.encodeParameters(argument))
        .copyWithHeaders(precondition);
  }
}
