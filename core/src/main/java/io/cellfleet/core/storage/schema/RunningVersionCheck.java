package io.cellfleet.core.storage.schema;

import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.common.collect.Maps;
import io.cellfleet.core.proto.ApplicationSchema;
import io.cellfleet.core.proto.RecordedMember;
import io.cellfleet.core.proto.RecordedSchema;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import java.util.function.Supplier;

/**
 * Refuses the removal of a component while nodes that require it still run. That a version with an
 * optional component has started does not show that it has replaced them: it may have been stopped.
 *
 * @param appVersion that of the starting node
 * @param liveVersions reads the distinct versions of the live leases. It is called only when a
 *     component stops being required, and when it is then removed.
 */
public record RunningVersionCheck(
    String appVersion, Supplier<CompletableFuture<List<String>>> liveVersions) {
  /**
   * Returns {@code updated}, which is {@code recorded} with {@code schema} added, with the versions
   * that require each member. Fails with {@link IncompatibleSchemaException}.
   */
  CompletableFuture<RecordedSchema> checkUpdate(
      RecordedSchema recorded, RecordedSchema updated, ApplicationSchema schema) {
    var comparison = new SchemaComparison(recorded, schema);
    Predicate<RecordedMember> isRequired =
        entry -> !entry.getRemoved() && comparison.isRequired(entry.getMember());
    Map<String, RecordedMember> previousEntries =
        Maps.uniqueIndex(recorded.getMembersList(), entry -> entry.getMember().getPath());
    boolean newVersion = SchemaHistory.isNewVersion(recorded, schema);
    RecordedSchema.Builder result = updated.toBuilder();
    List<RecordedMember.Builder> relaxed = new ArrayList<>();
    List<RecordedMember.Builder> removed = new ArrayList<>();
    for (int index = 0; index < updated.getMembersCount(); index++) {
      RecordedMember entry = updated.getMembers(index);
      RecordedMember previous = previousEntries.get(entry.getMember().getPath());
      if (previous == null || isRequired.test(entry)) {
        continue;
      }
      if (isRequired.test(previous)) {
        relaxed.add(result.getMembersBuilder(index));
      } else if (newVersion && entry.getRemoved() && entry.getRequiringVersionsCount() > 0) {
        removed.add(result.getMembersBuilder(index));
      } else if (entry.getRequiringVersionsList().contains(appVersion)) {
        setOtherVersions(result.getMembersBuilder(index), entry.getRequiringVersionsList());
      }
    }
    if (relaxed.isEmpty() && removed.isEmpty()) {
      return completedFuture(result.build());
    }
    return liveVersions
        .get()
        .thenApply(versions -> {
          checkRemovals(removed, versions);
          removed.forEach(RecordedMember.Builder::clearRequiringVersions);
          relaxed.forEach(entry -> setOtherVersions(entry, versions));
          return result.build();
        });
  }

  private void setOtherVersions(RecordedMember.Builder entry, List<String> versions) {
    entry
        .clearRequiringVersions()
        .addAllRequiringVersions(
            versions.stream().filter(version -> !version.equals(appVersion)).toList());
  }

  private static void checkRemovals(List<RecordedMember.Builder> removed, List<String> versions) {
    List<String> problems = new ArrayList<>();
    for (RecordedMember.Builder entry : removed) {
      for (String version : versions) {
        if (entry.getRequiringVersionsList().contains(version)) {
          problems.add(
              "%s was removed, and the running version %s cannot read a value without it: first deploy a version in which it is Optional to every node."
                  .formatted(entry.getMember().getPath(), version));
        }
      }
    }
    if (!problems.isEmpty()) {
      throw new IncompatibleSchemaException(problems);
    }
  }
}
