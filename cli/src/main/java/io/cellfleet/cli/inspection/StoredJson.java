package io.cellfleet.cli.inspection;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.protobuf.ByteString;
import tools.jackson.core.JsonParser;
import tools.jackson.core.JsonToken;
import tools.jackson.core.StreamReadFeature;
import tools.jackson.core.TokenStreamFactory;
import tools.jackson.core.json.JsonFactory;
import tools.jackson.databind.DeserializationFeature;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;
import tools.jackson.databind.node.ArrayNode;
import tools.jackson.databind.node.ObjectNode;
import tools.jackson.databind.util.RawValue;

/**
 * Reads JSON whose Java types are unknown. A number with a fraction or an exponent becomes a raw
 * node with its text, because a double would round a decimal, and a BigDecimal has no -0.0.
 * Thread-safe.
 */
public final class StoredJson {
  /** Map keys are member names, and Jackson's table of those refuses keys whose hashes collide. */
  private static final JsonMapper JSON =
      JsonMapper.builder(
              JsonFactory.builder()
                  .disable(TokenStreamFactory.Feature.CANONICALIZE_PROPERTY_NAMES)
                  .enable(StreamReadFeature.STRICT_DUPLICATE_DETECTION)
                  .build())
          .disable(DeserializationFeature.FAIL_ON_TRAILING_TOKENS)
          .build();

  private StoredJson() {}

  /** Throws a {@link RuntimeException} unless {@code json} is blank or one JSON value. */
  public static JsonNode parseValue(String json) {
    try (JsonParser parser = JSON.createParser(json)) {
      JsonNode value = parser.nextToken() == null ? JSON.missingNode() : readValue(parser);
      checkArgument(parser.nextToken() == null, "more text follows the JSON value");
      return value;
    }
  }

  public static ByteString encodeValue(JsonNode value) {
    return ByteString.copyFrom(JSON.writeValueAsBytes(value));
  }

  private static JsonNode readValue(JsonParser parser) {
    return switch (parser.currentToken()) {
      case START_OBJECT -> {
        ObjectNode object = JSON.createObjectNode();
        for (String name = parser.nextName(); name != null; name = parser.nextName()) {
          parser.nextToken();
          object.set(name, readValue(parser));
        }
        yield object;
      }
      case START_ARRAY -> {
        ArrayNode array = JSON.createArrayNode();
        while (parser.nextToken() != JsonToken.END_ARRAY) {
          array.add(readValue(parser));
        }
        yield array;
      }
      case VALUE_NUMBER_FLOAT ->
          JSON.getNodeFactory().rawValueNode(new RawValue(parser.getString()));
      default -> JSON.readTree(parser);
    };
  }
}
