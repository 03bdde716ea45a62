package io.cellfleet.server.token;

import static com.google.common.base.Preconditions.checkArgument;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNullElse;

import com.nimbusds.jwt.JWTClaimsSet;
import io.cellfleet.api.Principal;
import java.text.ParseException;
import java.time.Duration;
import java.time.Instant;
import java.util.Date;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** What a scoped token permits, to whom, and until when. */
@SuppressWarnings("JavaUtilDate") // Nimbus has no methods for Instant.
public record TokenClaims(Principal principal, List<Grant> grants, Instant expiryTime) {
  public static final String DEFAULT_ISSUER = "cellfleet";
  public static final String DEFAULT_AUDIENCE = "cells";
  public static final Duration MAX_LIFETIME = Duration.ofHours(1);
  public static final int MAX_TOKEN_BYTES = 4 << 10;

  private static final int MAX_GRANT_COUNT = 32;

  /** Far below the times whose milliseconds overflow a {@code long}. */
  private static final double MAX_TIME_SECONDS = 1e15;

  /** Throws {@link IllegalArgumentException} without a subject, or for too many grants. */
  public TokenClaims {
    grants = List.copyOf(grants);
    // An unpaired surrogate would reach the cell as '?', and so could name another subject or
    // attribute value.
    checkArgument(
        !principal.subject().isEmpty() && UTF_8.newEncoder().canEncode(principal.subject()),
        "Expected a subject of valid Unicode that is not empty");
    checkArgument(
        principal.attributes().values().stream().allMatch(UTF_8.newEncoder()::canEncode),
        "Expected attributes of valid Unicode");
    checkArgument(
        grants.size() <= MAX_GRANT_COUNT,
        "Expected at most %s grants, got %s",
        MAX_GRANT_COUNT,
        grants.size());
  }

  /**
   * Throws {@link IllegalArgumentException} for the values that Nimbus misreads: it takes a null
   * claim for present, rounds a numeric subject, and converts a time to milliseconds without a
   * check for overflow.
   */
  static void checkRawClaims(Map<String, Object> claims) {
    for (String name : List.of("sub", "exp", "grants")) {
      checkArgument(claims.get(name) != null, "Expected a value in the claim '%s'", name);
    }
    checkArgument(
        claims.get("sub") instanceof String,
        "Expected a string in the claim 'sub', got %s",
        claims.get("sub"));
    for (String name : List.of("exp", "nbf")) {
      checkArgument(
          !(claims.get(name) instanceof Number seconds)
              || Math.abs(seconds.doubleValue()) <= MAX_TIME_SECONDS,
          "Expected seconds since 1970 in the claim '%s', got %s",
          name,
          claims.get(name));
    }
  }

  /** {@code claims} has a subject, an expiry time and grants. */
  static TokenClaims parseClaims(JWTClaimsSet claims) throws ParseException {
    Map<String, String> attributes = new HashMap<>();
    requireNonNullElse(claims.getJSONObjectClaim("attributes"), Map.<String, Object>of())
        .forEach((name, value) -> {
          checkArgument(
              value instanceof String,
              "Expected a string in the attribute '%s', got %s",
              name,
              value);
          attributes.put(name, (String) value);
        });
    return new TokenClaims(
        new Principal(claims.getSubject(), attributes),
        claims.getListClaim("grants").stream().map(Grant::parseClaim).toList(),
        claims.getExpirationTime().toInstant());
  }

  JWTClaimsSet.Builder toClaimsSet() {
    return new JWTClaimsSet.Builder()
        .subject(principal.subject())
        .expirationTime(Date.from(expiryTime))
        .claim("attributes", principal.attributes().isEmpty() ? null : principal.attributes())
        .claim("grants", grants.stream().map(Grant::toClaim).toList());
  }

  /** {@code cellId} is decoded. */
  public boolean permitsCall(String cellType, String cellId, String method) {
    return grants.stream().anyMatch(grant -> grant.permitsCall(cellType, cellId, method));
  }
}
