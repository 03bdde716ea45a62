package io.cellfleet.api;

import java.io.Serializable;

/** Like {@link HandlerReference}, for a {@link Handler} that returns a deferred reply. */
@FunctionalInterface
public interface ReplyReference<C, A extends Record, O, R> extends Serializable {
  /** Defines the signature. The runtime never calls it. */
  CommandReply<R> invokeMethod(C cell, A argument, O outcome) throws Exception;
}
