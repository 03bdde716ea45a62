package io.cellfleet.executor.codec;

import static java.util.stream.Collectors.joining;

import com.google.common.base.Splitter;
import com.google.common.collect.ImmutableSet;
import com.google.common.primitives.Primitives;
import io.cellfleet.core.proto.ApplicationSchema;
import io.cellfleet.core.proto.RecordedSchema;
import io.cellfleet.core.proto.SchemaMember;
import io.cellfleet.core.proto.StoredClass;
import io.cellfleet.core.storage.schema.ClassHistory;
import io.cellfleet.executor.schema.StateDeclaration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** The schema paths that one application version knows. Immutable and thread-safe. */
public final class StoredMembers {
  /** For a version that knows only the classes that it passes to a codec. */
  public static final StoredMembers NONE =
      new StoredMembers(
          ApplicationSchema.getDefaultInstance(), RecordedSchema.getDefaultInstance());

  private final Set<String> declaredPaths;
  private final Set<String> replacedPaths;
  private final Set<String> widenedPaths;

  /** The paths of the states with computed names, each with the paths that it stands for. */
  private final Map<String, Pattern> statePatterns = new LinkedHashMap<>();

  /** By the path of a recursive component: the path under which its members are declared. */
  private final Map<String, String> recursionTargets = new HashMap<>();

  /** Indexes the running version's {@code schema}, and the bucket's {@code recorded} one. */
  public StoredMembers(ApplicationSchema schema, RecordedSchema recorded) {
    var declared = ImmutableSet.<String>builder();
    schema.getMembersList().forEach(member -> declared.add(member.getPath()));
    for (StoredClass storedClass : schema.getClassesList()) {
      for (SchemaMember member : storedClass.getMembersList()) {
        String path = storedClass.getPath() + member.getPath();
        declared.add(path);
        member.getTypesList().stream()
            .flatMap(type -> StoredTypes.findRecursionTarget(path, type).stream())
            .forEach(target -> recursionTargets.put(path, target));
      }
    }
    declaredPaths = declared.build();
    replacedPaths = Set.copyOf(ClassHistory.listAbandonedPaths(recorded, schema));
    widenedPaths = Set.copyOf(recorded.getNonOptionalPathsList());
    for (String path : declaredPaths) {
      if (path.contains(StateDeclaration.WILDCARD) && path.indexOf('.') == path.lastIndexOf('.')) {
        statePatterns.put(
            path,
            Pattern.compile(
                Splitter.on(StateDeclaration.WILDCARD)
                    .splitToStream(path)
                    .map(Pattern::quote)
                    .collect(joining("[^\\[]*"))));
      }
    }
  }

  /** Returns the members of a value, or of a map if {@code keyType} is not null. */
  public StateMembers forState(String typeName, String stateName, @Nullable Class<?> keyType) {
    return new StateMembers(
        this,
        /* isMap= */ keyType != null,
        () ->
            listStatePaths(
                typeName
                    + "."
                    + stateName
                    + (keyType == null
                        ? ""
                        : "[" + Primitives.wrap(keyType).getSimpleName() + "]")));
  }

  /** Returns the members of the argument of an alarm or message. */
  public StateMembers forMethod(String typeName, String storedMethodName) {
    return new StateMembers(
        this, /* isMap= */ false, () -> List.of(typeName + "." + storedMethodName + "()"));
  }

  /** Returns the declared paths that stand for {@code path}, or else {@code path} itself. */
  private List<String> listStatePaths(String path) {
    List<String> paths = new ArrayList<>(1);
    statePatterns.forEach((patternPath, pattern) -> {
      if (pattern.matcher(path).matches()) {
        paths.add(patternPath);
      }
    });
    if (paths.isEmpty() || declaredPaths.contains(path)) {
      paths.addFirst(path);
    }
    return paths;
  }

  /** Returns the path with which a recursive class declares the member {@code path}, or that. */
  String resolveRecursion(String path) {
    int separatorIndex = path.lastIndexOf('.');
    if (separatorIndex < 0) {
      return path;
    }
    String parent = resolveRecursion(path.substring(0, separatorIndex));
    return recursionTargets.getOrDefault(parent, parent) + path.substring(separatorIndex);
  }

  Set<String> getDeclaredPaths() {
    return declaredPaths;
  }

  Set<String> getReplacedPaths() {
    return replacedPaths;
  }

  Set<String> getWidenedPaths() {
    return widenedPaths;
  }
}
