package io.cellfleet.executor.codec;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.Splitter;
import com.google.common.collect.LinkedListMultimap;
import com.google.common.collect.ListMultimap;
import com.google.protobuf.ByteString;
import io.cellfleet.api.InvalidArgumentException;
import java.net.URLEncoder;
import java.util.StringJoiner;
import java.util.random.RandomGenerator;
import tools.jackson.core.JacksonException;
import tools.jackson.core.JsonParser;
import tools.jackson.core.JsonToken;

/**
 * Decodes and validates a method's argument record. Immutable and thread-safe.
 *
 * <p>Invalid input causes an {@link InvalidArgumentException} that names the member and the cause.
 */
public final class ArgumentCodec {
  private static final ByteString BYTE_ORDER_MARK = ByteString.fromHex("efbbbf");

  private final RecordCodec codec;
  private final boolean queryString;

  private ArgumentCodec(Class<?> recordType, Naming naming, boolean queryString) {
    codec = new RecordCodec(recordType, CodecScope.createRoot(naming));
    this.queryString = queryString;
    if (queryString) {
      codec.checkMembersAreParameters();
    }
  }

  /** Returns a codec for a JSON object. A blank body counts as an empty object. */
  public static ArgumentCodec forJsonBody(Class<?> recordType) {
    return new ArgumentCodec(recordType, Naming.JAVA, false);
  }

  /** Returns a codec for the JSON object in an alarm or message, which has the stored names. */
  public static ArgumentCodec forStorage(Class<?> recordType) {
    return new ArgumentCodec(recordType, Naming.STORED, false);
  }

  /** Returns a codec for a percent-encoded query string. */
  public static ArgumentCodec forQueryString(Class<?> recordType) {
    return new ArgumentCodec(recordType, Naming.JAVA, true);
  }

  /** Returns the record that a client's {@code argument} encodes. */
  public Object decodeArgument(ByteString argument) {
    return decodeFromSource(argument, TypeCodec.Source.REQUEST);
  }

  /** Returns the record of an alarm or message, which any application version may have stored. */
  public Object decodeStoredArgument(ByteString argument) {
    return decodeFromSource(argument, TypeCodec.Source.TRIGGER);
  }

  /** Encodes {@code argument} as a client would, without validating it. */
  public ByteString encodeArgument(Object argument) {
    return convertJson(Json.writeDocument(generator -> codec.writeValue(generator, argument)));
  }

  /** Encodes the {@code argument} of an alarm or message, without validating it. */
  public ByteString encodeStoredArgument(Object argument, StateMembers members) {
    return Json.writeDocument(
        generator -> codec.writeValue(generator, argument),
        _ -> {},
        Json.WriteOptions.forStorage(members));
  }

  /** Returns whether the argument record has any component. */
  public boolean hasMembers() {
    return !codec.getMembers().isEmpty();
  }

  private Object decodeFromSource(ByteString argument, TypeCodec.Source source) {
    try {
      return queryString
          ? codec.readParameters(parseQueryString(argument.toString(ISO_8859_1)))
          : Json.readDocument(checkEncoding(argument), parser -> readBody(parser, source));
    } catch (DecodingException e) {
      throw new InvalidArgumentException(String.valueOf(e.getMessage()));
    } catch (JacksonException e) {
      throw new InvalidArgumentException("The body is not valid JSON: " + e.getOriginalMessage());
    }
  }

  /** Returns {@code body} without a byte order mark. The parser alone accepts overlong UTF-8. */
  private static ByteString checkEncoding(ByteString body) {
    if (!body.isValidUtf8()) {
      throw new DecodingException("The body is not valid UTF-8");
    }
    return body.startsWith(BYTE_ORDER_MARK) ? body.substring(BYTE_ORDER_MARK.size()) : body;
  }

  private Object readBody(JsonParser parser, TypeCodec.Source source) {
    if (!parser.hasCurrentToken()) {
      return codec.readEmptyBody();
    }
    Object argument = codec.readValue(parser, source);
    if (parser.nextToken() != null) {
      throw DecodingException.forToken("the end of the body", parser);
    }
    return argument;
  }

  private static ListMultimap<String, String> parseQueryString(String query) {
    ListMultimap<String, String> parameters = LinkedListMultimap.create();
    for (String parameter : Splitter.on('&').omitEmptyStrings().split(query)) {
      String[] parts = parameter.split("=", 2);
      try {
        String value = parts.length == 2 ? PercentEncoding.decodeParameter(parts[1]) : "";
        parameters.put(PercentEncoding.decodeParameter(parts[0]), value);
      } catch (IllegalArgumentException _) {
        throw DecodingException.forText("valid percent-encoding of UTF-8", parameter);
      }
    }
    return parameters;
  }

  /** Returns an encoded argument that satisfies the component types and their ranges. */
  public ByteString createSample(RandomGenerator random) {
    return convertJson(Json.writeDocument(generator -> codec.writeSample(generator, random)));
  }

  private ByteString convertJson(ByteString json) {
    return queryString ? Json.readDocument(json, this::toQueryString) : json;
  }

  private boolean isOptionalMember(String name) {
    RecordMember member = codec.findMember(name);
    return member != null && member.isOptional();
  }

  private ByteString toQueryString(JsonParser parser) {
    StringJoiner query = new StringJoiner("&");
    Json.forEachMember(
        parser,
        name -> {
          String prefix = URLEncoder.encode(name, UTF_8) + "=";
          if (parser.isExpectedStartArrayToken()) {
            if (parser.nextToken() == JsonToken.END_ARRAY && isOptionalMember(name)) {
              query.add(URLEncoder.encode(name + RecordCodec.EMPTY_LIST_SUFFIX, UTF_8));
            }
            for (; !parser.hasToken(JsonToken.END_ARRAY); parser.nextToken()) {
              query.add(prefix + URLEncoder.encode(parser.getString(), UTF_8));
            }
          } else {
            query.add(prefix + URLEncoder.encode(parser.getString(), UTF_8));
          }
        });
    return ByteString.copyFromUtf8(query.toString());
  }
}
