package io.cellfleet.core.storage.schema;

import static io.cellfleet.core.storage.schema.SchemaPaths.OUTCOME_SUFFIX;
import static io.cellfleet.core.storage.schema.SchemaPaths.getParentPath;
import static java.util.stream.Collectors.toMap;

import com.google.common.collect.ImmutableSortedSet;
import com.google.common.collect.Iterables;
import com.google.common.collect.Maps;
import io.cellfleet.core.proto.ApplicationSchema;
import io.cellfleet.core.proto.MethodSignature;
import io.cellfleet.core.proto.RecordedSchema;
import io.cellfleet.core.proto.SchemaMember;
import io.cellfleet.core.proto.StoredClass;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * Compares the method signatures of an application version with the recorded ones. Immutable.
 *
 * <p>Pending work names a method, and a call or task also the handler of its result. So a stored
 * name keeps its kind, and its result stays readable for those handlers. {@link SchemaComparison}
 * checks how a handler's outcome, and with it the result, evolves.
 */
final class MethodComparison {
  private final Map<String, MethodSignature> recorded;
  private final Map<String, MethodSignature> declared;
  private final ApplicationSchema schema;
  private final SchemaComparison members;
  private final Set<String> omissiblePaths;
  private final Set<String> abandonedPaths;

  MethodComparison(
      RecordedSchema recordedSchema, ApplicationSchema schema, SchemaComparison members) {
    recorded = Maps.uniqueIndex(recordedSchema.getMethodsList(), MethodSignature::getPath);
    declared = Maps.uniqueIndex(schema.getMethodsList(), MethodSignature::getPath);
    this.schema = schema;
    this.members = members;
    Iterable<String> omissible =
        Iterables.concat(
            recordedSchema.getOmissibleOutcomePathsList(),
            members.listOmissibleOutcomePaths().toList());
    omissiblePaths =
        ImmutableSortedSet.copyOf(Iterables.concat(omissible, listInheritedPaths(omissible)));
    List<String> abandoned = recordedSchema.getAbandonedOutcomePathsList();
    abandonedPaths =
        ImmutableSortedSet.copyOf(
            Iterables.concat(
                abandoned,
                listInheritedPaths(Iterables.concat(abandoned, schema.getReplacedPathsList()))));
  }

  /** Returns the new value of {@code omissible_outcome_paths}. */
  Set<String> getOmissiblePaths() {
    return omissiblePaths;
  }

  /** Returns the new value of {@code abandoned_outcome_paths}. */
  Set<String> getAbandonedPaths() {
    return abandonedPaths;
  }

  /**
   * Returns those of {@code paths} that are in the outcome of a method's handler, under each new
   * handler of that method. Any version can produce its result, so it has the others' history.
   */
  private List<String> listInheritedPaths(Iterable<String> paths) {
    List<String> inherited = new ArrayList<>();
    for (MethodSignature current : declared.values()) {
      List<String> earlierHandlers = listEarlierHandlers(current);
      for (String handler : listNewHandlers(current)) {
        for (String sibling : Iterables.concat(earlierHandlers, current.getHandlerPathsList())) {
          String prefix = sibling + OUTCOME_SUFFIX + ".";
          for (String path : paths) {
            if (path.startsWith(prefix) && !sibling.equals(handler)) {
              inherited.add(handler + path.substring(sibling.length()));
            }
          }
        }
      }
    }
    return inherited;
  }

  private List<String> listEarlierHandlers(MethodSignature current) {
    return listUnreplacedHandlers(
        recorded.getOrDefault(current.getPath(), MethodSignature.getDefaultInstance()));
  }

  private List<String> listNewHandlers(MethodSignature current) {
    List<String> earlierHandlers = listEarlierHandlers(current);
    return current.getHandlerPathsList().stream()
        .filter(handler -> !earlierHandlers.contains(handler))
        .toList();
  }

  /** Describes each change that pending work could not survive, and its remedy. */
  List<String> listProblems() {
    List<String> problems = new ArrayList<>();
    for (MethodSignature current : declared.values()) {
      MethodSignature previous = recorded.get(current.getPath());
      if (previous != null) {
        findKindChange(previous, current)
            .ifPresentOrElse(
                problems::add, () -> problems.addAll(listResultProblems(previous, current)));
      }
    }
    return problems;
  }

  private Optional<String> findKindChange(MethodSignature previous, MethodSignature current) {
    String path = current.getPath();
    if (previous.getTask() != current.getTask() && members.wasTriggerTarget(path)) {
      return Optional.of(
          describeKindChange(
              path, current.getTask() ? "has become a task" : "is no longer a task"));
    }
    if (previous.getDefersReply() && !current.getDefersReply() && !getOutcome(path).isEmpty()) {
      return Optional.of(describeKindChange(path, "no longer returns a CommandReply"));
    }
    return Optional.empty();
  }

  static String describeKindChange(String methodPath, String change) {
    return "%s %s, so its pending work could not finish: %s."
        .formatted(methodPath, change, describeNewNameRemedy(methodPath));
  }

  private static String describeNewNameRemedy(String methodPath) {
    return "keep the method and add another, or use a new name in @StoredAs and @Replaces(\"%s\")"
        .formatted(methodPath);
  }

  private List<String> listResultProblems(MethodSignature previous, MethodSignature current) {
    List<String> problems = new ArrayList<>();
    Map<String, SchemaMember> result = indexMembers(current.getResult());
    for (String handler : listUnreplacedHandlers(previous)) {
      Optional<String> conflict =
          current.getDefersReply()
              ? Optional.of("it now returns a CommandReply, which a callee cannot")
              : findUnreadableMember(result, getOutcome(handler), _ -> false, _ -> false);
      conflict.ifPresent(reason ->
          problems.add(
              "%s may await the result of %s, but %s: %s. If no such call or task can be pending, use @Replaces(\"%s\")."
                  .formatted(
                      handler,
                      current.getPath(),
                      reason,
                      describeNewNameRemedy(current.getPath()),
                      formatPairPath(handler, current))));
    }
    if (!problems.isEmpty() || current.getHandlerPathsCount() == 0) {
      return problems;
    }
    // Nodes of the previous version run the calls and tasks of this one during the deploy.
    for (String handler : listNewHandlers(current)) {
      String prefix = handler + OUTCOME_SUFFIX;
      findUnreadableMember(
              indexMembers(previous.getResult()),
              result,
              path ->
                  abandonedPaths.contains(prefix + path)
                      || schema.getReplacedPathsList().contains(prefix + path),
              path -> omissiblePaths.contains(prefix + path))
          .ifPresent(reason ->
              problems.add(
                  "%s may get the previous version's result of %s, but %s: deploy the changed result one version before its handler, or %s."
                      .formatted(
                          handler,
                          current.getPath(),
                          reason,
                          describeNewNameRemedy(current.getPath()))));
    }
    StoredClass later =
        current.getResult().toBuilder()
            .setPath(current.getHandlerPaths(0) + OUTCOME_SUFFIX)
            .setName("Outcome")
            .build();
    problems.addAll(new LayoutComparison(previous.getResult(), later).listReorderings());
    return problems;
  }

  /**
   * Describes a member that {@code outcome} would drop from {@code result}, misread or invent.
   *
   * @param isAbandoned whether the member with this relative path may be dropped
   * @param isOmissible whether it may be read as zero
   */
  private static Optional<String> findUnreadableMember(
      Map<String, SchemaMember> result,
      Map<String, SchemaMember> outcome,
      Predicate<String> isAbandoned,
      Predicate<String> isOmissible) {
    // Pending work of a removed handler waits.
    if (outcome.isEmpty()) {
      return Optional.empty();
    }
    for (SchemaMember written : result.values()) {
      SchemaMember read = outcome.get(written.getPath());
      if (read == null) {
        if (outcome.containsKey(getParentPath(written.getPath()))
            && !isAbandoned.test(written.getPath())) {
          return Optional.of("its outcome lacks " + formatMember(written));
        }
      } else if (!SchemaTypes.isCompatible(written.getTypesList(), read.getTypesList())) {
        return Optional.of(
            "its outcome reads %s as %s instead of %s"
                .formatted(formatMember(read), read.getTypesList(), written.getTypesList()));
      }
    }
    return outcome.values().stream()
        .filter(read ->
            read.getKind() == SchemaMember.Kind.RECORD_COMPONENT
                && !SchemaTypes.hasOptional(read.getTypesList())
                && !result.containsKey(read.getPath())
                && !isOmissible.test(read.getPath())
                && result.containsKey(getParentPath(read.getPath())))
        .findFirst()
        .map(read -> "that result lacks " + formatMember(read));
  }

  private static String formatMember(SchemaMember member) {
    return member.getPath().isEmpty() ? "the result" : member.getPath().substring(1);
  }

  /**
   * Returns the declared signatures and then the other recorded ones.
   *
   * @param dropsHandlers false for a version that was accepted before, as in {@link
   *     SchemaComparison#mergeMembers}
   */
  Stream<MethodSignature> mergeMethods(boolean dropsHandlers) {
    return Stream.concat(
        declared.values().stream().map(current -> mergeMethod(current, dropsHandlers)),
        Maps.filterKeys(recorded, path -> !declared.containsKey(path)).values().stream());
  }

  private MethodSignature mergeMethod(MethodSignature current, boolean dropsHandlers) {
    MethodSignature previous = recorded.getOrDefault(current.getPath(), current);
    return current.toBuilder()
        .setTask(current.getTask() || previous.getTask())
        .setDefersReply(current.getDefersReply() || previous.getDefersReply())
        .clearHandlerPaths()
        .addAllHandlerPaths(
            ImmutableSortedSet.copyOf(
                Iterables.concat(
                    current.getHandlerPathsList(),
                    dropsHandlers
                        ? listRetainedHandlers(previous)
                        : previous.getHandlerPathsList())))
        .build();
  }

  private List<String> listUnreplacedHandlers(MethodSignature previous) {
    return previous.getHandlerPathsList().stream()
        .filter(
            handler -> !schema.getReplacedPathsList().contains(formatPairPath(handler, previous)))
        .toList();
  }

  private List<String> listRetainedHandlers(MethodSignature previous) {
    return listUnreplacedHandlers(previous).stream().filter(declared::containsKey).toList();
  }

  /** Returns a path such as {@code cart.recordPayment().@outcome<cart.chargeCard()>}. */
  private static String formatPairPath(String handlerPath, MethodSignature producer) {
    return handlerPath + OUTCOME_SUFFIX + "<" + producer.getPath() + ">";
  }

  /** Returns the declared members of a handler's outcome by their relative paths, or none. */
  private Map<String, SchemaMember> getOutcome(String handlerPath) {
    String prefix = handlerPath + OUTCOME_SUFFIX;
    return schema.getMembersList().stream()
        .filter(member -> member.getPath().startsWith(prefix))
        .map(member -> {
          String path = member.getPath().substring(prefix.length());
          SchemaMember.Builder relative = member.toBuilder().setPath(path);
          // Outcome<record> and Outcomes<record> become record.
          return path.isEmpty()
              ? relative.setTypes(0, member.getTypes(0).replaceAll(".*<|>", "")).build()
              : relative.build();
        })
        .collect(toMap(SchemaMember::getPath, member -> member));
  }

  private static Map<String, SchemaMember> indexMembers(StoredClass layout) {
    return Maps.uniqueIndex(layout.getMembersList(), SchemaMember::getPath);
  }
}
