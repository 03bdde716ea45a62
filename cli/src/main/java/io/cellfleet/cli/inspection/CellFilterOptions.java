package io.cellfleet.cli.inspection;

import com.google.common.collect.ImmutableSortedSet;
import io.cellfleet.cli.CommandException;
import io.cellfleet.core.proto.RecordedMember;
import io.cellfleet.core.proto.SchemaMember;
import io.cellfleet.core.storage.ownership.ShardId;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.stream.Collectors;
import picocli.CommandLine.Help.Visibility;
import picocli.CommandLine.Option;

/** The flags with which every command selects cells by type and id prefix. */
final class CellFilterOptions {
  @Option(
      names = "--type",
      paramLabel = "TYPE",
      split = ",",
      showDefaultValue = Visibility.NEVER,
      description = "Only cells of these types.")
  private List<String> types = new ArrayList<>();

  @Option(
      names = "--id-prefix",
      paramLabel = "TEXT",
      description = "Only cells whose id starts with this.")
  private String idPrefix = "";

  /** An empty result selects every type. */
  SortedSet<String> getTypes() {
    return types.stream()
        .filter(type -> !type.isEmpty())
        .collect(ImmutableSortedSet.toImmutableSortedSet(Comparator.naturalOrder()));
  }

  String getIdPrefix() {
    return idPrefix;
  }

  boolean matchesType(String type) {
    return types.contains(type) || types.stream().allMatch(String::isEmpty);
  }

  boolean matchesCell(String type, String id) {
    return matchesType(type) && id.startsWith(idPrefix);
  }

  /** Fails for a type that neither the schema of {@code bucket} nor any of its cells has. */
  void checkTypesExist(BucketOptions bucket) {
    if (getTypes().isEmpty()) {
      return;
    }
    Set<String> knownTypes = readDeclaredTypes(bucket);
    if (!knownTypes.containsAll(getTypes())) {
      // A backup may lack the schema, and a replaced schema the types of earlier versions.
      bucket.scanCells(
          ShardId.ROOT.getHashRange(),
          (_, _, cells) -> {
            cells.keySet().forEach(cell -> knownTypes.add(cell.type()));
            return !knownTypes.containsAll(getTypes());
          });
    }
    for (String type : getTypes()) {
      if (!knownTypes.contains(type)) {
        throw new CommandException(
            "the bucket has no cell of --type '%s'; its types are %s".formatted(type, knownTypes));
      }
    }
  }

  private static Set<String> readDeclaredTypes(BucketOptions bucket) {
    try (BucketConnection connection = bucket.openConnection()) {
      return connection.findSchema().map(ExampleSchema::replaceIfEmpty).stream()
          .flatMap(schema -> schema.getMembersList().stream())
          .map(RecordedMember::getMember)
          .filter(member -> member.getKind() == SchemaMember.Kind.CELL_TYPE)
          .map(SchemaMember::getPath)
          .collect(Collectors.toCollection(TreeSet::new));
    }
  }
}
