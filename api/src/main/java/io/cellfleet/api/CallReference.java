package io.cellfleet.api;

import java.io.Serializable;

/** Like {@link MethodReference}, for a command or handler that returns {@code R}. */
@FunctionalInterface
public interface CallReference<C, A extends Record, R> extends Serializable {
  /** Defines the signature. The runtime never calls it. */
  R invokeMethod(C cell, A argument) throws Exception;

  /** Names a method without a parameter. */
  @FunctionalInterface
  interface WithoutArgument<C, R> extends Serializable {
    /** Defines the signature. The runtime never calls it. */
    R invokeMethod(C cell) throws Exception;
  }
}
