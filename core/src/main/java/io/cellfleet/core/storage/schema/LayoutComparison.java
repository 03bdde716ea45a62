package io.cellfleet.core.storage.schema;

import static io.cellfleet.core.storage.schema.SchemaPaths.getName;
import static io.cellfleet.core.storage.schema.SchemaPaths.getParentPath;
import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.toList;

import com.google.common.collect.Maps;
import io.cellfleet.core.proto.SchemaMember;
import io.cellfleet.core.proto.StoredClass;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;

/** Decides whether the class {@code later} may replace the class {@code earlier}. Immutable. */
final class LayoutComparison {
  private final StoredClass earlier;
  private final StoredClass later;
  private final Map<String, SchemaMember> earlierMembers;
  private final Map<String, SchemaMember> laterMembers;

  LayoutComparison(StoredClass earlier, StoredClass later) {
    this.earlier = earlier;
    this.later = later;
    earlierMembers = Maps.uniqueIndex(earlier.getMembersList(), SchemaMember::getPath);
    laterMembers = Maps.uniqueIndex(later.getMembersList(), SchemaMember::getPath);
  }

  /** Describes each difference that would lose or misread data, and its remedy. */
  List<String> listProblems() {
    List<String> problems = new ArrayList<>(listRemovals(Set.of()).toList());
    problems.addAll(listReorderings());
    // SchemaComparison checks the types of directly scanned classes. It also checks their required
    // components, except under a computed name, where each class may have states of its own.
    boolean scanned =
        earlier.getOrigin() == StoredClass.Origin.DIRECT_SCAN
            && later.getOrigin() == StoredClass.Origin.DIRECT_SCAN;
    if (!scanned) {
      problems.addAll(listTypeChanges());
    }
    if (!scanned || later.getPath().contains(SchemaPaths.WILDCARD)) {
      problems.addAll(listRequiredChanges());
    }
    return problems;
  }

  /** Describes the members that {@code later} lacks, apart from those in {@code retainedPaths}. */
  Stream<String> listRemovals(Set<String> retainedPaths) {
    return earlier.getMembersList().stream()
        .filter(member ->
            isMissingIn(laterMembers, member)
                && !retainedPaths.contains(member.getPath())
                && !later.getReplacedPathsList().contains(member.getPath()))
        .map(this::describeRemoval);
  }

  /**
   * Returns the paths of the components that are {@code Optional} in exactly one of the classes.
   */
  Stream<String> listNonOptionalPaths() {
    return later.getMembersList().stream()
        .filter(member ->
            SchemaTypes.differInOptional(
                member.getTypesList(),
                earlierMembers.getOrDefault(member.getPath(), member).getTypesList()))
        .map(this::formatPath);
  }

  private String describeRemoval(SchemaMember member) {
    String classRemedy =
        SchemaPaths.getSimpleName(earlier).equals(SchemaPaths.getSimpleName(later))
            ? ""
            : " If class %s was removed and not renamed to %s, use @Replaces(\"%s\")."
                .formatted(
                    SchemaPaths.getSimpleName(earlier),
                    SchemaPaths.getSimpleName(later),
                    SchemaPaths.formatClassPath(earlier));
    return "%s was removed from class %s: to keep the data, annotate the renamed member with @StoredAs(\"%s\"); otherwise annotate a cell class with @Replaces(\"%s\").%s"
        .formatted(
            formatPath(member),
            SchemaPaths.getSimpleName(later),
            getName(member.getPath()),
            SchemaPaths.formatClassPath(later) + member.getPath(),
            classRemedy);
  }

  /**
   * Two members of one type that swap their names look like two that swap their positions, so the
   * latter has to be declared with {@code @StoredAs}.
   */
  List<String> listReorderings() {
    // Group the members by their earlier types and by their later types, because a version that
    // swaps two members may also widen the type of one.
    return Stream.of(earlierMembers, laterMembers)
        .flatMap(typeSource -> listReorderings(typeSource).stream())
        .distinct()
        .toList();
  }

  private List<String> listReorderings(Map<String, SchemaMember> typeSource) {
    Map<List<Object>, List<SchemaMember>> siblingsByParentAndType =
        later.getMembersList().stream()
            .filter(member -> !member.getStoredAs() && earlierMembers.containsKey(member.getPath()))
            .filter(member -> !member.getPath().isEmpty())
            .collect(
                groupingBy(
                    member ->
                        List.of(
                            getParentPath(member.getPath()),
                            requireNonNull(typeSource.get(member.getPath())).getTypesList()),
                    LinkedHashMap::new,
                    toList()));
    return siblingsByParentAndType.values().stream()
        .flatMap(siblings -> findReordering(siblings).stream())
        .toList();
  }

  private Optional<String> findReordering(List<SchemaMember> siblings) {
    Set<String> paths = new HashSet<>(siblings.stream().map(SchemaMember::getPath).toList());
    List<String> earlierPaths = earlierMembers.keySet().stream().filter(paths::contains).toList();
    for (int index = 0; index < siblings.size(); index++) {
      SchemaMember member = siblings.get(index);
      if (!member.getPath().equals(earlierPaths.get(index))) {
        return Optional.of(
            "%s now precedes %s in class %s, and they have one type: if they swapped names, annotate each with @StoredAs and its previous name; if one has only moved, annotate it with @StoredAs and its own name, such as @StoredAs(\"%s\")."
                .formatted(
                    formatPath(member),
                    getName(earlierPaths.get(index)),
                    SchemaPaths.getSimpleName(later),
                    getName(member.getPath())));
      }
    }
    return Optional.empty();
  }

  private List<String> listTypeChanges() {
    List<String> problems = new ArrayList<>();
    for (SchemaMember member : later.getMembersList()) {
      SchemaMember previous = earlierMembers.get(member.getPath());
      if (previous != null) {
        SchemaComparison.findTypeChange(previous, resolvePath(member)).ifPresent(problems::add);
      }
    }
    return problems;
  }

  private List<String> listRequiredChanges() {
    List<String> problems = new ArrayList<>();
    for (SchemaMember member : later.getMembersList()) {
      if (member.getRequired() && isMissingIn(earlierMembers, member)) {
        problems.add(SchemaComparison.describeRequiredAddition(resolvePath(member)));
      }
    }
    for (SchemaMember member : earlier.getMembersList()) {
      if (member.getRequired() && isMissingIn(laterMembers, member)) {
        problems.add(SchemaComparison.describeRequiredRemoval(resolvePath(member)));
      }
    }
    return problems;
  }

  /** Returns whether {@code members} has the parent of {@code member}, but not the member. */
  private static boolean isMissingIn(Map<String, SchemaMember> members, SchemaMember member) {
    return !members.containsKey(member.getPath())
        && members.containsKey(getParentPath(member.getPath()));
  }

  private SchemaMember resolvePath(SchemaMember member) {
    return member.toBuilder().setPath(formatPath(member)).build();
  }

  private String formatPath(SchemaMember member) {
    return later.getPath() + member.getPath();
  }
}
