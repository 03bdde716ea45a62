package io.cellfleet.executor.codec;

import static com.google.common.base.Preconditions.checkArgument;
import static java.nio.charset.StandardCharsets.ISO_8859_1;

import com.google.protobuf.ByteString;
import java.net.URLDecoder;

/**
 * Decodes the parts of a URL, in which each character stands for one byte.
 *
 * <p>A malformed escape or malformed UTF-8 causes an {@link IllegalArgumentException}, because
 * replacement characters would map different inputs to one value.
 */
public final class PercentEncoding {
  private PercentEncoding() {}

  /** Decodes a path segment, in which a plus sign is literal. */
  public static String decodeSegment(String segment) {
    return decodeParameter(segment.replace("+", "%2B"));
  }

  /** Decodes the name or value of a query parameter, in which a plus sign is a space. */
  public static String decodeParameter(String text) {
    ByteString bytes = ByteString.copyFrom(URLDecoder.decode(text, ISO_8859_1), ISO_8859_1);
    checkArgument(bytes.isValidUtf8(), "'%s' is not UTF-8", text);
    return bytes.toStringUtf8();
  }
}
