package io.cellfleet.server.http;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;

import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpResponseStatus;
import java.security.MessageDigest;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * The token that a listener requires. It has two accepted values during a rotation. Without a
 * value, {@link SameOriginCheck} applies instead. Immutable.
 */
public final class BearerToken {
  public static final BearerToken NONE = new BearerToken(null);

  static final Problem UNAUTHORIZED =
      new Problem(
          HttpResponseStatus.UNAUTHORIZED,
          "unauthorized",
          "Expected the header 'Authorization: Bearer TOKEN' with this listener's token",
          Map.of("WWW-Authenticate", "Bearer"));

  private static final String SCHEME = "Bearer ";

  private final byte[][] acceptedValues;
  private final SameOriginCheck originCheck;

  /** A null or blank {@code token} is not required. */
  public BearerToken(@Nullable String token) {
    this(token == null ? List.of() : List.of(token), List.of());
  }

  /**
   * Blank {@code values} and surrounding whitespace are ignored. {@code hostNames} are the
   * listener's names other than {@code localhost}.
   */
  public BearerToken(List<String> values, List<String> hostNames) {
    acceptedValues =
        values.stream()
            .filter(value -> !value.isBlank())
            .map(value -> value.strip().getBytes(UTF_8))
            .toArray(byte[][]::new);
    originCheck = new SameOriginCheck(hostNames);
  }

  public boolean isRequired() {
    return acceptedValues.length > 0;
  }

  /**
   * Returns why {@code request} is refused. Pages of {@code trustedOrigins} count as the listener's
   * own.
   */
  Optional<Problem> findRefusal(HttpRequest request, List<String> trustedOrigins) {
    if (!isRequired()) {
      return originCheck.findRefusal(request, trustedOrigins);
    }
    return isPresentIn(request) ? Optional.empty() : Optional.of(UNAUTHORIZED);
  }

  /** Returns the bearer token in the {@code Authorization} header of {@code request}. */
  static Optional<String> findValue(HttpRequest request) {
    String header = request.headers().get(HttpHeaderNames.AUTHORIZATION, "");
    return header.regionMatches(/* ignoreCase= */ true, 0, SCHEME, 0, SCHEME.length())
        ? Optional.of(header.substring(SCHEME.length()).strip())
        : Optional.empty();
  }

  boolean isPresentIn(HttpRequest request) {
    // No accepted value is empty.
    byte[] actual = findValue(request).orElse("").getBytes(ISO_8859_1);
    for (byte[] expected : acceptedValues) {
      // The comparison's duration depends only on the length of its first argument.
      if (MessageDigest.isEqual(actual, expected)) {
        return true;
      }
    }
    return false;
  }
}
