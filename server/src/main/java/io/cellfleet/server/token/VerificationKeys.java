package io.cellfleet.server.token;

import com.nimbusds.jose.JOSEException;
import com.nimbusds.jose.JWSAlgorithm;
import com.nimbusds.jose.JWSVerifier;
import com.nimbusds.jose.crypto.ECDSAVerifier;
import com.nimbusds.jose.crypto.RSASSAVerifier;
import com.nimbusds.jose.jwk.Curve;
import com.nimbusds.jose.jwk.ECKey;
import com.nimbusds.jose.jwk.JWK;
import com.nimbusds.jose.jwk.KeyOperation;
import com.nimbusds.jose.jwk.KeyUse;
import com.nimbusds.jose.jwk.RSAKey;
import com.nimbusds.jose.util.JSONObjectUtils;
import com.nimbusds.jwt.SignedJWT;
import java.io.IOException;
import java.nio.file.Path;
import java.text.ParseException;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The public keys of a JSON Web Key Set. Each key determines its one algorithm, whatever a token's
 * header claims. Immutable.
 */
final class VerificationKeys {
  private static final Logger LOG = LoggerFactory.getLogger(VerificationKeys.class);
  private static final int MIN_RSA_BITS = 2048;

  private record KeyVerifier(JWSAlgorithm algorithm, JWSVerifier verifier) {}

  private final Map<JWK, KeyVerifier> verifiersByKey = new LinkedHashMap<>();
  private final boolean hasKeys;
  private boolean hasPrivateKey;

  /**
   * Parses {@code json}, the content of {@code file}. An unsupported or malformed key is ignored
   * (RFC 7517, section 5), and so is a private part: no key may invalidate the set, which would
   * keep the removed keys of the previous set in use. An empty set revokes every token.
   */
  VerificationKeys(Path file, String json) throws IOException {
    List<Object> entries;
    try {
      entries = JSONObjectUtils.getJSONArray(JSONObjectUtils.parse(json), "keys");
    } catch (ParseException e) {
      throw new IOException(
          "Cannot parse %s as a JSON Web Key Set: %s".formatted(file, e.getMessage()), e);
    }
    if (entries == null) {
      throw new IOException("%s has no member 'keys', expected a JSON Web Key Set".formatted(file));
    }
    hasKeys = !entries.isEmpty();
    for (int index = 0; index < entries.size(); index++) {
      try {
        addKey(
            JWK.parse(
                JSONObjectUtils.getJSONObject(
                    Collections.singletonMap("key", entries.get(index)), "key")));
      } catch (ParseException | JOSEException | RuntimeException e) {
        LOG.atWarn()
            .addKeyValue("event", "jwks_key_ignored")
            .log("Ignoring the key at index={} of {}: {}", index, file, e.getMessage());
      }
    }
  }

  /** Returns what the set's author has probably not intended, as the predicate of a sentence. */
  Optional<String> findConfigurationError() {
    if (hasPrivateKey) {
      return Optional.of("has a private or symmetric key, expected only public keys");
    }
    return hasKeys && verifiersByKey.isEmpty()
        ? Optional.of(
            "has no signature key for ES256, or for RS256 with at least %d bits"
                .formatted(MIN_RSA_BITS))
        : Optional.empty();
  }

  private void addKey(JWK key) throws JOSEException {
    hasPrivateKey |= key.isPrivate();
    createVerifier(key).ifPresent(verifier -> verifiersByKey.put(key.toPublicJWK(), verifier));
  }

  boolean containsKey(JWK key) {
    return verifiersByKey.containsKey(key);
  }

  /** Returns the key that has signed {@code token}. */
  Optional<JWK> findSigningKey(SignedJWT token) throws JOSEException {
    String keyId = token.getHeader().getKeyID();
    for (var entry : verifiersByKey.entrySet()) {
      String candidateId = entry.getKey().getKeyID();
      if ((keyId == null || candidateId == null || keyId.equals(candidateId))
          && entry.getValue().algorithm().equals(token.getHeader().getAlgorithm())
          && token.verify(entry.getValue().verifier())) {
        return Optional.of(entry.getKey());
      }
    }
    return Optional.empty();
  }

  private static Optional<KeyVerifier> createVerifier(JWK key) throws JOSEException {
    Optional<KeyVerifier> candidate =
        switch (key) {
          case ECKey ecKey when ecKey.getCurve().equals(Curve.P_256) ->
              Optional.of(new KeyVerifier(JWSAlgorithm.ES256, new ECDSAVerifier(ecKey)));
          case RSAKey rsaKey when rsaKey.size() >= MIN_RSA_BITS ->
              Optional.of(new KeyVerifier(JWSAlgorithm.RS256, new RSASSAVerifier(rsaKey)));
          default -> Optional.empty();
        };
    return candidate.filter(verifier ->
        (key.getKeyUse() == null || key.getKeyUse().equals(KeyUse.SIGNATURE))
            && (key.getKeyOperations() == null
                || !Collections.disjoint(
                    key.getKeyOperations(), List.of(KeyOperation.SIGN, KeyOperation.VERIFY)))
            && (key.getAlgorithm() == null || key.getAlgorithm().equals(verifier.algorithm())));
  }
}
