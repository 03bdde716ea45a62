package io.cellfleet.core.storage.schema;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.cellfleet.core.proto.ApplicationSchema;
import io.cellfleet.core.proto.RecordedSchema;
import io.cellfleet.core.proto.SchemaMember;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Histories with rollbacks and restarts. */
class SchemaKnownIssuesTest {
  private static final SchemaMember CELL = SchemaMember.newBuilder().setPath("cart").build();
  private static final SchemaMember STATE =
      SchemaMember.newBuilder().setPath("cart.line").setKind(SchemaMember.Kind.STATE).build();
  private static final SchemaMember HANDLER =
      SchemaMember.newBuilder()
          .setPath("cart.expire()")
          .setKind(SchemaMember.Kind.METHOD)
          .setTriggerTarget(true)
          .build();
  private static final SchemaMember REQUIRED_ARGUMENT =
      SchemaMember.newBuilder()
          .setPath("cart.expire().time")
          .setKind(SchemaMember.Kind.RECORD_COMPONENT)
          .addTypes("Instant")
          .build();
  private static final SchemaMember OPTIONAL_ARGUMENT =
      REQUIRED_ARGUMENT.toBuilder().setTypes(0, "Optional<Instant>").build();

  @Test
  void acceptsDeclaredRemovalOfRequiredFieldThatRunningVersionAlreadyLacks() {
    SchemaMember time =
        SchemaMember.newBuilder()
            .setPath("cart.line.time")
            .setKind(SchemaMember.Kind.RECORD_COMPONENT)
            .addTypes("Instant")
            .setRequired(true)
            .build();
    ApplicationSchema running = buildSchema(CELL, STATE).build();
    // As release 0.2.0 leaves it after a node of the version with the field has started again.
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
    assertThatThrownBy(() -> SchemaHistory.addVersion(recorded, next))
        .as("before the version without the field has started again")
        .hasMessageContaining("first deploy a version in which it is Optional");
  }

  @Test
  void refusesRemovalOfHandlerFieldThatOnlyWithdrawnVersionMadeOptional() {
    RecordedSchema rolledBack =
        addVersions(
            buildSchema(CELL, HANDLER, REQUIRED_ARGUMENT),
            buildSchema(CELL, HANDLER, OPTIONAL_ARGUMENT),
            buildSchema(CELL, HANDLER, REQUIRED_ARGUMENT));
    ApplicationSchema next =
        buildSchema(CELL, HANDLER).addReplacedPaths(REQUIRED_ARGUMENT.getPath()).build();

    assertThatThrownBy(() -> SchemaHistory.addVersion(rolledBack, next))
        .hasMessageContaining("first deploy a version in which it is Optional");

    RecordedSchema redeployed =
        SchemaHistory.addVersion(rolledBack, buildSchema(CELL, HANDLER, OPTIONAL_ARGUMENT).build());
    assertThat(SchemaHistory.addVersion(redeployed, next).getFingerprintsList())
        .contains(SchemaHistory.computeFingerprint(next));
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
