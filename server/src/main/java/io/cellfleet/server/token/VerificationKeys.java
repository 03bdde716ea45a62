package io.cellfleet.server.token;

import com.nimbusds.jose.JOSEException;
import com.nimbusds.jose.JWSAlgorithm;
import com.nimbusds.jose.JWSVerifier;
import com.nimbusds.jose.crypto.ECDSAVerifier;
import com.nimbusds.jose.crypto.RSASSAVerifier;
import com.nimbusds.jose.jwk.Curve;
import com.nimbusds.jose.jwk.ECKey;
import com.nimbusds.jose.jwk.JWK;
import com.nimbusds.jose.jwk.JWKSet;
import com.nimbusds.jose.jwk.KeyUse;
import com.nimbusds.jose.jwk.RSAKey;
import com.nimbusds.jwt.SignedJWT;
import java.io.IOException;
import java.nio.file.Path;
import java.text.ParseException;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Optional;

/**
 * The public keys of a JSON Web Key Set. Each key determines its one algorithm, whatever a token's
 * header claims. Immutable.
 */
final class VerificationKeys {
  private static final int MIN_RSA_BITS = 2048;

  private record KeyVerifier(JWSAlgorithm algorithm, JWSVerifier verifier) {}

  private final Map<JWK, KeyVerifier> verifiersByKey = new LinkedHashMap<>();

  /**
   * Parses {@code json}, the content of {@code file}. Keys for other purposes are ignored, because
   * the key sets of identity providers have them. An empty set is valid, and revokes every token.
   */
  VerificationKeys(Path file, String json) throws IOException {
    try {
      JWKSet keySet = JWKSet.parse(json);
      for (JWK key : keySet.getKeys()) {
        if (key.isPrivate()) {
          throw new IOException(
              "%s has a private or symmetric key, expected only public keys".formatted(file));
        }
        createVerifier(key).ifPresent(verifier -> verifiersByKey.put(key, verifier));
      }
      if (verifiersByKey.isEmpty() && !keySet.isEmpty()) {
        throw new IOException(
            "%s has no signature key for ES256, or for RS256 with at least %d bits"
                .formatted(file, MIN_RSA_BITS));
      }
    } catch (ParseException | JOSEException e) {
      throw new IOException(
          "Cannot parse %s as a JSON Web Key Set: %s".formatted(file, e.getMessage()), e);
    }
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
            && (key.getAlgorithm() == null || key.getAlgorithm().equals(verifier.algorithm())));
  }
}
