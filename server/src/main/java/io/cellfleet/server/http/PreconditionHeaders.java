package io.cellfleet.server.http;

import static com.google.common.base.Preconditions.checkArgument;
import static java.util.Objects.requireNonNullElse;

import com.google.common.primitives.Longs;
import io.cellfleet.core.proto.CellRequest;
import io.cellfleet.core.proto.VersionSet;
import io.netty.handler.codec.http.HttpHeaders;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.util.AsciiString;
import java.util.Optional;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Parses {@code If-Match} and {@code If-None-Match} (RFC 9110, section 13.1). A cell's entity tag
 * is its version in double quotes. A version without them, which a shell easily removes, is the
 * same.
 */
final class PreconditionHeaders {
  private static final AsciiString IF_MATCH = AsciiString.cached("If-Match");
  private static final AsciiString IF_NONE_MATCH = AsciiString.cached("If-None-Match");

  /** One element of a list. A quoted tag may contain commas, and empty elements are skipped. */
  private static final Pattern ELEMENT =
      Pattern.compile(
          "[ \\t,]*+(?:(?<weak>W/)?\"(?<quoted>[!#-~\\x80-\\xff]*+)\"|(?<bare>[0-9]++))[ \\t]*+(?:,[ \\t,]*+|\\z)");

  private PreconditionHeaders() {}

  static String formatEntityTag(long version) {
    return "\"" + version + "\"";
  }

  /** Sets the precondition of {@code cellRequest}, or returns why {@code headers} are invalid. */
  static Optional<Problem> parseHeaders(HttpHeaders headers, CellRequest.Builder cellRequest) {
    try {
      if (headers.contains(IF_MATCH)) {
        cellRequest
            .getPreconditionBuilder()
            .setIfMatch(parseTags(headers, IF_MATCH, /* includesWeakTags= */ false));
      }
      if (headers.contains(IF_NONE_MATCH)) {
        VersionSet tags = parseTags(headers, IF_NONE_MATCH, /* includesWeakTags= */ true);
        // Without a version or "*", the condition is always true.
        if (tags.getAny() || tags.getVersionsCount() > 0) {
          checkArgument(
              cellRequest.getCommand(),
              "Expected If-None-Match only on a command: a query's result also depends on the time and the application, so 304 could be stale");
          cellRequest.getPreconditionBuilder().setIfNoneMatch(tags);
        }
      }
      return Optional.empty();
    } catch (IllegalArgumentException e) {
      return Optional.of(
          new Problem(
              HttpResponseStatus.BAD_REQUEST,
              "invalid_precondition",
              String.valueOf(e.getMessage())));
    }
  }

  private static VersionSet parseTags(
      HttpHeaders headers, AsciiString name, boolean includesWeakTags) {
    String value = String.join(",", headers.getAll(name));
    if (value.equals("*")) {
      return VersionSet.newBuilder().setAny(true).build();
    }
    SortedSet<Long> versions = new TreeSet<>();
    Matcher element = ELEMENT.matcher(value);
    int offset = 0;
    do {
      checkArgument(
          element.region(offset, value.length()).lookingAt(),
          "Expected * or a list of entity tags such as \"17\" in %s, got '%s'",
          name,
          value);
      String tag = requireNonNullElse(element.group("quoted"), element.group("bare"));
      // As a foreign tag, it would make If-None-Match true, and a creation would overwrite the
      // cell.
      checkArgument(!tag.equals("*"), "Expected * without quotes in %s, got '%s'", name, value);
      Long version = Longs.tryParse(tag);
      if (version != null
          && version >= 0
          && version.toString().equals(tag)
          && (includesWeakTags || element.group("weak") == null)) {
        versions.add(version);
      }
      offset = element.end();
    } while (offset < value.length());
    return VersionSet.newBuilder().addAllVersions(versions).build();
  }
}
