package io.cellfleet.core.storage.schema;

import static java.util.stream.Collectors.joining;

import com.google.common.base.Splitter;
import io.cellfleet.core.proto.SchemaMember;
import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** Compares the {@code types} of two versions of a schema member. */
public final class SchemaTypes {
  private static final Pattern TYPE_WITH_EMPTY_VALUE =
      Pattern.compile(
          "(Optional|List|Set|Map)<.*|String|boolean|int|long|double|BigDecimal|byte\\[]");

  private SchemaTypes() {}

  /** Returns whether a stored state or argument that lacks {@code member} cannot be read. */
  public static boolean isRequiredInStoredValue(SchemaMember member) {
    return member.getRequired()
        || (member.getKind() == SchemaMember.Kind.RECORD_COMPONENT
            && SchemaComparison.isInArgument(member)
            && lacksEmptyValue(member.getTypesList()));
  }

  /** Returns whether a record that lacks a component of these types cannot be read. */
  static boolean lacksEmptyValue(List<String> types) {
    return types.stream().anyMatch(TYPE_WITH_EMPTY_VALUE.asMatchPredicate().negate());
  }

  /** Returns whether exactly one of two members has an {@code Optional} type. */
  static boolean differInOptional(List<String> first, List<String> second) {
    return hasOptional(first) != hasOptional(second);
  }

  static boolean hasOptional(List<String> types) {
    return types.stream().anyMatch(type -> type.startsWith("Optional<"));
  }

  /** Returns whether a member with the {@code recorded} types may now have the {@code declared}. */
  static boolean isCompatible(List<String> recorded, List<String> declared) {
    return recorded.containsAll(declared)
        || recorded.stream().allMatch(type -> isReadable(type, declared));
  }

  /** Returns the widest of the given types, which later versions must be able to read. */
  static List<String> mergeTypes(List<String> recorded, List<String> declared) {
    List<String> types = Stream.concat(recorded.stream(), declared.stream()).distinct().toList();
    return types.stream()
        .filter(type -> listReaderTypes(type).filter(types::contains).allMatch(type::equals))
        .toList();
  }

  /** Returns a type such as {@code String or long}, with which no declared type is compatible. */
  static String formatConflict(List<String> types) {
    return types.stream()
        .flatMap(Splitter.on(" or ")::splitToStream)
        .distinct()
        .sorted()
        .collect(joining(" or "));
  }

  private static boolean isReadable(String type, List<String> declared) {
    return listReaderTypes(type).anyMatch(declared::contains);
  }

  /** Returns the types that read every value of {@code type} exactly, itself included. */
  private static Stream<String> listReaderTypes(String type) {
    return Stream.of(
            type,
            type.replaceAll("\\bint\\b", "long"),
            type.replaceAll("\\b(int|long)\\b", "BigDecimal"))
        .flatMap(wider -> Stream.of(wider, "Optional<" + wider + ">"));
  }
}
