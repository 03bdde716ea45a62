package io.cellfleet.executor.codec;

import com.google.common.base.Ascii;
import tools.jackson.core.JsonParser;

/**
 * Well-formed JSON that does not fit the expected type. The message starts with the member's path.
 */
final class DecodingException extends RuntimeException {
  private static final long serialVersionUID = 1;
  private static final int MAX_QUOTED_LENGTH = 64;
  private static final int MAX_PATH_LENGTH = 500;

  private final String path;
  private final String problem;

  DecodingException(String problem) {
    this("", problem);
  }

  private DecodingException(String path, String problem) {
    super(path.isEmpty() ? problem : path + ": " + problem, null, false, false);
    this.path = path;
    this.problem = problem;
  }

  static DecodingException forToken(String expected, JsonParser parser) {
    String actual =
        switch (parser.currentToken()) {
          case START_OBJECT -> "an object";
          case START_ARRAY -> "an array";
          case VALUE_STRING -> "the string \"" + abbreviateText(parser.getString()) + "\"";
          default -> abbreviateText(parser.getString());
        };
    return new DecodingException("expected " + expected + ", got " + actual);
  }

  static DecodingException forText(String expected, String text) {
    return new DecodingException("expected " + expected + ", got '" + abbreviateText(text) + "'");
  }

  /** Returns the same problem, located within the member or array index {@code segment}. */
  DecodingException prependPath(String segment) {
    String longerPath = abbreviateText(segment) + (path.isEmpty() ? "" : "." + path);
    // A response truncates its detail, which must still have the problem.
    return new DecodingException(Ascii.truncate(longerPath, MAX_PATH_LENGTH, "..."), problem);
  }

  private static String abbreviateText(String text) {
    return Ascii.truncate(text, MAX_QUOTED_LENGTH, "...");
  }
}
