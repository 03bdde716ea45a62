package io.cellfleet.executor.schema;

import io.cellfleet.api.Cell;
import io.cellfleet.core.proto.SchemaMember;
import io.cellfleet.core.proto.StoredClass;
import io.cellfleet.executor.codec.StoredTypes;
import java.util.Optional;

/** Describes the layout of a class with which a state or an argument is read. */
public final class StoredClasses {
  private StoredClasses() {}

  public static StoredClass describeState(String path, Class<?> type, StoredClass.Origin origin) {
    return describeClass(path, type, SchemaMember.Kind.STATE).setOrigin(origin).build();
  }

  static StoredClass describeArgument(String path, Class<?> type) {
    return describeClass(path, type, SchemaMember.Kind.METHOD).build();
  }

  /** Omits the class's name, since results are matched by their methods. */
  static StoredClass describeResult(Class<?> type) {
    return describeClass("", type, SchemaMember.Kind.METHOD).clearName().build();
  }

  /**
   * Returns the layout that the class named in {@code recorded} has beside {@code cellClass}, or
   * nothing if this version has no such class that it could store. It can run a static initializer.
   */
  public static Optional<StoredClass> findCurrentLayout(StoredClass recorded, Class<?> cellClass) {
    try {
      Class<?> type = Class.forName(recorded.getName(), false, cellClass.getClassLoader());
      return StoredTypes.isStorable(type) && !isInOtherVersion(type, cellClass)
          ? Optional.of(describeState(recorded.getPath(), type, StoredClass.Origin.FIRST_OPEN))
          : Optional.empty();
    } catch (ClassNotFoundException | LinkageError _) {
      return Optional.empty();
    }
  }

  /** The class path of a test has several versions of a cell class, with their nested classes. */
  private static boolean isInOtherVersion(Class<?> type, Class<?> cellClass) {
    for (Class<?> outer = type; outer != null; outer = outer.getEnclosingClass()) {
      if (cellClass.getAnnotation(Cell.class).equals(outer.getAnnotation(Cell.class))) {
        return outer != cellClass;
      }
    }
    return false;
  }

  private static StoredClass.Builder describeClass(
      String path, Class<?> type, SchemaMember.Kind kind) {
    return StoredClass.newBuilder()
        .setPath(path)
        .setName(type.getName())
        .addMembers(SchemaMember.newBuilder().setKind(kind).addTypes(StoredTypes.formatType(type)))
        .addAllMembers(StoredTypes.listMembers("", type));
  }
}
