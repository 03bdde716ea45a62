package io.cellfleet.core.storage.schema;

import io.cellfleet.core.proto.StoredClass;

/** Parses and formats the paths of a schema, such as {@code cart.lines[String].quantity}. */
public final class SchemaPaths {
  /** Stands for the computed part of a state's name. */
  public static final String WILDCARD = "*";

  private SchemaPaths() {}

  /** Returns the first part of {@code path}. */
  public static String getCellType(String path) {
    return path.split("\\.", 2)[0];
  }

  /** Returns the empty string for a path without a parent. */
  static String getParentPath(String path) {
    return path.substring(0, Math.max(0, path.lastIndexOf('.')));
  }

  static String getName(String path) {
    return path.substring(path.lastIndexOf('.') + 1);
  }

  /** Returns whether {@code path} is that of a method, or of a member of its argument. */
  static boolean isInMethod(String path) {
    return path.contains("()");
  }

  /** Turns {@code cart.lines[String]} into {@code cart.*[String]}. */
  public static String replaceStateName(String statePath) {
    return statePath.replaceFirst("\\.[^\\[]*", "." + WILDCARD);
  }

  /** Returns the name without the package and the enclosing classes. */
  static String getSimpleName(StoredClass storedClass) {
    String name = getName(storedClass.getName());
    return name.substring(name.lastIndexOf('$') + 1);
  }

  /** Returns how {@code @Replaces} names one class of a state: {@code cart.lines[String]<Line>}. */
  static String formatClassPath(StoredClass storedClass) {
    return storedClass.getPath() + "<" + getSimpleName(storedClass) + ">";
  }
}
