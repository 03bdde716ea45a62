package io.cellfleet.cli.converter;

import com.google.common.net.HostAndPort;
import java.net.InetSocketAddress;
import picocli.CommandLine.ITypeConverter;
import picocli.CommandLine.TypeConversionException;

/**
 * Parses and resolves {@code HOST:PORT}; {@code PORT} and {@code :PORT} mean loopback. Applies to
 * every InetSocketAddress option.
 */
public final class SocketAddressConverter implements ITypeConverter<InetSocketAddress> {
  public static final String LOOPBACK_HOST = "127.0.0.1";

  @Override
  public InetSocketAddress convert(String text) {
    InetSocketAddress address;
    try {
      HostAndPort parsed = HostAndPort.fromString(text.contains(":") ? text : ":" + text);
      String host = parsed.getHost().isEmpty() ? LOOPBACK_HOST : parsed.getHost();
      address = new InetSocketAddress(host, parsed.getPort());
    } catch (IllegalArgumentException | IllegalStateException _) {
      throw new TypeConversionException(
          "'%s' is not HOST:PORT with a port up to 65535, such as 127.0.0.1:8080".formatted(text));
    }
    if (address.isUnresolved()) {
      throw new TypeConversionException("cannot resolve the host of '%s'".formatted(text));
    }
    return address;
  }
}
