package io.cellfleet.client;

import com.fasterxml.jackson.annotation.JsonSetter;
import com.fasterxml.jackson.annotation.Nulls;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalDouble;
import java.util.OptionalInt;
import java.util.OptionalLong;
import java.util.Set;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JsonParser;
import tools.jackson.core.JsonToken;
import tools.jackson.databind.BeanDescription;
import tools.jackson.databind.DeserializationConfig;
import tools.jackson.databind.DeserializationContext;
import tools.jackson.databind.ValueDeserializer;
import tools.jackson.databind.cfg.JsonNodeFeature;
import tools.jackson.databind.cfg.MapperConfig;
import tools.jackson.databind.deser.ValueDeserializerModifier;
import tools.jackson.databind.deser.bean.BeanDeserializerBase;
import tools.jackson.databind.deser.std.DelegatingDeserializer;
import tools.jackson.databind.introspect.Annotated;
import tools.jackson.databind.introspect.AnnotatedMember;
import tools.jackson.databind.introspect.BeanPropertyDefinition;
import tools.jackson.databind.introspect.NopAnnotationIntrospector;
import tools.jackson.databind.json.JsonMapper;
import tools.jackson.databind.module.SimpleModule;
import tools.jackson.databind.util.TokenBuffer;

/**
 * Keeps a record from getting a default value for a member that the result lacks, as after a rename
 * in the application. Unknown members alone are ignored. Thread-safe.
 *
 * <p>A component must be present unless it is an {@code Optional}. A node normally omits an empty
 * one, so the client requests {@code null} instead. An {@code Optional} that is still absent is
 * then unknown to the application, and may be the old name of an unknown member beside it. Where
 * the result is read as a map or a tree, those nulls are removed again.
 *
 * <p>In a class that is no record, each primitive property must be present.
 */
final class ResultMembers {
  static final String NULLS_HEADER = "Cell-Nulls";
  static final String EXPLICIT_NULLS = "explicit";

  private static final Map<String, String> RECORD_HEADERS = Map.of(NULLS_HEADER, EXPLICIT_NULLS);
  private static final Set<Class<?>> OPTIONAL_TYPES =
      Set.of(Optional.class, OptionalInt.class, OptionalLong.class, OptionalDouble.class);

  private ResultMembers() {}

  /** Returns the request headers for a result of {@code resultType}. */
  static Map<String, String> selectHeaders(Class<?> resultType) {
    return resultType.isRecord() || resultType.isSealed() ? RECORD_HEADERS : Map.of();
  }

  static <T> T readResult(String json, Class<T> resultType, boolean hasExplicitNulls) {
    return Json.RESULT_MAPPER
        .readerFor(resultType)
        .withAttribute(NULLS_HEADER, hasExplicitNulls)
        .readValue(json);
  }

  static JsonMapper.Builder configureMapper(JsonMapper.Builder builder) {
    return builder
        .disable(JsonNodeFeature.READ_NULL_PROPERTIES)
        .changeDefaultNullHandling(handling -> handling.withContentNulls(Nulls.SKIP))
        .addModule(
            new SimpleModule(ResultMembers.class.getName()) {
              @Override
              public void setupModule(SetupContext context) {
                context.insertAnnotationIntrospector(new RequiredComponents());
                context.addDeserializerModifier(new WrapperInstaller());
              }
            });
  }

  /** Treats each component that is no {@code Optional} as if it were annotated as required. */
  private static final class RequiredComponents extends NopAnnotationIntrospector {
    @Override
    public @Nullable Boolean hasRequiredMarker(MapperConfig<?> config, AnnotatedMember member) {
      return isRequired(member) ? true : null;
    }

    @Override
    public JsonSetter.Value findSetterInfo(MapperConfig<?> config, Annotated annotated) {
      return annotated instanceof AnnotatedMember member && isRequired(member)
          ? JsonSetter.Value.forValueNulls(Nulls.FAIL)
          : JsonSetter.Value.empty();
    }

    private static boolean isRequired(AnnotatedMember member) {
      return member.getDeclaringClass().isRecord() && !OPTIONAL_TYPES.contains(member.getRawType());
    }
  }

  private static final class WrapperInstaller extends ValueDeserializerModifier {
    @Override
    public ValueDeserializer<?> modifyDeserializer(
        DeserializationConfig config,
        BeanDescription.Supplier description,
        ValueDeserializer<?> deserializer) {
      if (description.getBeanClass() == Object.class) {
        return new NullRemover(deserializer);
      }
      boolean isRecord = description.getBeanClass().isRecord();
      if (!isRecord && !isBoundByProperties(deserializer)) {
        return deserializer;
      }
      Map<String, String> componentsByMember = new HashMap<>();
      Set<String> optionalComponents = new HashSet<>();
      Set<String> primitiveProperties = new HashSet<>();
      for (BeanPropertyDefinition property : description.get().findProperties()) {
        componentsByMember.put(property.getName(), property.getName());
        property
            .findAliases()
            .forEach(alias -> componentsByMember.put(alias.getSimpleName(), property.getName()));
        if (isRecord && OPTIONAL_TYPES.contains(property.getRawPrimaryType())) {
          optionalComponents.add(property.getName());
        } else if (!isRecord
            && property.couldDeserialize()
            && property.getRawPrimaryType().isPrimitive()) {
          primitiveProperties.add(property.getName());
        }
      }
      return optionalComponents.isEmpty() && primitiveProperties.isEmpty()
          ? deserializer
          : new RenameCheck(
              deserializer, componentsByMember, optionalComponents, primitiveProperties);
    }

    private static boolean isBoundByProperties(ValueDeserializer<?> deserializer) {
      return deserializer instanceof BeanDeserializerBase bean
          && !bean.getValueInstantiator().canCreateUsingDelegate();
    }
  }

  /** Removes the null members of a value that is read as {@code Object}, at every depth. */
  private static final class NullRemover extends DelegatingDeserializer {
    NullRemover(ValueDeserializer<?> delegate) {
      super(delegate);
    }

    @Override
    protected ValueDeserializer<?> newDelegatingInstance(ValueDeserializer<?> delegate) {
      return new NullRemover(delegate);
    }

    @Override
    public Object deserialize(JsonParser parser, DeserializationContext context) {
      Object value = super.deserialize(parser, context);
      removeNulls(value);
      return value;
    }

    private static void removeNulls(@Nullable Object value) {
      if (value instanceof Map<?, ?> map) {
        map.values().removeIf(Objects::isNull);
        map.values().forEach(NullRemover::removeNulls);
      } else if (value instanceof List<?> list) {
        list.forEach(NullRemover::removeNulls);
      }
    }
  }

  /** Buffers one object's members, to compare their names before the instance is created. */
  private static final class RenameCheck extends DelegatingDeserializer {
    private final Map<String, String> componentsByMember;
    private final Set<String> optionalComponents;

    /** Those of a class that is no record. Jackson enforces only required creator parameters. */
    private final Set<String> primitiveProperties;

    RenameCheck(
        ValueDeserializer<?> delegate,
        Map<String, String> componentsByMember,
        Set<String> optionalComponents,
        Set<String> primitiveProperties) {
      super(delegate);
      this.componentsByMember = componentsByMember;
      this.optionalComponents = optionalComponents;
      this.primitiveProperties = primitiveProperties;
    }

    @Override
    protected ValueDeserializer<?> newDelegatingInstance(ValueDeserializer<?> delegate) {
      return new RenameCheck(delegate, componentsByMember, optionalComponents, primitiveProperties);
    }

    @Override
    public Object deserialize(JsonParser parser, DeserializationContext context) {
      // After a type id, the parser is at the next member's name.
      boolean isObject =
          parser.isExpectedStartObjectToken() || parser.hasToken(JsonToken.PROPERTY_NAME);
      boolean hasExplicitNulls = Boolean.TRUE.equals(context.getAttribute(NULLS_HEADER));
      if (!isObject || (!hasExplicitNulls && primitiveProperties.isEmpty())) {
        return super.deserialize(parser, context);
      }
      Set<String> absentComponents = new TreeSet<>(optionalComponents);
      Set<String> absentProperties = new TreeSet<>(primitiveProperties);
      Set<String> unknownMembers = new TreeSet<>();
      TokenBuffer buffer = context.bufferForInputBuffering(parser);
      buffer.writeStartObject();
      for (JsonToken token =
              parser.isExpectedStartObjectToken() ? parser.nextToken() : parser.currentToken();
          token == JsonToken.PROPERTY_NAME;
          token = parser.nextToken()) {
        String component = componentsByMember.get(parser.currentName());
        if (component == null) {
          unknownMembers.add(parser.currentName());
        } else {
          absentComponents.remove(component);
          absentProperties.remove(component);
        }
        buffer.copyCurrentStructure(parser);
      }
      buffer.writeEndObject();
      if (!absentProperties.isEmpty()) {
        return context.reportInputMismatch(
            this, "it lacks the members %s of %s", absentProperties, handledType().getSimpleName());
      }
      // The name of a sealed type's alternative is no component's new name.
      unknownMembers.remove("@type");
      if (!absentComponents.isEmpty() && !unknownMembers.isEmpty()) {
        return context.reportInputMismatch(
            this,
            "it lacks the members %s of %s, which may have been renamed to its unknown members %s",
            absentComponents,
            handledType().getSimpleName(),
            unknownMembers);
      }
      return super.deserialize(buffer.asParserOnFirstToken(context), context);
    }
  }
}
