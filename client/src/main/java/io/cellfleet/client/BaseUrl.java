package io.cellfleet.client;

import static java.util.Objects.requireNonNullElse;

import java.net.InetSocketAddress;
import java.net.URI;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** The scheme and unresolved address of a cell API. */
record BaseUrl(boolean usesTls, InetSocketAddress address) {
  /** {@link URI#getHost} refuses underscores, which the names of containers often have. */
  private static final Pattern AUTHORITY =
      Pattern.compile("(?:.*@)?(?:\\[(?<ipv6>.+)]|(?<name>[\\w.-]+))(?::(?<port>\\d{1,5})?)?");

  static BaseUrl parse(String text) {
    URI url = URI.create(text.strip());
    boolean usesTls = "https".equalsIgnoreCase(url.getScheme());
    Matcher authority = AUTHORITY.matcher(requireNonNullElse(url.getRawAuthority(), ""));
    if (!(usesTls || "http".equalsIgnoreCase(url.getScheme()))
        || !authority.matches()
        || url.getRawPath().length() > 1
        || url.getRawQuery() != null) {
      throw new IllegalArgumentException(
          "url is '%s', expected http://HOST[:PORT] or https://HOST[:PORT]".formatted(text));
    }
    String host = requireNonNullElse(authority.group("ipv6"), authority.group("name"));
    String port = requireNonNullElse(authority.group("port"), usesTls ? "443" : "80");
    return new BaseUrl(usesTls, InetSocketAddress.createUnresolved(host, Integer.parseInt(port)));
  }
}
