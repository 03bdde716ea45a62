package io.cellfleet.testkit;

import io.cellfleet.api.CommandReply;
import io.cellfleet.api.InvalidArgumentException;
import io.cellfleet.api.MethodReference;
import io.cellfleet.api.Principal;
import io.cellfleet.core.proto.Precondition;
import io.cellfleet.core.proto.VersionSet;
import io.cellfleet.core.storage.state.CellId;
import io.cellfleet.executor.Empty;
import java.io.Serializable;

/**
 * Calls the commands and queries of one cell of a {@link TestFleet}, as in {@code
 * cart.callMethod(Cart::addItem, addition)}.
 *
 * <p>Arguments and results pass through their wire format and its validation. If a method throws,
 * its writes are rolled back and the call throws the same exception; a checked one is wrapped in
 * {@link IllegalStateException}.
 */
@SuppressWarnings({
  "FunctionalInterfaceClash",
  "overloads"
}) // A reference to a cell method, which cannot be overloaded, is never ambiguous.
public final class TestCell<C> {
  /** Names a method that returns a record. */
  @FunctionalInterface
  public interface ResultReference<C, A extends Record, R> extends Serializable {
    R invokeMethod(C cell, A argument) throws Exception;

    /** Names a method without a parameter. */
    @FunctionalInterface
    interface WithoutArgument<C, R> extends Serializable {
      R invokeMethod(C cell) throws Exception;
    }
  }

  /** Names a command that can defer its reply. */
  @FunctionalInterface
  public interface DeferredReference<C, A extends Record, R> extends Serializable {
    CommandReply<R> invokeMethod(C cell, A argument) throws Exception;

    /** Names a method without a parameter. */
    @FunctionalInterface
    interface WithoutArgument<C, R> extends Serializable {
      CommandReply<R> invokeMethod(C cell) throws Exception;
    }
  }

  private final TestFleet fleet;
  private final CellId cell;
  private final CallOptions options;

  TestCell(TestFleet fleet, CellId cell, CallOptions options) {
    this.fleet = fleet;
    this.cell = cell;
    this.options = options;
  }

  /**
   * Returns a handle whose commands have {@code key}. For 2 minutes of the fleet's time after each
   * answer, a repeat gets the first result or exception and does not run, and another command
   * throws {@link IllegalArgumentException}. A later repeat within 24 hours throws {@link
   * IllegalStateException}, where a fleet answers 410.
   *
   * @throws InvalidArgumentException if {@code key} is blank, where a fleet answers 400
   */
  public TestCell<C> withIdempotencyKey(String key) {
    if (key.isBlank()) {
      throw new InvalidArgumentException("The idempotency key is blank, expected at least 1 byte");
    }
    return new TestCell<>(fleet, cell, options.withIdempotencyKey(key));
  }

  /** Returns a handle whose calls have a scoped token of {@code principal} with every grant. */
  public TestCell<C> withPrincipal(Principal principal) {
    return new TestCell<>(fleet, cell, options.withPrincipal(principal));
  }

  /** Returns the cell's current {@code Cell-Version}. */
  public long getVersion() {
    return fleet.getVersion(cell);
  }

  /**
   * Returns a handle whose calls throw {@link PreconditionFailedException} if a command, alarm or
   * message has written to the cell since {@code version}. This replaces any other precondition.
   */
  public TestCell<C> withExpectedVersion(long version) {
    return withPrecondition(
        Precondition.newBuilder().setIfMatch(VersionSet.newBuilder().addVersions(version)));
  }

  /** Like {@link #withExpectedVersion}, but commands require a cell without state and alarms. */
  public TestCell<C> withExpectedAbsence() {
    return withPrecondition(
        Precondition.newBuilder().setIfNoneMatch(VersionSet.newBuilder().setAny(true)));
  }

  private TestCell<C> withPrecondition(Precondition.Builder newPrecondition) {
    return new TestCell<>(fleet, cell, options.withPrecondition(newPrecondition.build()));
  }

  /** Subscribes to a query. Throws as a call of it does, except for a rejection. */
  public <A extends Record, R> TestSubscription<R> subscribeToQuery(
      ResultReference<C, A, R> query, A argument) {
    return fleet.subscribeToQuery(cell, options, query, argument);
  }

  public <R> TestSubscription<R> subscribeToQuery(ResultReference.WithoutArgument<C, R> query) {
    return fleet.subscribeToQuery(cell, options, query, new Empty());
  }

  @SuppressWarnings("unchecked") // R is the return type of the method.
  public <A extends Record, R> R callMethod(ResultReference<C, A, R> method, A argument) {
    return (R) fleet.callMethod(cell.id(), options, method, argument);
  }

  @SuppressWarnings("unchecked") // R is the return type of the method.
  public <R> R callMethod(ResultReference.WithoutArgument<C, R> method) {
    return (R) fleet.callMethod(cell.id(), options, method, new Empty());
  }

  /**
   * Runs a command. If it defers its reply, also calls {@link TestFleet#runTasks}.
   *
   * @throws ReplyPendingException if the reply then waits for a task's next attempt
   */
  @SuppressWarnings("unchecked") // R is the result type of the method.
  public <A extends Record, R> R callMethod(DeferredReference<C, A, R> method, A argument) {
    return (R) fleet.callMethod(cell.id(), options, method, argument);
  }

  @SuppressWarnings("unchecked") // R is the result type of the method.
  public <R> R callMethod(DeferredReference.WithoutArgument<C, R> method) {
    return (R) fleet.callMethod(cell.id(), options, method, new Empty());
  }

  /**
   * Runs a command, but none of its calls and tasks, so that a test can examine the states before
   * its reply. {@code callMethod} with the same idempotency key returns that reply.
   */
  public <A extends Record, R> void startCommand(DeferredReference<C, A, R> method, A argument) {
    fleet.startCommand(cell.id(), options, method, argument);
  }

  public <A extends Record> void callMethod(MethodReference<C, A> method, A argument) {
    fleet.callMethod(cell.id(), options, method, argument);
  }

  public void callMethod(MethodReference.WithoutArgument<C> method) {
    fleet.callMethod(cell.id(), options, method, new Empty());
  }
}
