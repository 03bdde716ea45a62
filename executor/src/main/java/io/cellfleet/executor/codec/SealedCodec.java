package io.cellfleet.executor.codec;

import static com.google.common.base.Preconditions.checkArgument;
import static java.util.Objects.requireNonNull;

import com.google.common.collect.Maps;
import com.google.protobuf.ByteString;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JsonGenerator;
import tools.jackson.core.JsonParser;
import tools.jackson.core.JsonToken;

/**
 * A sealed interface of records, as the JSON object of the value's record with a member that names
 * that record. The member is written first, and is read at any position.
 */
final class SealedCodec implements TypeCodec {
  /** It is no Java identifier, so no record component has this name. */
  static final String TYPE_MEMBER = "@type";

  private final Class<?> type;
  private final Map<String, RecordCodec> alternativesByName = new LinkedHashMap<>();
  private final Map<Class<?>, RecordCodec> alternativesByClass = new HashMap<>();

  /** The bytes with which a node starts the object of each alternative. */
  private final Map<ByteString, RecordCodec> alternativesByPrefix = new LinkedHashMap<>();

  SealedCodec(Class<?> type, CodecScope scope) {
    this.type = type;
    addAlternatives(type, scope);
  }

  static boolean isSealedInterface(Class<?> type) {
    return type.isInterface() && type.isSealed();
  }

  private void addAlternatives(Class<?> parent, CodecScope scope) {
    for (Class<?> subtype : parent.getPermittedSubclasses()) {
      if (isSealedInterface(subtype)) {
        addAlternatives(subtype, scope);
      } else if (!alternativesByClass.containsKey(subtype)) {
        checkArgument(
            subtype.isRecord(),
            "sealed interface %s permits %s; expected only records and sealed interfaces",
            parent.getName(),
            subtype.getName());
        String name = scope.naming().getName(subtype, subtype.getSimpleName());
        var codec = new RecordCodec(subtype, scope.enterMember(this, name), name);
        checkArgument(
            alternativesByName.put(name, codec) == null,
            "two records of sealed interface %s are named '%s'",
            type.getName(),
            name);
        alternativesByClass.put(subtype, codec);
        alternativesByPrefix.put(
            ByteString.copyFromUtf8("{\"%s\":\"%s\"".formatted(TYPE_MEMBER, name)), codec);
      }
    }
  }

  /** Returns the alternatives by name, in the order of their declaration. */
  Map<String, RecordCodec> getAlternatives() {
    return alternativesByName;
  }

  RecordCodec getAlternative(Object value) {
    return requireNonNull(alternativesByClass.get(value.getClass()));
  }

  /** Returns the alternative of the value at {@code parser}, which does not move, or null. */
  @Nullable RecordCodec findAlternative(JsonParser parser) {
    try {
      return selectAlternative(parser);
    } catch (DecodingException _) {
      return null;
    }
  }

  private RecordCodec selectAlternative(JsonParser parser) {
    if (!parser.isExpectedStartObjectToken()) {
      throw DecodingException.forToken("an object with the member " + TYPE_MEMBER, parser);
    }
    ByteString json = Json.sliceRemainder(parser);
    for (Map.Entry<ByteString, RecordCodec> entry : alternativesByPrefix.entrySet()) {
      if (json.startsWith(entry.getKey())) {
        return entry.getValue();
      }
    }
    String expected = "one of " + alternativesByName.keySet();
    try (JsonParser lookahead = Json.openStreamParser(json)) {
      for (String name = lookahead.nextName(); name != null; name = lookahead.nextName()) {
        boolean isString = lookahead.nextToken() == JsonToken.VALUE_STRING;
        if (name.equals(TYPE_MEMBER)) {
          RecordCodec codec = isString ? alternativesByName.get(lookahead.getString()) : null;
          if (codec == null) {
            throw DecodingException.forToken(expected, lookahead).prependPath(TYPE_MEMBER);
          }
          return codec;
        }
        lookahead.skipChildren();
      }
    }
    throw new DecodingException("required, but missing; expected " + expected)
        .prependPath(TYPE_MEMBER);
  }

  @Override
  public Object readValue(JsonParser parser, Source source) {
    return selectAlternative(parser).readValue(parser, source);
  }

  @Override
  public void writeValue(JsonGenerator generator, Object value) {
    getAlternative(value).writeValue(generator, value);
  }

  @Override
  public List<TypeCodec> listChildren() {
    return List.copyOf(alternativesByName.values());
  }

  @Override
  public Class<?> findRecordType() {
    return type;
  }

  @Override
  public boolean containsUnknownMember(JsonParser parser) {
    RecordCodec codec = findAlternative(parser);
    return codec == null
        ? TypeCodec.super.containsUnknownMember(parser)
        : codec.containsUnknownMember(parser);
  }

  @Override
  public Optional<Object> findZeroValue() {
    return Optional.empty();
  }

  @Override
  public void writeSample(JsonGenerator generator, RandomGenerator random) {
    listChildren().get(random.nextInt(alternativesByName.size())).writeSample(generator, random);
  }

  @Override
  public Map<String, Object> describeSchema(SchemaRegistry schemas) {
    return schemas.registerSchema(
        type,
        /* isAlternative= */ false,
        () -> {
          Map<String, Map<String, Object>> references = new LinkedHashMap<>();
          alternativesByName.forEach(
              (name, codec) -> references.put(name, codec.describeSchema(schemas)));
          return Map.of(
              "oneOf",
              List.copyOf(references.values()),
              "discriminator",
              Map.of(
                  "propertyName",
                  TYPE_MEMBER,
                  "mapping",
                  Maps.transformValues(
                      references, reference -> requireNonNull(reference.get("$ref")))));
        });
  }
}
