package io.cellfleet.executor;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.hash.Hashing;
import io.cellfleet.api.Principal;
import io.cellfleet.core.proto.CellRequest;
import io.cellfleet.core.proto.RequestPrincipal;

/** Adds the caller of a scoped token to a request. */
public final class Principals {
  private Principals() {}

  /**
   * Sets {@code principal}, and replaces the idempotency key by a digest that includes its subject.
   * A caller therefore cannot get or determine the outcome of another's command, nor the receipt of
   * a message, by using the same key.
   */
  public static void addPrincipal(CellRequest.Builder request, Principal principal) {
    request.setPrincipal(
        RequestPrincipal.newBuilder()
            .setSubject(principal.subject())
            .putAllAttributes(principal.attributes()));
    if (!request.getIdempotencyKey().isEmpty()) {
      request.setIdempotencyKey(
          Hashing.sha256()
              .newHasher()
              .putInt(principal.subject().length())
              .putUnencodedChars(principal.subject())
              .putString(request.getIdempotencyKey(), UTF_8)
              .hash()
              .toString());
    }
  }
}
