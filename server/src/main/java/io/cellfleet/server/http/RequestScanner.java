package io.cellfleet.server.http;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import io.netty.buffer.ByteBuf;
import io.netty.util.AsciiString;

/**
 * Recognizes a request that can be refused without decoding it.
 *
 * <p>Invariant: Netty's decoder would read accepted input as exactly one valid, complete and
 * authorized GET or POST that keeps its connection open. Everything unusual is left to that
 * decoder, and no request ever runs on this class's verdict.
 *
 * <p>Not thread-safe. The event loop owns each instance.
 */
final class RequestScanner {
  private static final int MAX_REQUEST_BYTES = 4096;
  private static final int MAX_LENGTH_DIGITS = 4;
  private static final String REQUEST_LINE_END = " HTTP/1.1\r\n";

  private final String pathPrefix;
  private final BearerToken token;
  private final byte[] bytes = new byte[MAX_REQUEST_BYTES];
  private int length;
  private int position;

  RequestScanner(String pathPrefix, BearerToken token) {
    this.pathPrefix = pathPrefix;
    this.token = token;
  }

  /** Returns whether {@code input}, which is not consumed, is one request below the path prefix. */
  boolean isSingleRequest(ByteBuf input) {
    length = input.readableBytes();
    if (length > MAX_REQUEST_BYTES) {
      return false;
    }
    input.getBytes(input.readerIndex(), bytes, 0, length);
    position = 0;
    if (!(skipText("POST ") || skipText("GET ")) || !skipText(pathPrefix)) {
      return false;
    }
    skipRange('!', '~');
    return skipText(REQUEST_LINE_END) && scanHeadersAndBody();
  }

  private boolean scanHeadersAndBody() {
    int contentLength = -1;
    String authorization = null;
    while (!skipText("\r\n")) {
      int nameStart = position;
      while (position < length && isNameCharacter(bytes[position])) {
        position++;
      }
      if (position == nameStart || !skipText(": ")) {
        return false;
      }
      int valueStart = position;
      skipRange(' ', '~');
      if (matchesName(nameStart, "content-length:")) {
        if (contentLength >= 0 || (contentLength = parseLength(valueStart)) < 0) {
          return false;
        }
      } else if (matchesName(nameStart, "authorization:") && authorization == null) {
        authorization = readValue(valueStart);
      } else if (matchesName(nameStart, "transfer-encoding:")
          || matchesName(nameStart, "expect:")
          || matchesName(nameStart, "sec-websocket-") // An early draft's handshake has a body.
          || (matchesName(nameStart, "connection:")
              && !readValue(valueStart).equalsIgnoreCase("keep-alive"))) {
        return false;
      }
      if (!skipText("\r\n")) {
        return false;
      }
    }
    return length - position == Math.max(0, contentLength)
        && token.isAuthorized(authorization == null ? "" : authorization);
  }

  private static boolean isNameCharacter(byte value) {
    return (value >= 'a' && value <= 'z')
        || (value >= 'A' && value <= 'Z')
        || (value >= '0' && value <= '9')
        || value == '-';
  }

  private boolean skipText(String expected) {
    for (int index = 0; index < expected.length(); index++) {
      if (position + index >= length || bytes[position + index] != expected.charAt(index)) {
        return false;
      }
    }
    position += expected.length();
    return true;
  }

  private void skipRange(char lowest, char highest) {
    while (position < length && bytes[position] >= lowest && bytes[position] <= highest) {
      position++;
    }
  }

  private boolean matchesName(int start, String lowerCasePrefix) {
    for (int index = 0; index < lowerCasePrefix.length(); index++) {
      if (start + index >= length
          || AsciiString.toLowerCase((char) bytes[start + index])
              != lowerCasePrefix.charAt(index)) {
        return false;
      }
    }
    return true;
  }

  private String readValue(int start) {
    return new String(bytes, start, position - start, ISO_8859_1);
  }

  /** Returns the decimal number from {@code start} to the position, or -1 if there is none. */
  private int parseLength(int start) {
    if (position == start || position - start > MAX_LENGTH_DIGITS) {
      return -1;
    }
    int value = 0;
    for (int index = start; index < position; index++) {
      int digit = Character.digit(bytes[index], 10);
      if (digit < 0) {
        return -1;
      }
      value = 10 * value + digit;
    }
    return value;
  }
}
