package io.cellfleet.server.token;

import static com.google.common.base.Preconditions.checkArgument;

import com.nimbusds.jose.JOSEException;
import com.nimbusds.jose.JOSEObjectType;
import com.nimbusds.jose.JWSAlgorithm;
import com.nimbusds.jose.JWSHeader;
import com.nimbusds.jose.crypto.ECDSASigner;
import com.nimbusds.jose.jwk.Curve;
import com.nimbusds.jose.jwk.ECKey;
import com.nimbusds.jose.jwk.JWKSet;
import com.nimbusds.jose.jwk.KeyUse;
import com.nimbusds.jose.jwk.gen.ECKeyGenerator;
import com.nimbusds.jwt.SignedJWT;
import java.text.ParseException;

/** A private ES256 key that signs scoped tokens. Immutable. */
public final class TokenSigner {
  private final ECKey key;

  private TokenSigner(ECKey key) {
    this.key = key;
  }

  public static TokenSigner generateKey() {
    try {
      return new TokenSigner(
          new ECKeyGenerator(Curve.P_256)
              .keyUse(KeyUse.SIGNATURE)
              .algorithm(JWSAlgorithm.ES256)
              .keyIDFromThumbprint(true)
              .generate());
    } catch (JOSEException e) {
      throw new IllegalStateException("Cannot generate a P-256 key", e);
    }
  }

  /** Parses the result of {@link #formatPrivateKey}. */
  public static TokenSigner parsePrivateKey(String json) throws ParseException {
    ECKey key = ECKey.parse(json);
    if (!key.isPrivate() || !key.getCurve().equals(Curve.P_256)) {
      throw new ParseException("Expected a private key on the curve P-256", 0);
    }
    return new TokenSigner(key);
  }

  /** Returns a JSON Web Key. */
  public String formatPrivateKey() {
    return key.toJSONString();
  }

  /** Returns a JSON Web Key Set for {@code --jwks-file}. */
  public String formatPublicKeySet() {
    return new JWKSet(key).toString(/* publicKeysOnly= */ true);
  }

  /** Throws {@link IllegalArgumentException} if the token would be too large for a node. */
  public String signToken(String issuer, String audience, TokenClaims claims) {
    var jwt =
        new SignedJWT(
            new JWSHeader.Builder(JWSAlgorithm.ES256)
                .type(JOSEObjectType.JWT)
                .keyID(key.getKeyID())
                .build(),
            claims.toClaimsSet().issuer(issuer).audience(audience).build());
    try {
      jwt.sign(new ECDSASigner(key));
    } catch (JOSEException e) {
      throw new IllegalStateException("Cannot sign with the key " + key.getKeyID(), e);
    }
    String token = jwt.serialize();
    checkArgument(
        token.length() <= TokenClaims.MAX_TOKEN_BYTES,
        "The token has %s bytes, expected at most %s",
        token.length(),
        TokenClaims.MAX_TOKEN_BYTES);
    return token;
  }
}
