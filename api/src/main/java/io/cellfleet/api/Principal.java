package io.cellfleet.api;

import java.util.Map;

/**
 * The caller that a scoped token names. The node has verified the token's signature.
 *
 * @param subject the claim {@code sub}
 * @param attributes the claim {@code attributes}, or an empty map
 */
public record Principal(String subject, Map<String, String> attributes) {
  /** Copies {@code attributes}. */
  public Principal {
    attributes = Map.copyOf(attributes);
  }
}
