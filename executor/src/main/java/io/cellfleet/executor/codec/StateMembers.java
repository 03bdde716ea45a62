package io.cellfleet.executor.codec;

import static java.util.stream.Collectors.toSet;

import io.cellfleet.core.proto.SchemaMember;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JsonToken;

/**
 * What an application version knows about the members of one opened state or stored argument. It
 * computes nothing until it is asked, which a command without unknown members rarely does.
 *
 * <p>Owned by the transaction's thread.
 */
public final class StateMembers {
  private final StoredMembers members;
  private final boolean isMap;
  private final Supplier<List<String>> pathSupplier;

  /** The schema paths that stand for the state. There are several if computed names overlap. */
  private @Nullable List<String> statePaths;

  private @Nullable Map<RecordCodec, Map<String, UnknownMember>> unknownMembers;
  private @Nullable Boolean hasOtherClass;

  StateMembers(StoredMembers members, boolean isMap, Supplier<List<String>> pathSupplier) {
    this.members = members;
    this.isMap = isMap;
    this.pathSupplier = pathSupplier;
  }

  boolean isMap() {
    return isMap;
  }

  /** Classifies the stored member {@code name}, which the record of {@code codec} lacks. */
  UnknownMember classifyMember(RecordCodec codec, String name, JsonToken valueToken) {
    if (unknownMembers == null) {
      unknownMembers = new HashMap<>();
    }
    Map<String, UnknownMember> byName = unknownMembers.computeIfAbsent(codec, _ -> new HashMap<>());
    UnknownMember member = byName.get(name);
    if (member == null) {
      String path = codec.getPath() + "." + name;
      member = new UnknownMember(name, getStatePaths().getFirst() + path, getKind(path));
      byName.put(name, member);
    }
    return valueToken == JsonToken.VALUE_NULL
        ? new UnknownMember(name, member.path(), UnknownMember.Kind.NULL_VALUE)
        : member;
  }

  private UnknownMember.Kind getKind(String path) {
    if (containsMember(members.getDeclaredPaths(), path)) {
      return UnknownMember.Kind.OTHER_CLASS;
    }
    return containsMember(members.getReplacedPaths(), path)
        ? UnknownMember.Kind.REPLACED
        : UnknownMember.Kind.NEWER;
  }

  /** Returns whether another version reads the {@code Optional} at {@code path} as a plain type. */
  boolean isWidened(String path) {
    return !members.getWidenedPaths().isEmpty() && containsPath(members.getWidenedPaths(), path);
  }

  /** Returns whether the state has a member that its class {@code openedType} lacks. */
  boolean hasOtherClass(Class<?> openedType) {
    if (hasOtherClass == null) {
      Set<String> ownPaths =
          StoredTypes.listMembers("", openedType).stream()
              .map(SchemaMember::getPath)
              .collect(toSet());
      hasOtherClass =
          getStatePaths().stream()
              .anyMatch(statePath ->
                  members.getDeclaredPaths().stream()
                      .filter(path -> path.startsWith(statePath + "."))
                      .anyMatch(path -> !ownPaths.contains(path.substring(statePath.length()))));
    }
    return hasOtherClass;
  }

  /** Also finds the members of a recursive class below their outermost position. */
  private boolean containsMember(Set<String> fullPaths, String relativePath) {
    return containsPath(fullPaths, relativePath)
        || getStatePaths().stream()
            .map(statePath -> members.resolveRecursion(statePath + relativePath))
            .anyMatch(fullPaths::contains);
  }

  private boolean containsPath(Set<String> fullPaths, String relativePath) {
    return getStatePaths().stream()
        .anyMatch(statePath -> fullPaths.contains(statePath + relativePath));
  }

  private List<String> getStatePaths() {
    if (statePaths == null) {
      statePaths = pathSupplier.get();
    }
    return statePaths;
  }
}
