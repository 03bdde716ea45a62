package io.cellfleet.server.trace;

import java.util.List;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** The {@code traceparent} header of W3C Trace Context. */
public final class TraceParent {
  /** A version after 00 may append fields. */
  private static final Pattern FORMAT =
      Pattern.compile(
          "(?:00(?=.{53}$)|(?!00|ff)[0-9a-f]{2})-(?!0{32})([0-9a-f]{32})-(?!0{16})[0-9a-f]{16}-[0-9a-f]{2}(?:-.*)?");

  private TraceParent() {}

  /**
   * Returns the trace id in a request's {@code headerValues}. The standard requires that an invalid
   * or repeated header is ignored, not refused.
   */
  public static Optional<String> parseTraceId(List<String> headerValues) {
    if (headerValues.size() != 1) {
      return Optional.empty();
    }
    Matcher matcher = FORMAT.matcher(headerValues.getFirst());
    return matcher.matches() ? Optional.of(matcher.group(1)) : Optional.empty();
  }
}
