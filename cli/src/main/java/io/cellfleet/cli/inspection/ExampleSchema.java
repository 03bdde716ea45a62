package io.cellfleet.cli.inspection;

import io.cellfleet.core.proto.ApplicationSchema;
import io.cellfleet.core.proto.RecordedSchema;
import io.cellfleet.executor.Application;
import java.nio.file.Path;
import java.util.List;

/** The schema of the example cell types, whose fleet records one without members. */
public final class ExampleSchema {
  private ExampleSchema() {}

  /** Returns {@code recorded} unless it has no member and the launcher has named the examples. */
  public static RecordedSchema replaceIfEmpty(RecordedSchema recorded) {
    String examplesJar = System.getProperty("cellfleet.examples", "");
    if (recorded.getMembersCount() > 0 || examplesJar.isEmpty()) {
      return recorded;
    }
    ApplicationSchema declared = Application.load(List.of(Path.of(examplesJar))).describeSchema();
    RecordedSchema.Builder schema =
        recorded.toBuilder()
            .addAllClasses(declared.getClassesList())
            .addAllMethods(declared.getMethodsList());
    declared.getMembersList().forEach(member -> schema.addMembersBuilder().setMember(member));
    return schema.build();
  }
}
