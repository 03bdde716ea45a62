package io.cellfleet.server.token;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.base.CharMatcher;
import io.cellfleet.executor.Names;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * The permission to call {@code methods} on the cell {@code id} of {@code type}, or on all whose id
 * starts with {@code id} if it {@code isPrefix}.
 */
public record Grant(String type, String id, boolean isPrefix, List<String> methods) {
  private static final Set<String> MEMBER_NAMES = Set.of("type", "id", "idPrefix", "methods");
  private static final CharMatcher PUNCTUATION =
      CharMatcher.anyOf("!\"#$%&'()*+,-./:;<=>?@[\\]^_`{|}~");

  /** Throws {@link IllegalArgumentException} for a wildcard or an ambiguous prefix. */
  public Grant {
    methods = List.copyOf(methods);
    checkArgument(Names.isValidName(type), "Expected a cell type in a grant, got '%s'", type);
    checkArgument(!methods.isEmpty(), "Expected at least one method in the grant for '%s'", type);
    for (String method : methods) {
      checkArgument(
          Names.isValidName(method), "Expected a method's name in a grant, got '%s'", method);
    }
    checkArgument(
        !isPrefix || id.isEmpty() || PUNCTUATION.matches(id.charAt(id.length() - 1)),
        "Expected an idPrefix that is empty or ends in punctuation, got '%s', which would also match '%s0'",
        id,
        id);
  }

  /**
   * Parses an element of the claim {@code grants}. An unknown member is an error, because it may be
   * meant as a restriction.
   */
  static Grant parseClaim(Object claim) {
    if (claim instanceof Map<?, ?> members
        && MEMBER_NAMES.containsAll(members.keySet())
        && members.get("type") instanceof String type
        && members.containsKey("id") != members.containsKey("idPrefix")
        && members.get(members.containsKey("id") ? "id" : "idPrefix") instanceof String id
        && members.get("methods") instanceof List<?> methods
        && methods.stream().allMatch(String.class::isInstance)) {
      return new Grant(
          type,
          id,
          members.containsKey("idPrefix"),
          methods.stream().map(String.class::cast).toList());
    }
    throw new IllegalArgumentException(
        "Expected a grant with exactly the members type, methods, and id or idPrefix, got "
            + claim);
  }

  Map<String, Object> toClaim() {
    return Map.of("type", type, isPrefix ? "idPrefix" : "id", id, "methods", methods);
  }

  boolean permitsCall(String cellType, String cellId, String method) {
    return type.equals(cellType)
        && (isPrefix ? cellId.startsWith(id) : cellId.equals(id))
        && methods.contains(method);
  }
}
