package io.cellfleet.api;

import java.io.Serializable;

/** Like {@link MethodReference}, for a {@link Handler} that also takes the outcome {@code O}. */
@FunctionalInterface
public interface HandlerReference<C, A extends Record, O> extends Serializable {
  /** Defines the signature. The runtime never calls it. */
  void invokeMethod(C cell, A argument, O outcome) throws Exception;
}
