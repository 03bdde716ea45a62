package io.cellfleet.cli.converter;

import java.net.URI;
import java.net.URISyntaxException;
import picocli.CommandLine.ITypeConverter;
import picocli.CommandLine.TypeConversionException;

/** Parses {@code PORT}, {@code HOST:PORT} or an HTTP(S) URL into a URL without a trailing slash. */
public final class AdminUrlConverter implements ITypeConverter<URI> {
  @Override
  public URI convert(String text) {
    String address =
        text.strip().replaceFirst("^:?(\\d+)$", SocketAddressConverter.LOOPBACK_HOST + ":$1");
    String url = (address.contains("://") ? address : "http://" + address).replaceFirst("/+$", "");
    if (!url.matches("(?i)https?://[^/?#][^?#]*")) {
      throw createFormatException(text);
    }
    try {
      return new URI(url).parseServerAuthority();
    } catch (URISyntaxException _) {
      throw createFormatException(text);
    }
  }

  private static TypeConversionException createFormatException(String text) {
    return new TypeConversionException(
        "'%s' is neither HOST:PORT nor an http:// or https:// URL".formatted(text));
  }
}
