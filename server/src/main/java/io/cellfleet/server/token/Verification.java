package io.cellfleet.server.token;

import com.nimbusds.jose.jwk.JWK;

/** The outcome of verifying a scoped token. */
public sealed interface Verification {
  record Valid(TokenClaims claims, JWK signingKey) implements Verification {}

  /** {@code reason} is for the token's holder. */
  record Invalid(String reason) implements Verification {}

  record Expired() implements Verification {}

  /** Too many tokens wait for their verification. */
  record Overloaded() implements Verification {}
}
