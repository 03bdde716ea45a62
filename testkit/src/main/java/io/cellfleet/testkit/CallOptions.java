package io.cellfleet.testkit;

import io.cellfleet.api.Principal;
import io.cellfleet.core.proto.Precondition;
import org.jspecify.annotations.Nullable;

/**
 * What a {@link TestCell} adds to its calls.
 *
 * @param idempotencyKey empty for none
 */
record CallOptions(
    String idempotencyKey, @Nullable Precondition precondition, @Nullable Principal principal) {
  static final CallOptions NONE = new CallOptions("", null, null);

  CallOptions withIdempotencyKey(String key) {
    return new CallOptions(key, precondition, principal);
  }

  CallOptions withPrecondition(Precondition newPrecondition) {
    return new CallOptions(idempotencyKey, newPrecondition, principal);
  }

  CallOptions withPrincipal(Principal newPrincipal) {
    return new CallOptions(idempotencyKey, precondition, newPrincipal);
  }
}
