package io.cellfleet.api;

import java.io.Serializable;

/**
 * Names a {@link Handler} or {@link Command} of the cell class {@code C}, so that the compiler
 * checks the method and its argument type {@code A}. Write it as {@code Inventory::addStock}; a
 * lambda is refused. It is serializable only so that the runtime can read the method's name.
 */
@FunctionalInterface
public interface MethodReference<C, A extends Record> extends Serializable {
  /** Defines the signature. The runtime never calls it. */
  void invokeMethod(C cell, A argument) throws Exception;

  /** Names a method without a parameter. */
  @FunctionalInterface
  interface WithoutArgument<C> extends Serializable {
    /** Defines the signature. The runtime never calls it. */
    void invokeMethod(C cell) throws Exception;
  }
}
