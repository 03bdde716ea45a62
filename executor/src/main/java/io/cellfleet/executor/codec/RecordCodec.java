package io.cellfleet.executor.codec;

import static com.google.common.base.Preconditions.checkArgument;
import static com.google.common.base.Preconditions.checkNotNull;

import io.cellfleet.executor.WorkerThread;
import java.lang.invoke.MethodHandle;
import java.lang.invoke.MethodType;
import java.lang.reflect.RecordComponent;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JsonGenerator;
import tools.jackson.core.JsonParser;
import tools.jackson.core.SerializableString;
import tools.jackson.core.io.SerializedString;

/** A record, as a JSON object with one member per component. */
final class RecordCodec implements TypeCodec {
  private final Class<?> type;
  private final String path;
  private final Map<String, RecordMember> members = new LinkedHashMap<>();
  private final List<RecordMember> memberList;
  private final List<SerializableString> memberNames;
  private final List<RecordMember> keyMembers;

  /** The canonical constructor, taking an array of the components. */
  private final MethodHandle constructor;

  RecordCodec(Class<?> type, CodecScope scope) {
    checkArgument(
        scope.enclosingCodecs().stream().noneMatch(codec -> codec.type.equals(type)),
        "record %s contains itself",
        type.getName());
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
    memberNames = members.keySet().stream().<SerializableString>map(SerializedString::new).toList();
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

  void checkMembersAreScalar() {
    members.forEach((name, member) ->
        checkArgument(
            member.isScalar(),
            "query parameter %s is a record, List or Map; expected a scalar",
            name));
  }

  @Override
  public Object readValue(JsonParser parser, Source source) {
    DecodedValue decoding = Json.findDecoding(parser);
    Object[] values = new Object[members.size()];
    Json.forEachMember(
        parser,
        // A request's syntax errors keep the messages of the general parser.
        source == Source.STORAGE ? memberNames : List.of(),
        name -> {
          if (source != Source.STORAGE || members.containsKey(name)) {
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
  Object readParameters(List<Map.Entry<String, String>> parameters) {
    Object[] values = new Object[members.size()];
    for (Map.Entry<String, String> parameter : parameters) {
      try {
        RecordMember member = getUnsetMember(parameter.getKey(), values);
        values[member.getIndex()] = member.parseParameter(parameter.getValue());
      } catch (DecodingException e) {
        throw e.prependPath(parameter.getKey());
      }
    }
    return createRecord(values, Source.REQUEST);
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
  }

  @Override
  public boolean containsUnknownMember(JsonParser parser) {
    if (!parser.isExpectedStartObjectToken()) {
      return TypeCodec.super.containsUnknownMember(parser);
    }
    for (String name = parser.nextName(); name != null; name = parser.nextName()) {
      parser.nextToken();
      RecordMember member = members.get(name);
      if (member == null || member.containsUnknownMember(parser)) {
        return true;
      }
    }
    return false;
  }

  @Override
  public void checkStorable(int listDistance) {
    checkArgument(
        listDistance <= 1,
        "a stored List has a List or Map of record %s as its element; wrap that element in a record with an @ElementKey",
        type.getName());
    checkArgument(
        listDistance == 0 || members.values().stream().anyMatch(RecordMember::isKey),
        "record %s is an element of a stored List and has no @ElementKey; annotate the components that identify an element",
        type.getName());
    members.values().forEach(RecordMember::checkStorable);
  }

  @Override
  public Optional<Object> findZeroValue() {
    return Optional.empty();
  }

  @Override
  public void writeSample(JsonGenerator generator, RandomGenerator random) {
    generator.writeStartObject();
    members.values().forEach(member -> member.writeSample(generator, random));
    generator.writeEndObject();
  }

  @Override
  public Map<String, Object> describeSchema(SchemaRegistry schemas) {
    Map<String, Object> properties = new LinkedHashMap<>();
    members.forEach((name, member) -> properties.put(name, member.describeSchema(schemas)));
    List<String> required =
        members.keySet().stream()
            .filter(name -> !checkNotNull(members.get(name)).isOptional())
            .toList();
    return schemas.registerSchema(
        type,
        required.isEmpty()
            ? Map.of("type", "object", "properties", properties)
            : Map.of("type", "object", "properties", properties, "required", required));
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
                !member.isOptional(),
                "schema",
                member.describeSchema(schemas))));
    return parameters;
  }

  /** Returns the values of the {@code @ElementKey} components of {@code record}. */
  List<Object> getKey(Object record) {
    List<Object> key = new ArrayList<>(keyMembers.size());
    keyMembers.forEach(member -> key.add(member.getComponent(record)));
    return key;
  }
}
