package io.cellfleet.client;

import com.fasterxml.jackson.annotation.JsonInclude;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import tools.jackson.core.JacksonException;
import tools.jackson.core.StreamWriteFeature;
import tools.jackson.core.TokenStreamFactory;
import tools.jackson.core.json.JsonFactory;
import tools.jackson.databind.DeserializationFeature;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.MapperFeature;
import tools.jackson.databind.SerializationFeature;
import tools.jackson.databind.cfg.CoercionAction;
import tools.jackson.databind.cfg.CoercionInputShape;
import tools.jackson.databind.cfg.DateTimeFeature;
import tools.jackson.databind.cfg.EnumFeature;
import tools.jackson.databind.json.JsonMapper;
import tools.jackson.databind.module.SimpleModule;
import tools.jackson.databind.type.LogicalType;

/** Maps records to the JSON and query parameters that a node expects. */
final class Json {
  /** Map keys are member names, and Jackson's table of names throws if too many of them collide. */
  private static final JsonFactory FACTORY =
      JsonFactory.builder()
          .disable(TokenStreamFactory.Feature.CANONICALIZE_PROPERTY_NAMES)
          // Before Java 19, Double.toString does not always return the shortest form.
          .enable(StreamWriteFeature.USE_FAST_DOUBLE_WRITER)
          .build();

  /** Encodes arguments, and reads the documents of the fleet itself. */
  static final JsonMapper MAPPER =
      JsonMapper.builder(FACTORY)
          .annotationIntrospector(new ApplicationAnnotations())
          .enable(MapperFeature.INFER_RECORD_GETTERS_FROM_COMPONENTS_ONLY)
          .disable(DateTimeFeature.WRITE_DURATIONS_AS_TIMESTAMPS)
          .enable(DateTimeFeature.WRITE_DATES_WITH_ZONE_ID)
          .disable(EnumFeature.READ_ENUMS_USING_TO_STRING, EnumFeature.WRITE_ENUMS_USING_TO_STRING)
          // A repeated idempotency key needs the same body, also from another process.
          .enable(SerializationFeature.ORDER_MAP_ENTRIES_BY_KEYS)
          .changeDefaultPropertyInclusion(
              inclusion -> inclusion.withValueInclusion(JsonInclude.Include.NON_ABSENT))
          .addModule(SealedTypes.createModule())
          .addModule(SortedSetSerializer.createModule())
          .build();

  /** Accepts only the JSON type that a node writes for a Java type, and rounds no number. */
  static final JsonMapper RESULT_MAPPER =
      ResultMembers.configureMapper(MAPPER.rebuild())
          .enable(DeserializationFeature.USE_BIG_DECIMAL_FOR_FLOATS)
          .disable(DeserializationFeature.ACCEPT_FLOAT_AS_INT)
          .disable(MapperFeature.ALLOW_COERCION_OF_SCALARS)
          .enable(EnumFeature.FAIL_ON_NUMBERS_FOR_ENUMS)
          .withCoercionConfig(
              LogicalType.Textual,
              config ->
                  Stream.of(
                          CoercionInputShape.Integer,
                          CoercionInputShape.Float,
                          CoercionInputShape.Boolean)
                      .forEach(shape -> config.setCoercion(shape, CoercionAction.Fail)))
          .addModule(ExactScalars.createModule())
          .addModule(
              new SimpleModule("OrderedSets")
                  .addAbstractTypeMapping(Set.class, LinkedHashSet.class))
          .build();

  private Json() {}

  static String encodeBody(Object argument) {
    return MAPPER.writeValueAsString(convertToObject(argument));
  }

  /**
   * Returns the names and values. A list or set repeats its name for each element, and an empty one
   * is {@code name[]}.
   */
  static List<Map.Entry<String, String>> encodeParameters(Object argument) {
    List<Map.Entry<String, String>> parameters = new ArrayList<>();
    convertToObject(argument)
        .forEachEntry((name, value) -> {
          if (value.isArray() && value.isEmpty()) {
            parameters.add(Map.entry(name + "[]", ""));
          } else if (value.isArray()) {
            value.forEach(
                element -> parameters.add(Map.entry(name, formatParameter(name, element))));
          } else if (!value.isNull()) {
            parameters.add(Map.entry(name, formatParameter(name, value)));
          }
        });
    return parameters;
  }

  private static String formatParameter(String name, JsonNode value) {
    if (value.isContainer() || value.isNull()) {
      throw new IllegalArgumentException(
          "Query parameter '%s' has type %s, expected a scalar, or a list or set of scalars"
              .formatted(name, value.getNodeType()));
    }
    return value.isFloatingPointNumber() ? MAPPER.writeValueAsString(value) : value.asString();
  }

  private static JsonNode convertToObject(Object argument) {
    JsonNode json;
    try {
      json = MAPPER.valueToTree(argument);
    } catch (JacksonException e) {
      throw new IllegalArgumentException("Cannot encode argument: " + e.getMessage(), e);
    }
    if (!json.isObject()) {
      throw new IllegalArgumentException(
          "argument has JSON type %s, expected a record or a Map".formatted(json.getNodeType()));
    }
    return json;
  }
}
