package io.cellfleet.client;

import java.net.InetSocketAddress;
import java.net.URI;

/** The scheme and unresolved address of a cell API. */
record BaseUrl(boolean usesTls, InetSocketAddress address) {
  static BaseUrl parse(String text) {
    URI url = URI.create(text.strip());
    boolean usesTls = "https".equalsIgnoreCase(url.getScheme());
    if (!(usesTls || "http".equalsIgnoreCase(url.getScheme()))
        || url.getHost() == null
        || url.getRawPath().length() > 1
        || url.getRawQuery() != null) {
      throw new IllegalArgumentException(
          "url is '%s', expected http://HOST[:PORT] or https://HOST[:PORT]".formatted(text));
    }
    int defaultPort = usesTls ? 443 : 80;
    // URI keeps the brackets of an IPv6 literal.
    String host = url.getHost().replace("[", "").replace("]", "");
    return new BaseUrl(
        usesTls,
        InetSocketAddress.createUnresolved(host, url.getPort() < 0 ? defaultPort : url.getPort()));
  }
}
