package io.cellfleet.server.http;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;

import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpResponseStatus;
import java.security.MessageDigest;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The token that a listener requires, if any. Immutable. */
public final class BearerToken {
  public static final BearerToken NONE = new BearerToken(null);

  static final Problem UNAUTHORIZED =
      new Problem(
          HttpResponseStatus.UNAUTHORIZED,
          "unauthorized",
          "Expected the header 'Authorization: Bearer TOKEN' with this listener's token",
          Map.of("WWW-Authenticate", "Bearer"));

  private static final String SCHEME = "Bearer ";

  private final byte[] expected;

  /** A null or blank {@code token} admits every request. Surrounding whitespace is ignored. */
  public BearerToken(@Nullable String token) {
    expected = token == null ? new byte[0] : token.strip().getBytes(UTF_8);
  }

  public boolean isRequired() {
    return expected.length > 0;
  }

  boolean isAuthorized(HttpRequest request) {
    if (!isRequired()) {
      return true;
    }
    String header = request.headers().get(HttpHeaderNames.AUTHORIZATION, "");
    // The comparison's duration depends only on the length of its first argument.
    return header.regionMatches(/* ignoreCase= */ true, 0, SCHEME, 0, SCHEME.length())
        && MessageDigest.isEqual(
            header.substring(SCHEME.length()).strip().getBytes(ISO_8859_1), expected);
  }
}
