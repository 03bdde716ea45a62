package io.cellfleet.server.http;

import java.util.regex.Pattern;

/**
 * A request's path, without a trailing slash, and its query string. Both are still percent-encoded,
 * and each character stands for one byte.
 */
record RequestTarget(String path, String query) {
  /** The prefix of the absolute form, which clients send through proxies. */
  private static final Pattern SCHEME_AND_AUTHORITY = Pattern.compile("^(?i)https?://[^/]*");

  static RequestTarget parse(String uri) {
    int queryIndex = uri.indexOf('?');
    String path = queryIndex < 0 ? uri : uri.substring(0, queryIndex);
    if (!path.startsWith("/")) {
      path = SCHEME_AND_AUTHORITY.matcher(path).replaceFirst("");
    }
    return new RequestTarget(
        path.endsWith("/") ? path.substring(0, path.length() - 1) : path,
        queryIndex < 0 ? "" : uri.substring(queryIndex + 1));
  }
}
