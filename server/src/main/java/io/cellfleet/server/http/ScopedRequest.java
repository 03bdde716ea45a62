package io.cellfleet.server.http;

import io.cellfleet.server.token.TokenClaims;
import io.cellfleet.server.token.TokenVerifier;
import io.cellfleet.server.token.Verification;
import io.netty.handler.codec.http.DefaultHttpRequest;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpResponseStatus;
import java.util.Map;
import java.util.Optional;

/** A request with a scoped token, whose URI no longer has that token. */
final class ScopedRequest extends DefaultHttpRequest {
  final Verification verification;

  private final TokenVerifier verifier;

  ScopedRequest(
      HttpRequest request, String uri, Verification verification, TokenVerifier verifier) {
    super(request.protocolVersion(), request.method(), uri, request.headers());
    this.verification = verification;
    this.verifier = verifier;
  }

  /** Returns the check of a stream's token. It does not reference the request's headers. */
  EventStreamRoute.Authorization createAuthorization() {
    TokenVerifier tokenVerifier = verifier;
    var valid = (Verification.Valid) verification;
    return () -> findProblem(tokenVerifier.recheckToken(valid));
  }

  /** Call it only if the token is valid. */
  TokenClaims getClaims() {
    return ((Verification.Valid) verification).claims();
  }

  /** Returns whether the token is valid and has a grant for the call. */
  boolean permitsCall(String type, String id, String method) {
    return verification instanceof Verification.Valid valid
        && valid.claims().permitsCall(type, id, method);
  }

  static Optional<Problem> findProblem(Verification verification) {
    return switch (verification) {
      case Verification.Valid _ -> Optional.empty();
      case Verification.Invalid(String reason) -> createUnauthorized("invalid_token", reason);
      case Verification.Expired _ ->
          createUnauthorized("token_expired", "The token's expiry time has passed");
      case Verification.Overloaded _ ->
          Optional.of(
              new Problem(
                  HttpResponseStatus.TOO_MANY_REQUESTS,
                  "overloaded",
                  "This node has too many tokens that wait for their verification"));
    };
  }

  private static Optional<Problem> createUnauthorized(String code, String detail) {
    return Optional.of(
        new Problem(
            HttpResponseStatus.UNAUTHORIZED,
            code,
            detail,
            Map.of("WWW-Authenticate", "Bearer error=\"invalid_token\"")));
  }
}
