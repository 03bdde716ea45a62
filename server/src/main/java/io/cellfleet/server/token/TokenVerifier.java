package io.cellfleet.server.token;

import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.common.base.CharMatcher;
import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import com.nimbusds.jose.JOSEException;
import com.nimbusds.jose.jwk.JWK;
import com.nimbusds.jwt.JWTClaimsSet;
import com.nimbusds.jwt.SignedJWT;
import com.nimbusds.jwt.proc.BadJWTException;
import com.nimbusds.jwt.proc.DefaultJWTClaimsVerifier;
import io.cellfleet.executor.ProcessMemory;
import io.cellfleet.server.reload.ReloadingFile;
import java.io.IOException;
import java.net.InetAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.text.ParseException;
import java.time.Duration;
import java.time.Instant;
import java.time.InstantSource;
import java.util.Date;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.RejectedExecutionException;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Verifies scoped tokens against a key set that is reloaded when its file changes.
 *
 * <p>Invariant: a token is valid only before its expiry time and while its key is in the set,
 * whether or not it is cached. Signatures are checked on a bounded pool, so forged tokens take no
 * time from the event loop and delay no cached token. Senders take turns there, so one sender's
 * forged tokens do not exclude the new tokens of others.
 *
 * <p>Thread-safe.
 */
public final class TokenVerifier implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(TokenVerifier.class);

  /** How far the signer's clock may be ahead of this node's. */
  private static final Duration MAX_CLOCK_SKEW = Duration.ofMinutes(1);

  private static final int MAX_QUEUED_TOKENS = 1_000;

  /**
   * Nimbus skips other characters in a signature. With them, one token would have unlimited valid
   * variants, which could evict all others from the cache.
   */
  private static final CharMatcher TOKEN_CHARACTERS =
      CharMatcher.inRange('a', 'z')
          .or(CharMatcher.inRange('A', 'Z'))
          .or(CharMatcher.anyOf("0123456789-_."));

  /** A cached token and its parsed claims, in bytes for each character of the token. */
  private static final int CACHE_BYTES_PER_CHARACTER = 4;

  private final InstantSource clock;
  private final DefaultJWTClaimsVerifier<?> claimsVerifier;
  private final ReloadingFile<String, VerificationKeys> keys;
  private final ExecutorService pool;
  private final FairExecutor executor;
  private final Cache<String, Verification.Valid> validTokens =
      CacheBuilder.newBuilder()
          .maximumWeight(ProcessMemory.TOKEN_CACHE_BYTES)
          .<String, Verification.Valid>weigher(
              (token, _) -> CACHE_BYTES_PER_CHARACTER * token.length())
          .build();

  /** Reads {@code jwksFile}, or throws an exception that says why it is invalid. */
  public TokenVerifier(Path jwksFile, String issuer, String audience, InstantSource clock)
      throws IOException {
    this.clock = clock;
    claimsVerifier =
        new DefaultJWTClaimsVerifier<>(
            audience,
            new JWTClaimsSet.Builder().issuer(issuer).build(),
            Set.of("sub", "exp", "grants")) {
          @Override
          protected Date currentTime() {
            return Date.from(clock.instant());
          }
        };
    claimsVerifier.setMaxClockSkew(Math.toIntExact(MAX_CLOCK_SKEW.toSeconds()));
    keys =
        new ReloadingFile<>(
            "jwks", jwksFile, () -> Files.readString(jwksFile), json -> parseKeys(jwksFile, json));
    Optional<String> error = keys.getValue().findConfigurationError();
    if (error.isPresent()) {
      keys.close();
      throw new IOException(jwksFile + " " + error.get());
    }
    int threadCount = Math.max(1, Runtime.getRuntime().availableProcessors() / 4);
    pool =
        Executors.newFixedThreadPool(
            threadCount, Thread.ofPlatform().daemon().name("token-verifier-", 0).factory());
    executor = new FairExecutor(pool, MAX_QUEUED_TOKENS);
  }

  /**
   * Verifies a token that {@code sender} has presented, as a proxy for {@code forwardedClient} if
   * that is not null. The result never fails, and is already complete for a cached token.
   */
  public CompletableFuture<Verification> verifyToken(
      String token, InetAddress sender, @Nullable InetAddress forwardedClient) {
    if (token.length() > TokenClaims.MAX_TOKEN_BYTES) {
      return completedFuture(
          new Verification.Invalid(
              "The token has %d bytes, expected at most %d"
                  .formatted(token.length(), TokenClaims.MAX_TOKEN_BYTES)));
    }
    Verification cached = findCachedVerification(token);
    if (cached != null) {
      return completedFuture(cached);
    }
    try {
      return CompletableFuture.supplyAsync(
          () -> verifyAndCache(token), task -> executor.submitTask(sender, forwardedClient, task));
    } catch (RejectedExecutionException _) {
      return completedFuture(new Verification.Overloaded());
    }
  }

  /** Returns {@code valid}, or why its token is no longer valid. */
  public Verification recheckToken(Verification.Valid valid) {
    if (!clock.instant().isBefore(valid.claims().expiryTime())) {
      return new Verification.Expired();
    }
    return keys.getValue().containsKey(valid.signingKey())
        ? valid
        : new Verification.Invalid("The token's key has been removed from the node's key set");
  }

  /** Reads the key set now, instead of at the next poll. */
  public void reloadKeys() {
    keys.reloadIfChanged();
  }

  @Override
  public void close() {
    keys.close();
    pool.shutdown();
  }

  /** A running node uses even a misconfigured set, because that may revoke a key. */
  private static VerificationKeys parseKeys(Path jwksFile, String json) throws IOException {
    var parsedKeys = new VerificationKeys(jwksFile, json);
    parsedKeys
        .findConfigurationError()
        .ifPresent(error ->
            LOG.atWarn().addKeyValue("event", "jwks_misconfigured").log("{} {}", jwksFile, error));
    return parsedKeys;
  }

  private @Nullable Verification findCachedVerification(String token) {
    Verification.Valid cached = validTokens.getIfPresent(token);
    Verification current = cached == null ? null : recheckToken(cached);
    if (current instanceof Verification.Invalid) {
      // The set may have the same key with other parameters.
      validTokens.invalidate(token);
      return null;
    }
    return current;
  }

  private Verification verifyAndCache(String token) {
    Verification cached = findCachedVerification(token);
    if (cached != null) {
      return cached;
    }
    if (!TOKEN_CHARACTERS.matchesAllOf(token)) {
      return new Verification.Invalid(
          "The token has a character other than '.' and those of Base64url without padding");
    }
    try {
      Verification verification = verifySignatureAndClaims(SignedJWT.parse(token));
      if (verification instanceof Verification.Valid valid) {
        validTokens.put(token, valid);
      }
      return verification;
    } catch (ParseException | JOSEException | BadJWTException | RuntimeException e) {
      return new Verification.Invalid("The token is invalid: " + e.getMessage());
    }
  }

  private Verification verifySignatureAndClaims(SignedJWT token)
      throws JOSEException, ParseException, BadJWTException {
    Optional<JWK> key = keys.getValue().findSigningKey(token);
    if (key.isEmpty()) {
      return new Verification.Invalid(
          "The token has no ES256 or RS256 signature of a key in the node's key set");
    }
    JWTClaimsSet claimsSet = token.getJWTClaimsSet();
    TokenClaims.checkRawClaims(token.getPayload().toJSONObject());
    Instant now = clock.instant();
    if (claimsSet.getExpirationTime() != null
        && !now.isBefore(claimsSet.getExpirationTime().toInstant())) {
      return new Verification.Expired();
    }
    claimsVerifier.verify(claimsSet, /* context= */ null);
    TokenClaims claims = TokenClaims.parseClaims(claimsSet);
    Duration lifetime = Duration.between(now, claims.expiryTime());
    return lifetime.compareTo(TokenClaims.MAX_LIFETIME.plus(MAX_CLOCK_SKEW)) > 0
        ? new Verification.Invalid(
            "The token expires in %d s, expected at most %d s"
                .formatted(lifetime.toSeconds(), TokenClaims.MAX_LIFETIME.toSeconds()))
        : new Verification.Valid(claims, key.get());
  }
}
