package io.cellfleet.testkit;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.nio.file.Path;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Each version's command counts its calls in the state that an expression names. */
class ComputedStateNameTest {
  private static final String DAY_STATE = "@State(name = \"day-*\", type = Long.class)";
  private static final String DAY_FORMAT = "\"day-%s\".formatted(input)";

  @TempDir private Path directory;
  private final TestFleet fleet = new TestFleet();

  @ParameterizedTest
  @ValueSource(
      strings = {
        "\"PREFIX-%s\".formatted(input)",
        "String.join(\"-\", \"PREFIX\", input)",
        "\"PREFIX\".strip() + \"-\" + input"
      })
  void refusesUndeclaredNameInLaterVersion(String expression) throws Exception {
    deployVersion("", expression.replace("PREFIX", "day")).runCommand(fleet, "1");
    String renamed = expression.replace("PREFIX", "date");

    assertThatThrownBy(() -> deployVersion("", renamed))
        .hasMessageContaining("@State(name = \"day-1\", type = Long.class)");
    assertThatThrownBy(() -> deployVersion(DAY_STATE.replace("day", "date"), renamed))
        .hasMessageContaining("@Replaces(\"c.day-1\")");
  }

  @Test
  void opensAnyNumberOfNamesThroughDeclarationAndRollback() throws Exception {
    CompiledVersion first = deployVersion("", DAY_FORMAT);
    for (int day = 0; day < 100; day++) {
      first.runCommand(fleet, String.valueOf(day));
    }

    CompiledVersion second = deployVersion(DAY_STATE, DAY_FORMAT);
    assertThat(second.runCommand(fleet, "99")).isEqualTo("2");
    assertThat(second.runCommand(fleet, "100")).isEqualTo("1");

    assertThat(first.deployTo(fleet).runCommand(fleet, "100")).isEqualTo("2");
    assertThat(first.runCommand(fleet, "101")).isEqualTo("1");
  }

  @Test
  void recordsSecondFamilyAfterAnyNumberOfNames() throws Exception {
    CompiledVersion first = deployVersion("", "input");
    for (int day = 0; day < 200; day++) {
      first.runCommand(fleet, "day-" + day);
    }
    first.runCommand(fleet, "refund-1");

    assertThatThrownBy(() -> deployVersion("", "input")).hasMessageContaining("c.refund-1");
    assertThatThrownBy(() -> deployVersion(formatStates("day-*", "credit-*"), "input"))
        .hasMessageContaining("has opened c.refund-1");
    CompiledVersion second = deployVersion(formatStates("day-*", "refund-*", "tax-*"), "input");
    assertThat(second.runCommand(fleet, "refund-1")).isEqualTo("2");
  }

  @ParameterizedTest
  @CsvSource({"tier1-, 10, tier2-1, c.tier#-#", "user-, 36, refund-1, c.*"})
  void refusesNewDeclarationThatMayRenameUnrecordedName(
      String prefix, int radix, String unrecordedName, String pattern) throws Exception {
    CompiledVersion first = deployVersion("", "input");
    for (int index = 0; index < 1000; index++) {
      first.runCommand(fleet, prefix + Integer.toString(index, radix));
    }
    first.runCommand(fleet, unrecordedName);
    String annotations = formatStates(prefix + "*", "credit-*");
    String confirmation = "@Replaces(\"%s<unrecorded>\")".formatted(pattern);

    assertThatThrownBy(() -> deployVersion(annotations, "input"))
        .hasMessageContaining("c.credit-* is new")
        .hasMessageContaining(confirmation);
    deployVersion(annotations + confirmation, "input");
    assertThat(deployVersion(annotations, "input").runCommand(fleet, prefix + "1")).isEqualTo("2");
  }

  @Test
  @ExpectedToFail(
      value = "KI-80: Only an open tells a node a formatted name",
      withExceptions = AssertionError.class)
  void refusesRenameOfFormattedNameThatNoCallHasOpened() throws Exception {
    // As after an upgrade from 0.4.0, which stored such states without recording their names.
    deployVersion("", DAY_FORMAT);

    assertThatThrownBy(() -> deployVersion("", DAY_FORMAT.replace("day", "date")));
  }

  private static String formatStates(String... names) {
    return Stream.of(names).map(name -> DAY_STATE.replace("day-*", name)).collect(joining());
  }

  @Test
  void acceptsRollbackAfterLaterVersionHasOpenedOtherNames() throws Exception {
    deployVersion("", DAY_FORMAT);
    CompiledVersion second = deployVersion("", DAY_FORMAT);
    deployVersion("", DAY_FORMAT).runCommand(fleet, "1");

    assertThat(second.deployTo(fleet).runCommand(fleet, "2")).isEqualTo("1");
  }

  @Test
  void acceptsNewNameIfTheOpenedOnesAreReplaced() throws Exception {
    deployVersion("", DAY_FORMAT).runCommand(fleet, "1");

    CompiledVersion renamed =
        deployVersion("@Replaces(\"c.day-*\")", DAY_FORMAT.replace("day", "date"));

    assertThat(renamed.runCommand(fleet, "1")).isEqualTo("1");
  }

  @Test
  void refusesFormattedNameThatDiffersFromItsDeclaration() throws Exception {
    deployVersion(DAY_STATE, DAY_FORMAT).runCommand(fleet, "1");

    CompiledVersion renamed = deployVersion(DAY_STATE, DAY_FORMAT.replace("day", "date"));

    assertThatThrownBy(() -> renamed.runCommand(fleet, "1"))
        .hasMessageContaining("c.date-1 is new, and may be another name for c.day-*");
  }

  @Test
  void refusesConcatenatedNameThatDiffersFromItsDeclaration() throws Exception {
    deployVersion(DAY_STATE, "\"day-\" + input");

    assertThatThrownBy(() -> deployVersion(DAY_STATE, "\"date-\" + input"))
        .hasMessageContaining("c.date-* is new, and may be another name for c.day-*");
    deployVersion(DAY_STATE, "input.isEmpty() ? \"total\" : \"day-\" + input");
  }

  @Test
  void checksRequiredComponentUnderComputedName() throws Exception {
    deployRecord("", ", Instant created");
    String replaces = "@Replaces(\"c.day-*[Long].created\")";

    assertThatThrownBy(() -> deployRecord("", ", Instant created, UUID id"))
        .hasMessageContaining("Stored values lack c.day-*[Long].id");
    assertThatThrownBy(() -> deployRecord(replaces, ""))
        .hasMessageContaining("first deploy a version in which it is Optional");
    deployRecord("", ", Optional<Instant> created");
    deployRecord(replaces, "");
  }

  private CompiledVersion deployVersion(String annotations, String nameExpression)
      throws Exception {
    return CompiledVersion.compileClass(
            directory,
            annotations,
            "",
            "var count = context.openValue(%s, Long.class, 0L); count.set(count.get() + 1); output = count.get()"
                .formatted(nameExpression))
        .deployTo(fleet);
  }

  private void deployRecord(String annotations, String components) throws Exception {
    CompiledVersion.compileClass(
            directory,
            annotations,
            "record Booking(String guest %s) {}".formatted(components),
            "context.openMap(\"day-\" + input, Long.class, Booking.class)")
        .deployTo(fleet);
  }
}
