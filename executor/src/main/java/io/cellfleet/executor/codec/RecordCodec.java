package io.cellfleet.executor.codec;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.collect.ListMultimap;
import io.cellfleet.executor.WorkerThread;
import java.lang.invoke.MethodHandle;
import java.lang.invoke.MethodType;
import java.lang.reflect.RecordComponent;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JsonGenerator;
import tools.jackson.core.JsonParser;
import tools.jackson.core.SerializableString;
import tools.jackson.core.io.SerializedString;

/** A record, as a JSON object with one member per component. */
final class RecordCodec implements TypeCodec {
  /** The query parameter {@code tags[]} without a value is an empty list, and not an absent one. */
  static final String EMPTY_LIST_SUFFIX = "[]";

  private final Class<?> type;

  /** The value of {@link SealedCodec#TYPE_MEMBER}, if this codec belongs to a sealed interface. */
  private final @Nullable String alternativeName;

  private final String path;
  private final Map<String, RecordMember> members = new LinkedHashMap<>();
  private final List<RecordMember> memberList;
  private final List<SerializableString> memberNames;
  private final List<RecordMember> keyMembers;

  /** The canonical constructor, taking an array of the components. */
  private final MethodHandle constructor;

  RecordCodec(Class<?> type, CodecScope scope) {
    this(type, scope, null);
  }

  RecordCodec(Class<?> type, CodecScope scope, @Nullable String alternativeName) {
    this.alternativeName = alternativeName;
    this.type = type;
    path = scope.path();
    RecordComponent[] components = type.getRecordComponents();
    Class<?>[] parameterTypes = new Class<?>[components.length];
    for (int index = 0; index < components.length; index++) {
      var member = new RecordMember(index, components[index], this, scope);
      checkArgument(
          members.put(member.getName(), member) == null,
          "two components of record %s are stored as '%s'",
          type.getName(),
          member.getName());
      parameterTypes[index] = components[index].getType();
    }
    memberList = List.copyOf(members.values());
    memberNames =
        Stream.concat(
                isAlternative() ? Stream.of(SealedCodec.TYPE_MEMBER) : Stream.empty(),
                members.keySet().stream())
            .<SerializableString>map(SerializedString::new)
            .toList();
    keyMembers = members.values().stream().filter(RecordMember::isKey).toList();
    try {
      constructor =
          Handles.createHandle(type.getDeclaredConstructor(parameterTypes))
              .asSpreader(Object[].class, components.length)
              .asType(MethodType.genericMethodType(1));
    } catch (NoSuchMethodException e) {
      throw new IllegalArgumentException(type.getName() + " has no canonical constructor", e);
    }
  }

  /** See {@link CodecScope#path}. */
  String getPath() {
    return path;
  }

  boolean isAlternative() {
    return alternativeName != null;
  }

  /** Returns whether {@code name} is the member that selects this alternative. */
  boolean isTypeMember(String name) {
    return isAlternative() && name.equals(SealedCodec.TYPE_MEMBER);
  }

  List<RecordMember> getMembers() {
    return memberList;
  }

  List<SerializableString> getMemberNames() {
    return memberNames;
  }

  @Nullable RecordMember findMember(String name) {
    return members.get(name);
  }

  @Override
  public List<TypeCodec> listChildren() {
    return memberList.stream().map(RecordMember::getCodec).toList();
  }

  @Override
  public Class<?> findRecordType() {
    return type;
  }

  void checkMembersAreParameters() {
    members.forEach((name, member) ->
        checkArgument(
            member.isParameter(),
            "query parameter %s contains a record or Map; expected a scalar, or a List or Set of scalars",
            name));
  }

  @Override
  public Object readValue(JsonParser parser, Source source) {
    if (source != Source.STORAGE
        && parser.streamReadContext().getNestingDepth() > Json.MAX_NESTING_DEPTH) {
      throw new DecodingException(
          "expected at most %d levels of nested objects and arrays"
              .formatted(Json.MAX_NESTING_DEPTH));
    }
    DecodedValue decoding = Json.findDecoding(parser);
    Object[] values = new Object[members.size()];
    Json.forEachMember(
        parser,
        // A request's syntax errors keep the messages of the general parser.
        source == Source.STORAGE ? memberNames : List.of(),
        name -> {
          if (isTypeMember(name)) {
            if (!parser.getValueAsString("").equals(alternativeName)) {
              throw new DecodingException("given more than once");
            }
          } else if (members.containsKey(name) || !source.ignoresUnknown(parser.currentToken())) {
            RecordMember member = getUnsetMember(name, values);
            values[member.getIndex()] = member.readValue(parser, source);
          } else {
            if (decoding != null) {
              decoding.addUnknownMember(this, name, parser.currentToken());
            }
            parser.skipChildren();
          }
        });
    Object record = createRecord(values, source);
    if (decoding != null) {
      decoding.addInstance(record);
    }
    return record;
  }

  /** Builds the record from the decoded names and values of a query string. */
  Object readParameters(ListMultimap<String, String> parameters) {
    Object[] values = new Object[members.size()];
    for (String name : parameters.keySet()) {
      try {
        List<String> texts = parameters.get(name);
        boolean isEmptyList = namesEmptyList(name) && texts.equals(List.of(""));
        RecordMember member = getUnsetMember(isEmptyList ? removeSuffix(name) : name, values);
        values[member.getIndex()] = member.parseParameter(isEmptyList ? List.of() : texts);
      } catch (DecodingException e) {
        throw e.prependPath(name);
      }
    }
    for (RecordMember member : memberList) {
      // Generated clients omit an empty collection.
      if (values[member.getIndex()] == null && member.isRepeatedParameter()) {
        values[member.getIndex()] = member.getMissingValue(Source.STORAGE);
      }
    }
    return createRecord(values, Source.REQUEST);
  }

  private boolean namesEmptyList(String parameterName) {
    RecordMember member =
        parameterName.endsWith(EMPTY_LIST_SUFFIX) ? members.get(removeSuffix(parameterName)) : null;
    return member != null && member.isRepeatedParameter();
  }

  private static String removeSuffix(String parameterName) {
    return parameterName.substring(0, parameterName.length() - EMPTY_LIST_SUFFIX.length());
  }

  /** Builds the record from a body without any member. */
  Object readEmptyBody() {
    return createRecord(new Object[members.size()], Source.REQUEST);
  }

  private RecordMember getUnsetMember(String name, Object[] values) {
    RecordMember member = members.get(name);
    if (member == null) {
      throw new DecodingException("unknown name; the valid names are " + members.keySet());
    }
    if (values[member.getIndex()] != null) {
      throw new DecodingException("given more than once");
    }
    return member;
  }

  private Object createRecord(Object[] values, Source source) {
    for (RecordMember member : members.values()) {
      if (values[member.getIndex()] == null) {
        values[member.getIndex()] = member.getMissingValue(source);
      }
    }
    WorkerThread.setConstructorRunning(true);
    try {
      return Handles.invokeUnary(constructor, values);
    } catch (IllegalArgumentException e) {
      throw new DecodingException(Objects.requireNonNullElseGet(e.getMessage(), e::toString));
    } finally {
      WorkerThread.setConstructorRunning(false);
    }
  }

  @Override
  public void writeValue(JsonGenerator generator, Object value) {
    writeStart(generator);
    for (RecordMember member : memberList) {
      Object memberValue = member.startMember(generator, value);
      if (memberValue != null) {
        member.getCodec().writeValue(generator, memberValue);
      }
    }
    generator.writeEndObject();
  }

  /** Writes what precedes the members. */
  void writeStart(JsonGenerator generator) {
    generator.writeStartObject();
    int maxDepth = Json.getOptions(generator).getMaxNestingDepth();
    if (generator.streamWriteContext().getNestingDepth() > maxDepth) {
      throw new Json.DocumentTooLargeException(
          "A %s is nested in more than %d levels of JSON objects and arrays"
              .formatted(type.getSimpleName(), maxDepth));
    }
    if (alternativeName != null) {
      generator.writeStringProperty(SealedCodec.TYPE_MEMBER, alternativeName);
    }
  }

  @Override
  public boolean containsUnknownMember(JsonParser parser) {
    if (!parser.isExpectedStartObjectToken()) {
      return TypeCodec.super.containsUnknownMember(parser);
    }
    for (String name = parser.nextName(); name != null; name = parser.nextName()) {
      parser.nextToken();
      RecordMember member = members.get(name);
      if (member == null ? !isTypeMember(name) : member.containsUnknownMember(parser)) {
        return true;
      }
    }
    return false;
  }

  /** Returns whether {@link #getKey} identifies an element of a list. */
  boolean isIdentifiable() {
    return !keyMembers.isEmpty() || (isAlternative() && members.isEmpty());
  }

  @Override
  public Optional<Object> findZeroValue() {
    return Optional.empty();
  }

  @Override
  public void writeSample(JsonGenerator generator, RandomGenerator random) {
    writeStart(generator);
    members.values().forEach(member -> member.writeSample(generator, random));
    generator.writeEndObject();
  }

  @Override
  public Map<String, Object> describeSchema(SchemaRegistry schemas) {
    return schemas.registerSchema(type, isAlternative(), () -> describeObject(schemas));
  }

  private Map<String, Object> describeObject(SchemaRegistry schemas) {
    Map<String, Object> properties = new LinkedHashMap<>();
    List<String> required = new ArrayList<>();
    if (alternativeName != null) {
      properties.put(
          SealedCodec.TYPE_MEMBER, Map.of("type", "string", "enum", List.of(alternativeName)));
      required.add(SealedCodec.TYPE_MEMBER);
    }
    for (RecordMember member : memberList) {
      properties.put(member.getName(), member.describeSchema(schemas));
      if (!member.isOptional()) {
        required.add(member.getName());
      }
    }
    return required.isEmpty()
        ? Map.of("type", "object", "properties", properties)
        : Map.of("type", "object", "properties", properties, "required", required);
  }

  /** Returns one OpenAPI query parameter per member. */
  List<Map<String, Object>> describeParameters(SchemaRegistry schemas) {
    List<Map<String, Object>> parameters = new ArrayList<>();
    members.forEach((name, member) ->
        parameters.add(
            Map.of(
                "name",
                name,
                "in",
                "query",
                "required",
                !member.isOptional() && !member.isRepeatedParameter(),
                "schema",
                member.describeSchema(schemas))));
    return parameters;
  }

  /**
   * Returns the class and the {@code @ElementKey} components of {@code record}. An element of a set
   * without such components is its own key.
   */
  Object getKey(Object record) {
    if (keyMembers.isEmpty()) {
      return record;
    }
    List<Object> key = new ArrayList<>(keyMembers.size() + 1);
    key.add(type);
    for (RecordMember member : keyMembers) {
      Object component = member.getComponent(record);
      key.add(component instanceof byte[] bytes ? ByteBuffer.wrap(bytes) : component);
    }
    return key;
  }
}
