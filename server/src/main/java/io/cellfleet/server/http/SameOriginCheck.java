package io.cellfleet.server.http;

import com.google.common.base.Ascii;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.util.NetUtil;
import java.util.List;
import java.util.Optional;

/**
 * Keeps web pages from using a loopback listener that has no token. A page's cross-origin request
 * has a foreign {@code Origin}. After DNS rebinding it has a foreign {@code Host}, which is never
 * an IP address.
 *
 * @param hostNames the listener's names other than {@code localhost}
 */
record SameOriginCheck(List<String> hostNames) {
  Optional<Problem> findRefusal(HttpRequest request, List<String> trustedOrigins) {
    String authority = request.headers().get(HttpHeaderNames.HOST, "");
    if (!authority.isEmpty() && !isOwnAuthority(authority)) {
      return Optional.of(
          createProblem(
              "foreign_host",
              "Host",
              authority,
              "localhost, an IP address or the listener's name"));
    }
    String origin = request.headers().get(HttpHeaderNames.ORIGIN);
    return origin == null || isOwnOrigin(request, origin) || trustedOrigins.contains(origin)
        ? Optional.empty()
        : Optional.of(
            createProblem("foreign_origin", "Origin", origin, "the listener's own origin"));
  }

  /** Returns whether {@code origin} has the request's {@code Host}. */
  static boolean isOwnOrigin(HttpRequest request, String origin) {
    String authority = request.headers().get(HttpHeaderNames.HOST, "");
    return Ascii.equalsIgnoreCase(origin, "http://" + authority)
        || Ascii.equalsIgnoreCase(origin, "https://" + authority);
  }

  private boolean isOwnAuthority(String authority) {
    int portIndex = authority.lastIndexOf(':');
    String host =
        Ascii.toLowerCase(
            portIndex > authority.lastIndexOf(']') ? authority.substring(0, portIndex) : authority);
    return host.equals("localhost")
        || NetUtil.isValidIpV4Address(host)
        || NetUtil.isValidIpV6Address(host)
        || host.endsWith(".localhost")
        || hostNames.stream().anyMatch(name -> Ascii.equalsIgnoreCase(name, host));
  }

  private static Problem createProblem(String code, String header, String actual, String expected) {
    return new Problem(
        HttpResponseStatus.FORBIDDEN,
        code,
        "The %s header is '%s', expected %s because this listener has no token"
            .formatted(header, actual, expected));
  }
}
