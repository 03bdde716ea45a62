package io.cellfleet.executor;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.base.CharMatcher;
import com.google.common.base.Utf8;
import io.cellfleet.api.InvalidArgumentException;

/** The syntax of the names and ids that are part of URLs and stored keys. */
public final class Names {
  private static final int MAX_ID_BYTES = 256;
  private static final int MAX_LENGTH = 64;
  private static final CharMatcher VALID_CHARACTERS =
      CharMatcher.inRange('a', 'z')
          .or(CharMatcher.inRange('A', 'Z'))
          .or(CharMatcher.inRange('0', '9'))
          .or(CharMatcher.anyOf("_-"));

  private Names() {}

  /** Returns whether an application could give {@code name} to a cell type or a method. */
  public static boolean isValidName(String name) {
    return !name.isEmpty() && name.length() <= MAX_LENGTH && VALID_CHARACTERS.matchesAllOf(name);
  }

  static void checkName(String name) {
    checkArgument(
        isValidName(name),
        "invalid name '%s'; expected 1 to %s ASCII letters, digits, '_' or '-'",
        name,
        MAX_LENGTH);
  }

  /** Throws {@link InvalidArgumentException} unless {@code id} is a valid cell id or alarm name. */
  public static void checkId(String description, String id) {
    int byteCount = Utf8.encodedLength(id);
    if (byteCount == 0 || byteCount > MAX_ID_BYTES) {
      throw new InvalidArgumentException(
          "The %s has %d bytes, expected 1 to %d".formatted(description, byteCount, MAX_ID_BYTES));
    }
  }
}
