package io.cellfleet.core.schema;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.cellfleet.core.proto.ApplicationSchema;
import io.cellfleet.core.proto.RecordedSchema;
import io.cellfleet.core.proto.SchemaMember;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** The open bugs of the schema check, which the README lists. */
class SchemaKnownIssuesTest {
  private static final SchemaMember CELL = SchemaMember.newBuilder().setPath("cart").build();
  private static final SchemaMember STATE =
      SchemaMember.newBuilder().setPath("cart.line").setKind(SchemaMember.Kind.STATE).build();

  @Test
  @ExpectedToFail(withExceptions = IncompatibleSchemaException.class)
  void acceptsDeclaredRemovalOfRequiredFieldThatRunningVersionAlreadyLacks() {
    SchemaMember time =
        SchemaMember.newBuilder()
            .setPath("cart.line.time")
            .setKind(SchemaMember.Kind.RECORD_COMPONENT)
            .addTypes("Instant")
            .setRequired(true)
            .build();
    ApplicationSchema running = buildSchema(CELL, STATE).build();
    // As commit 83c3b02 leaves it after a node of the version with the field has started again.
    RecordedSchema recorded =
        addVersions(buildSchema(CELL, STATE, time)).toBuilder()
            .addFingerprints(SchemaHistory.computeFingerprint(running))
            .build();
    ApplicationSchema next =
        buildSchema(CELL, STATE, STATE.toBuilder().setPath("cart.other").build())
            .addReplacedPaths(time.getPath())
            .build();

    assertThat(
            SchemaHistory.addVersion(SchemaHistory.addVersion(recorded, running), next)
                .getFingerprintsList())
        .contains(SchemaHistory.computeFingerprint(next));
  }

  @Test
  @ExpectedToFail(withExceptions = IncompatibleSchemaException.class)
  void acceptsRollbackToVersionThatDiffersOnlyInIndirectlyOpenedState() {
    // Commit 83c3b02 saw only the cell type in both versions.
    long partialFingerprint = SchemaHistory.computeFingerprint(buildSchema(CELL).build());
    RecordedSchema upgraded =
        addVersions(
            buildSchema(CELL), buildSchema(CELL, STATE).setPartialFingerprint(partialFingerprint));
    ApplicationSchema earlier =
        buildSchema(CELL)
            .setPartialFingerprint(partialFingerprint)
            .addMembers(STATE.toBuilder().setPath("cart.other"))
            .build();

    assertThat(SchemaHistory.addVersion(upgraded, earlier).getFingerprintsList())
        .contains(SchemaHistory.computeFingerprint(earlier));
  }

  @Test
  @ExpectedToFail(withExceptions = AssertionError.class)
  void refusesRemovalOfHandlerFieldThatOnlyWithdrawnVersionMadeOptional() {
    SchemaMember handler =
        SchemaMember.newBuilder()
            .setPath("cart.expire()")
            .setKind(SchemaMember.Kind.METHOD)
            .setTriggerTarget(true)
            .build();
    SchemaMember time =
        SchemaMember.newBuilder()
            .setPath("cart.expire().time")
            .setKind(SchemaMember.Kind.RECORD_COMPONENT)
            .addTypes("Instant")
            .build();
    RecordedSchema rolledBack =
        addVersions(
            buildSchema(CELL, handler, time),
            buildSchema(CELL, handler, time.toBuilder().setTypes(0, "Optional<Instant>").build()),
            buildSchema(CELL, handler, time));

    assertThatThrownBy(() ->
            SchemaHistory.addVersion(
                rolledBack, buildSchema(CELL, handler).addReplacedPaths(time.getPath()).build()))
        .isInstanceOf(IncompatibleSchemaException.class);
  }

  private static ApplicationSchema.Builder buildSchema(SchemaMember... members) {
    return ApplicationSchema.newBuilder().addAllMembers(List.of(members));
  }

  /** Fails with an exception that no test expects if one of {@code versions} is refused. */
  private static RecordedSchema addVersions(ApplicationSchema.Builder... versions) {
    RecordedSchema recorded = RecordedSchema.getDefaultInstance();
    for (ApplicationSchema.Builder version : versions) {
      try {
        recorded = SchemaHistory.addVersion(recorded, version.build());
      } catch (IncompatibleSchemaException refusal) {
        throw new UnsupportedOperationException("A version of the set-up was refused", refusal);
      }
    }
    return recorded;
  }
}
