package io.cellfleet.core.storage.schema;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.cellfleet.core.proto.ApplicationSchema;
import io.cellfleet.core.proto.RecordedSchema;
import io.cellfleet.core.proto.SchemaMember;
import io.cellfleet.core.storage.bucket.Frames;
import io.cellfleet.core.testing.TestEnvironment;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

class SchemaImportTest {
  private static final ApplicationSchema OLD_VERSION = createVersion("cents", "long").build();
  private static final ApplicationSchema RENAMING_VERSION = createVersion("amount", "long").build();
  private static final ApplicationSchema REPLACING_VERSION =
      RENAMING_VERSION.toBuilder().addReplacedPaths("account.cents").build();
  private static final RecordedSchema BACKUP = recordVersions(OLD_VERSION);

  private final TestEnvironment environment = new TestEnvironment(1);
  private boolean hasMixedAppVersions;

  @Test
  void refusesBackupOfOtherFleetThatApplicationWouldMisread() {
    writeSchema(recordVersions(RENAMING_VERSION));

    assertThat(importBackup(RENAMING_VERSION, false).exceptionNow())
        .isInstanceOf(IncompatibleSchemaException.class)
        .hasMessageContaining("account.cents");
    assertThat(readSchema()).isEqualTo(recordVersions(RENAMING_VERSION));
  }

  @Test
  void acceptsBackupOfOwnEarlierVersionEvenDuringDeploy() {
    RecordedSchema recorded = recordVersions(OLD_VERSION, REPLACING_VERSION);
    writeSchema(recorded);
    hasMixedAppVersions = true;

    assertThat(importBackup(RENAMING_VERSION, false)).isCompleted();
    assertThat(readSchema()).isEqualTo(recorded);
  }

  @Test
  void refusesBackupOfOtherFleetDuringDeploy() {
    writeSchema(recordVersions(REPLACING_VERSION));
    hasMixedAppVersions = true;

    assertThat(importBackup(REPLACING_VERSION, false).exceptionNow())
        .hasMessageContaining("several versions");
  }

  @Test
  void checksLaterVersionsAgainstMembersOfBackup() {
    RecordedSchema recorded = recordVersions(REPLACING_VERSION);
    ApplicationSchema laterVersion =
        RENAMING_VERSION.toBuilder().addMembers(createMember("cents", "String")).build();
    writeSchema(recorded);

    assertThat(importBackup(REPLACING_VERSION, true)).isCompleted();
    assertThat(readSchema()).isEqualTo(recorded);
    assertThat(importBackup(REPLACING_VERSION, false)).isCompleted();

    assertThatThrownBy(() -> SchemaHistory.addVersion(readSchema(), laterVersion))
        .hasMessageContaining("account.cents is stored as long");
  }

  @Test
  @ExpectedToFail(
      value = "Without the version in between, the two changes are taken for a rename",
      withExceptions = AssertionError.class)
  void acceptsBackupFromBeforeARemovalInOneClassAndALaterAddition() {
    ApplicationSchema first = createTwoClassVersion(2).build();
    ApplicationSchema second = createTwoClassVersion(1).build();
    ApplicationSchema third = second.toBuilder().addMembers(createComponent("tax", 1)).build();
    var _ = recordVersions(first, second, third);
    writeSchema(recordVersions(third));

    assertThat(importBackup(recordVersions(first), third, false)).isCompleted();
  }

  private static ApplicationSchema.Builder createTwoClassVersion(int centsClassCount) {
    return TestEnvironment.createConfig("account").schema().toBuilder()
        .addMembers(createMember("order", "record").setClassCount(2))
        .addMembers(createComponent("cents", centsClassCount));
  }

  private static SchemaMember.Builder createComponent(String name, int classCount) {
    return createMember("order." + name, "long")
        .setKind(SchemaMember.Kind.RECORD_COMPONENT)
        .setClassCount(classCount);
  }

  private CompletableFuture<Void> importBackup(ApplicationSchema version, boolean dryRun) {
    return importBackup(BACKUP, version, dryRun);
  }

  private CompletableFuture<Void> importBackup(
      RecordedSchema backup, ApplicationSchema version, boolean dryRun) {
    var imported =
        new SchemaImport(environment.createBucket(), version, () -> hasMixedAppVersions)
            .importSchema(backup, dryRun);
    environment.loop.runFor(Duration.ofSeconds(5));
    return imported;
  }

  private void writeSchema(RecordedSchema recorded) {
    environment.store.objects.put(SchemaStore.KEY, Frames.encode(SchemaStore.KEY, recorded));
  }

  private RecordedSchema readSchema() {
    return Frames.decode(
        SchemaStore.KEY, environment.store.objects.get(SchemaStore.KEY), RecordedSchema.parser());
  }

  private static RecordedSchema recordVersions(ApplicationSchema... versions) {
    RecordedSchema recorded = RecordedSchema.getDefaultInstance();
    for (ApplicationSchema version : versions) {
      recorded = SchemaHistory.addVersion(recorded, version);
    }
    return recorded;
  }

  private static ApplicationSchema.Builder createVersion(String stateName, String type) {
    return TestEnvironment.createConfig("account").schema().toBuilder()
        .addMembers(createMember(stateName, type));
  }

  private static SchemaMember.Builder createMember(String stateName, String type) {
    return SchemaMember.newBuilder()
        .setKind(SchemaMember.Kind.STATE)
        .setPath("account." + stateName)
        .addTypes(type);
  }
}
