package io.cellfleet.api;

import java.time.Instant;
import java.util.List;
import java.util.Optional;

/**
 * A cell's access to the runtime. It and the state that it opens are valid for one request, on the
 * calling thread.
 *
 * <p>A state name identifies stored data, so it must not change between application versions. It
 * has 1 to 64 ASCII letters, digits, {@code _} or {@code -}. Opening state reads and writes
 * nothing.
 *
 * <p>A value type is a scalar or a record. Scalars are {@code String}, {@code boolean}, {@code
 * int}, {@code long}, {@code double}, {@code BigDecimal}, {@code UUID}, {@code Instant}, {@code
 * LocalDate}, {@code Duration} and enums. A record component may also be an {@code Optional}, a
 * {@code List} or a {@code Map} with string keys. No value is ever null.
 *
 * <p>Alarms, messages, calls, tasks and deletion are writes: they commit or roll back with the
 * command, and a query cannot make them.
 */
public interface CellContext {
  /** Returns the id of this cell, which is unique within its type. */
  String getCellId();

  /**
   * Returns the caller that the request's scoped token names. It is empty for the API token, and in
   * every call that an alarm or another cell makes. A query that calls this cannot be subscribed
   * to.
   */
  Optional<Principal> getPrincipal();

  /**
   * Returns a logger whose events name this cell and method in the node's log. They are written
   * when the method ends, and marked if it was rejected or failed. An event does not prove a
   * commit: after a node's failure, the call can be lost or can run, and log, again. A call logs at
   * most 100 events of 4,096 characters.
   */
  System.Logger getLogger();

  /**
   * Returns the node's configuration value {@code name}, which {@code --app-config max-cents=500}
   * or {@code CELLFLEET_APP_CONFIG_MAX_CENTS} sets. Names ignore case, and {@code .}, {@code -} and
   * {@code _} are equivalent.
   *
   * @throws IllegalStateException if the value is unset or empty
   */
  String getConfig(String name);

  /** Returns the configuration value {@code name}, unless it is unset or empty. */
  Optional<String> findConfig(String name);

  /** Opens the value {@code name}, which reads as {@code defaultValue} until it is set. */
  <T> StoredValue<T> openValue(String name, Class<T> type, T defaultValue);

  /**
   * Opens the map {@code name}, which is initially empty.
   *
   * @param keyType {@code String.class} for UTF-8 byte order, or {@code Long.class} for numeric
   *     order
   */
  <K, V> StoredMap<K, V> openMap(String name, Class<K> keyType, Class<V> valueType);

  /**
   * Returns the object store's time, rounded up to a whole second. It is not earlier than the
   * request's arrival, and usually less than 2 s ahead. It is constant during a call, and may be a
   * few seconds earlier than in the cell's previous call. While the owner's clocks contradict the
   * store's, this method ends the call with a retryable error.
   *
   * <p>A command that reads the time takes one more round trip to the store. Its first run ends at
   * this method and has no effect.
   */
  Instant getCurrentTime();

  /**
   * Sets the alarm {@code name}, replacing any with that name. It calls {@code method} of this cell
   * once the store's time has reached {@code time}, rounded up to a whole second. An alarm is
   * removed before its method runs, so the method can set it again.
   *
   * @throws InvalidArgumentException unless {@code name} has 1 to 256 bytes of UTF-8, and {@code
   *     argument} satisfies its {@link Range} bounds and has at most 256 KiB of JSON
   * @throws IllegalArgumentException unless {@code method} is a handler or command of this cell's
   *     type
   */
  <C, A extends Record> void setAlarm(
      String name, Instant time, MethodReference<C, A> method, A argument);

  /** Sets an alarm that calls a method without a parameter. */
  <C> void setAlarm(String name, Instant time, MethodReference.WithoutArgument<C> method);

  /** Returns the time of the alarm {@code name}, if it is set. */
  Optional<Instant> getAlarmTime(String name);

  /** Removes the alarm {@code name}, and returns whether it was set. */
  boolean cancelAlarm(String name);

  /**
   * Calls {@code method} of the cell {@code cellId} after this command has committed. The message
   * takes effect exactly once, after this cell's earlier messages to the same cell. The method's
   * result or rejection is discarded, so a receiver replies with a message of its own. A client's
   * command that would leave this cell with over 16 MiB of pending messages is refused and rolled
   * back. A handler waits for room instead, and can take the cell to at most 48 MiB.
   *
   * @throws InvalidArgumentException unless {@code cellId} has 1 to 256 bytes of UTF-8, and {@code
   *     argument} satisfies its {@link Range} bounds and has at most 256 KiB of JSON
   * @throws IllegalArgumentException unless {@code method} is a handler or command of a loaded cell
   *     type
   */
  <C, A extends Record> void sendMessage(String cellId, MethodReference<C, A> method, A argument);

  /** Sends a message to a method without a parameter. */
  <C> void sendMessage(String cellId, MethodReference.WithoutArgument<C> method);

  /**
   * Like {@link #sendMessage}, and in order with this cell's messages, but keeps the outcome of
   * {@code method}. Other commands of this cell can run before that arrives. A call has no timeout:
   * a callee that fails is retried. One whose result exceeds 8 KiB of JSON is rolled back.
   *
   * @throws IllegalArgumentException also if {@code method} returns a {@link CommandReply}
   */
  <C, A extends Record, R> DurableFuture<Outcome<R>> callCell(
      String cellId, CallReference<C, A, R> method, A argument);

  /** Calls a method without a parameter. */
  <C, R> DurableFuture<Outcome<R>> callCell(
      String cellId, CallReference.WithoutArgument<C, R> method);

  /**
   * Runs {@code task} after this command has committed, and retries it under one idempotency key.
   *
   * @throws InvalidArgumentException unless {@code argument} satisfies its {@link Range} bounds and
   *     has at most 256 KiB of JSON
   * @throws IllegalArgumentException unless {@code task} is a {@link Task} of this cell's class
   */
  <A extends Record, R> DurableFuture<Outcome<R>> scheduleTask(
      TaskReference<A, R> task, A argument);

  /**
   * Returns the future of all outcomes, in the order of {@code futures}.
   *
   * @throws InvalidArgumentException if there are more than 256
   */
  <R> DurableFuture<List<Outcome<R>>> gatherOutcomes(List<DurableFuture<Outcome<R>>> futures);

  /**
   * Runs {@code handler} of this cell with {@code argument} and the outcome of {@code future}. It
   * takes effect exactly once. If it throws, even a {@link RejectionException}, it is retried.
   */
  <C, A extends Record, O> void setHandler(
      DurableFuture<O> future, HandlerReference<C, A, O> handler, A argument);

  /**
   * Like {@link #setHandler}, and answers the client with the result of {@code handler}, which may
   * defer again. The current method must return the returned reply. Its writes commit at once, and
   * stay even if the client stops waiting.
   */
  <C, A extends Record, O, R> CommandReply<R> deferReply(
      DurableFuture<O> future, ReplyReference<C, A, O, R> handler, A argument);

  /**
   * Deletes all state and alarms of this cell, which then reads like a new one and can be written
   * again. Its type, id and version remain, and its pending messages, calls, tasks and their
   * handlers still run.
   */
  void deleteCell();
}
