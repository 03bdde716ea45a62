package io.cellfleet.core.storage.schema;

import com.google.common.base.Splitter;
import com.google.common.collect.Lists;
import io.cellfleet.core.proto.StoredClass;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.regex.Pattern;

/** Parses and formats the paths of a schema, such as {@code cart.lines[String].quantity}. */
public final class SchemaPaths {
  /** Stands for the computed part of a state's name. */
  public static final String WILDCARD = "*";

  /** Follows the path of a handler in the path of its outcome. */
  public static final String OUTCOME_SUFFIX = ".@outcome";

  /** Stands for digits in the pattern of a family of names. No state name contains it. */
  static final String DIGITS_WILDCARD = "#";

  private static final Pattern DIGITS = Pattern.compile("[0-9]+");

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

  /** Returns a path such as {@code cart.addItem()}. */
  public static String formatMethodPath(String cellType, String storedName) {
    return cellType + "." + storedName + "()";
  }

  /** Returns whether {@code path} is that of a method, or of a member of its argument. */
  static boolean isInMethod(String path) {
    return path.contains("()");
  }

  /** Turns {@code cart.lines[String]} into {@code cart.*[String]}. */
  public static String replaceStateName(String statePath) {
    return statePath.replaceFirst("\\.[^\\[]*", "." + WILDCARD);
  }

  /** Turns {@code cart.day-17[Long]} into {@code cart.day-#[Long]}. */
  static String replaceDigits(String statePath) {
    String name = getStateName(statePath);
    int index = statePath.indexOf('.') + 1;
    return statePath.substring(0, index)
        + DIGITS.matcher(name).replaceAll(DIGITS_WILDCARD)
        + statePath.substring(index + name.length());
  }

  /** Returns {@code statePath}, the pattern of its family of names, and that of all names. */
  public static List<String> listGeneralizations(String statePath) {
    return List.of(statePath, replaceDigits(statePath), replaceStateName(statePath));
  }

  /** Returns {@code lines} for {@code cart.lines[String]}. */
  static String getStateName(String statePath) {
    return statePath.substring(statePath.indexOf('.') + 1).split("\\[", 2)[0];
  }

  /** Returns whether the pattern {@code stateName} has only computed parts and separators. */
  public static boolean isUnknownName(String stateName) {
    return stateName.contains(WILDCARD) && stateName.chars().noneMatch(Character::isLetterOrDigit);
  }

  /** Returns {@code String} for {@code cart.lines[String]}, and nothing for a value. */
  static Optional<String> getKeyType(String statePath) {
    int index = statePath.indexOf('[');
    return index < 0
        ? Optional.empty()
        : Optional.of(statePath.substring(index + 1, statePath.length() - 1));
  }

  /** Matches {@code pattern}, in which each {@link #WILDCARD} is any part of a state's name. */
  public static Predicate<String> createMatcher(String pattern) {
    List<String> literals = Splitter.on(WILDCARD).splitToList(pattern);
    return Pattern.compile(String.join("[^\\[]*", Lists.transform(literals, Pattern::quote)))
        .asMatchPredicate();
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
