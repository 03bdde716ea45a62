package io.cellfleet.api;

import java.io.Serializable;

/** Names a {@link Task}. Write it as {@code Cart::chargeCard}; a lambda is refused. */
@FunctionalInterface
public interface TaskReference<A extends Record, R> extends Serializable {
  /** Defines the signature. The runtime never calls it. */
  R invokeTask(A argument, TaskContext context) throws Exception;
}
