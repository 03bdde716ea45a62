package io.cellfleet.core.storage.schema;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.cellfleet.core.proto.ApplicationSchema;
import io.cellfleet.core.proto.RecordedSchema;
import io.cellfleet.core.proto.SchemaMember;
import io.cellfleet.core.proto.StoredClass;
import io.cellfleet.core.storage.bucket.Frames;
import io.cellfleet.core.testing.TestEnvironment;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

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
  void checksEarlierVersionOfThisFleetAgainstBackup() {
    ApplicationSchema numeric = addState(OLD_VERSION, "discount", "long");
    ApplicationSchema textual = addState(OLD_VERSION, "discount", "String");
    RecordedSchema ownBackup = recordVersions(OLD_VERSION, numeric, OLD_VERSION);
    writeSchema(ownBackup);

    assertThat(importBackup(recordVersions(OLD_VERSION, textual), OLD_VERSION, false))
        .isCompleted();

    RecordedSchema imported = readSchema();
    for (ApplicationSchema version : List.of(numeric, textual)) {
      assertThatThrownBy(() -> SchemaHistory.addVersion(imported, version))
          .hasMessageContaining("account.discount is stored as String or long");
    }
    assertThat(SchemaHistory.addVersion(imported, OLD_VERSION)).isEqualTo(imported);
    assertThat(importBackup(ownBackup, OLD_VERSION, false)).isCompleted();
    assertThat(importBackup(recordVersions(OLD_VERSION, textual), OLD_VERSION, false))
        .isCompleted();
    assertThat(readSchema()).isEqualTo(imported);
  }

  @Test
  void acceptsRollbackToVersionThatHasRunOnBothFleets() {
    ApplicationSchema second = addState(OLD_VERSION, "note", "String");
    writeSchema(recordVersions(OLD_VERSION, second));
    RecordedSchema backup = recordVersions(OLD_VERSION, second, addState(second, "tax", "long"));

    assertThat(importBackup(backup, second, false)).isCompleted();

    assertThat(SchemaHistory.addVersion(readSchema(), OLD_VERSION)).isEqualTo(readSchema());
  }

  @Test
  void refusesBackupOfFleetThatHasMovedDataSinceItRanThisVersion() {
    writeSchema(recordVersions(OLD_VERSION));

    assertThat(
            importBackup(recordVersions(OLD_VERSION, REPLACING_VERSION), OLD_VERSION, false)
                .exceptionNow())
        .hasMessageContaining("account.amount was removed");
    assertThat(
            importBackup(
                recordVersions(OLD_VERSION, REPLACING_VERSION, OLD_VERSION), OLD_VERSION, false))
        .as("after that fleet's rollback")
        .isCompleted();
  }

  @Test
  void refusesBackupWithStateNameThatRunningVersionMayHaveChanged() {
    ApplicationSchema running = createComputingVersion("v2");
    writeSchema(recordVersions(running));

    assertThat(importBackup(createBackupWithName(), running, false).exceptionNow())
        .hasMessageContaining("has opened account.day-1");
  }

  @Test
  void checksLaterVersionsAgainstStateNamesOfBackup() {
    ApplicationSchema running = createComputingVersion("v1");
    writeSchema(recordVersions(running));

    assertThat(importBackup(createBackupWithName(), running, false)).isCompleted();

    assertThat(SchemaHistory.addVersion(readSchema(), running)).isEqualTo(readSchema());
    assertThatThrownBy(() -> SchemaHistory.addVersion(readSchema(), createComputingVersion("v2")))
        .hasMessageContaining("has opened account.day-1");
  }

  @Test
  void checksEarlierVersionsAndEqualLabelsAgainstStateNamesOfBackup() {
    ApplicationSchema running =
        createComputingVersion("b").toBuilder().addReplacedPaths("account.day-*").build();
    writeSchema(recordVersions(createComputingVersion("a"), running));

    assertThat(importBackup(createBackupWithName(), running, false)).isCompleted();

    for (String label : List.of("a", "v1")) {
      assertThatThrownBy(
              () -> SchemaHistory.addVersion(readSchema(), createComputingVersion(label)))
          .hasMessageContaining("has opened account.day-1");
    }
  }

  /** Returns the schema of a fleet whose version v1 has opened {@code account.day-1}. */
  private static RecordedSchema createBackupWithName() {
    ApplicationSchema version = createComputingVersion("v1");
    StoredClass opened = version.getClasses(0).toBuilder().setPath("account.day-1").build();
    return ClassHistory.addOpenedClasses(recordVersions(version), version, List.of(opened))
        .schema()
        .recorded();
  }

  private static ApplicationSchema createComputingVersion(String label) {
    return createVersion("*", "record")
        .setAppVersion(label)
        .addClasses(createClass("Total").setPath("account.*"))
        .build();
  }

  private static ApplicationSchema addState(ApplicationSchema version, String name, String type) {
    return version.toBuilder().addMembers(createMember(name, type)).build();
  }

  @Test
  void acceptsBackupFromBeforeARemovalInOneClassAndALaterAddition() {
    ApplicationSchema first = createTwoClassVersion("cents").build();
    ApplicationSchema second = createTwoClassVersion().build();
    ApplicationSchema third =
        createTwoClassVersion("tax").addReplacedPaths("account.order<View>.cents").build();
    var _ = recordVersions(first, second, third);
    writeSchema(recordVersions(third));

    assertThat(importBackup(recordVersions(first), third, false)).isCompleted();
  }

  @Test
  void refusesBackupThatDiffersOnlyInTheOrderOfComponents() {
    ApplicationSchema swapped = createTwoClassVersion("tax", "cents").build();
    writeSchema(recordVersions(swapped));
    RecordedSchema backup = recordVersions(createTwoClassVersion("cents", "tax").build());

    assertThat(importBackup(backup, swapped, false).exceptionNow())
        .hasMessageContaining("account.order.tax now precedes cents");
  }

  @Test
  void checksLaterVersionsAgainstClassesOfBackup() {
    ApplicationSchema narrow = createTwoClassVersion().build();
    writeSchema(recordVersions(narrow));
    RecordedSchema backup = recordVersions(createTwoClassVersion("cents").build());

    assertThat(importBackup(backup, narrow, false)).isCompleted();

    assertThatThrownBy(
            () -> SchemaHistory.addVersion(readSchema(), createTwoClassVersion("tax").build()))
        .hasMessageContaining("account.order.cents was removed from class View");
  }

  @Test
  void selectsMembersAndClassesOfChosenCellTypes() {
    RecordedSchema backup = recordVersions(createTwoClassVersion().build());

    assertThat(SchemaImport.selectCellTypes(backup, "account"::equals)).isEqualTo(backup);
    assertThat(SchemaImport.selectCellTypes(backup, "cart"::equals))
        .isEqualTo(backup.toBuilder().clearMembers().clearClasses().build());
  }

  /** Opens one state with {@code Order(cents)} and {@code View(viewComponents)}. */
  private static ApplicationSchema.Builder createTwoClassVersion(String... viewComponents) {
    ApplicationSchema.Builder version = createVersion("order", "record");
    Stream.concat(Stream.of("cents"), Stream.of(viewComponents))
        .distinct()
        .forEach(name -> version.addMembers(createComponent("account.order." + name)));
    return version
        .addClasses(createClass("Order", "cents"))
        .addClasses(createClass("View", viewComponents));
  }

  private static StoredClass.Builder createClass(String className, String... components) {
    StoredClass.Builder layout =
        StoredClass.newBuilder()
            .setPath("account.order")
            .setName(className)
            .addMembers(createMember("order", "record").clearPath());
    Stream.of(components).forEach(name -> layout.addMembers(createComponent("." + name)));
    return layout;
  }

  private static SchemaMember.Builder createComponent(String path) {
    return SchemaMember.newBuilder()
        .setKind(SchemaMember.Kind.RECORD_COMPONENT)
        .setPath(path)
        .addTypes("long");
  }

  private CompletableFuture<Void> importBackup(ApplicationSchema version, boolean dryRun) {
    return importBackup(BACKUP, version, dryRun);
  }

  private CompletableFuture<Void> importBackup(
      RecordedSchema backup, ApplicationSchema version, boolean dryRun) {
    var store =
        new SchemaStore(
            environment.scope,
            environment.createBucket(),
            version,
            environment.services.executor());
    var imported = new SchemaImport(store, () -> hasMixedAppVersions).importSchema(backup, dryRun);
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
