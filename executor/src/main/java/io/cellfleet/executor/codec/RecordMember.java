package io.cellfleet.executor.codec;

import static com.google.common.base.Preconditions.checkArgument;
import static com.google.common.base.Preconditions.checkNotNull;

import io.cellfleet.api.ElementKey;
import io.cellfleet.api.Range;
import java.lang.invoke.MethodHandle;
import java.lang.reflect.ParameterizedType;
import java.lang.reflect.RecordComponent;
import java.lang.reflect.Type;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JsonGenerator;
import tools.jackson.core.JsonParser;
import tools.jackson.core.JsonToken;
import tools.jackson.core.io.SerializedString;

/**
 * One record component as a JSON member. Immutable.
 *
 * <p>An empty {@code Optional} is an omitted member. It is stored as null if another application
 * version has the component as a plain type, since that version would read an omitted one as zero.
 */
final class RecordMember {
  private final int index;
  private final RecordComponent component;
  private final SerializedString name;
  private final String path;
  private final String qualifiedName;
  private final boolean optional;
  private final boolean key;
  private final TypeCodec codec;
  private final long minimum;
  private final long maximum;
  private final boolean bounded;
  private final MethodHandle accessor;

  RecordMember(int index, RecordComponent component, RecordCodec parent, CodecScope parentScope) {
    this.index = index;
    this.component = component;
    name = new SerializedString(parentScope.naming().getName(component, component.getName()));
    CodecScope scope = parentScope.enterMember(parent, name.getValue());
    path = scope.path();
    qualifiedName = component.getDeclaringRecord().getSimpleName() + "." + component.getName();
    optional = component.getType() == Optional.class;
    key = component.isAnnotationPresent(ElementKey.class);
    Type type =
        optional && component.getGenericType() instanceof ParameterizedType generic
            ? generic.getActualTypeArguments()[0]
            : component.getGenericType();
    try {
      codec = TypeCodecs.createCodec(type, scope);
    } catch (IllegalArgumentException e) {
      throw new IllegalArgumentException(qualifiedName + ": " + e.getMessage(), e);
    }
    Range range = component.getAnnotation(Range.class);
    bounded = range != null;
    minimum = range == null ? Long.MIN_VALUE : range.min();
    maximum = range == null ? Long.MAX_VALUE : range.max();
    checkArgument(
        !bounded || Set.<Type>of(int.class, long.class, Integer.class, Long.class).contains(type),
        "%s: @Range requires int or long, got %s",
        qualifiedName,
        type.getTypeName());
    checkArgument(
        minimum <= maximum, "%s: @Range min=%s exceeds max=%s", qualifiedName, minimum, maximum);
    accessor = Handles.createHandle(component.getAccessor());
  }

  int getIndex() {
    return index;
  }

  String getName() {
    return name.getValue();
  }

  /** Returns whether a stored record that lacks this member cannot be read. */
  boolean isRequiredInStorage() {
    return !optional && codec.findZeroValue().isEmpty();
  }

  boolean isOptional() {
    return optional;
  }

  boolean isKey() {
    return key;
  }

  @Nullable Object findComponent(Object record) {
    return Handles.invokeUnary(accessor, record);
  }

  Object getComponent(Object record) {
    return checkNotNull(
        findComponent(record), "%s is null; use Optional for an absent value", qualifiedName);
  }

  TypeCodec getCodec() {
    return codec;
  }

  RecordComponent getRecordComponent() {
    return component;
  }

  /** Returns whether a query string can hold this member: a scalar, or a list or set of them. */
  boolean isParameter() {
    return (codec instanceof ListCodec list ? list.elementCodec() : codec) instanceof ScalarCodec;
  }

  /** Returns whether a query string has one parameter per element of this member. */
  boolean isRepeatedParameter() {
    return codec instanceof ListCodec;
  }

  Object readValue(JsonParser parser, TypeCodec.Source source) {
    return optional && parser.currentToken() == JsonToken.VALUE_NULL
        ? Optional.empty()
        : toComponentValue(codec.readValue(parser, source), source);
  }

  boolean containsUnknownMember(JsonParser parser) {
    return codec.containsUnknownMember(parser);
  }

  /** Returns the component for the values that a query string has under this member's name. */
  Object parseParameter(List<String> texts) {
    TypeCodec.Source source = TypeCodec.Source.REQUEST;
    if (codec instanceof ListCodec list) {
      var elementCodec = (ScalarCodec) list.elementCodec();
      List<Object> elements = texts.stream().map(elementCodec::parseParameter).toList();
      return toComponentValue(list.createCollection(elements), source);
    }
    if (texts.size() > 1) {
      throw new DecodingException("given more than once");
    }
    return toComponentValue(((ScalarCodec) codec).parseParameter(texts.getFirst()), source);
  }

  private Object toComponentValue(Object value, TypeCodec.Source source) {
    if (bounded && source == TypeCodec.Source.REQUEST) {
      long number = ((Number) value).longValue();
      if (number < minimum) {
        throw new DecodingException("expected at least " + minimum + ", got " + number);
      }
      if (number > maximum) {
        throw new DecodingException("expected at most " + maximum + ", got " + number);
      }
    }
    return optional ? Optional.of(value) : value;
  }

  /** Returns the component's value when the member is missing, or throws if it is required. */
  Object getMissingValue(TypeCodec.Source source) {
    if (optional) {
      return Optional.empty();
    }
    return codec
        .findZeroValue()
        .filter(_ -> source != TypeCodec.Source.REQUEST)
        .orElseThrow(
            () -> new DecodingException("required, but missing").prependPath(name.getValue()));
  }

  /**
   * Writes the name of this member, and returns the value that must follow. For an empty {@code
   * Optional} it completes or omits the member, and returns null.
   */
  @Nullable Object startMember(JsonGenerator generator, Object record) {
    Object declared = getComponent(record);
    Object value = optional ? ((Optional<?>) declared).orElse(null) : declared;
    if (value != null) {
      generator.writeName(name);
    } else if (Json.getOptions(generator).writesNull(path)) {
      generator.writeName(name).writeNull();
    }
    return value;
  }

  void writeSample(JsonGenerator generator, RandomGenerator random) {
    if (optional && random.nextBoolean()) {
      return;
    }
    generator.writeName(name);
    if (bounded) {
      generator.writeNumber(Math.clamp(random.nextLong(1, 200), minimum, maximum));
    } else {
      codec.writeSample(generator, random);
    }
  }

  Map<String, Object> describeSchema(SchemaRegistry schemas) {
    Map<String, Object> schema = new TreeMap<>(codec.describeSchema(schemas));
    if (minimum != Long.MIN_VALUE) {
      schema.put("minimum", minimum);
    }
    if (maximum != Long.MAX_VALUE) {
      schema.put("maximum", maximum);
    }
    return schema;
  }
}
