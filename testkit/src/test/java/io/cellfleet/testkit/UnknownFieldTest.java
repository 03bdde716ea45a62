package io.cellfleet.testkit;

import static org.assertj.core.api.Assertions.assertThat;

import io.cellfleet.api.Cell;
import io.cellfleet.api.CellContext;
import io.cellfleet.api.Command;
import io.cellfleet.api.ElementKey;
import io.cellfleet.api.Query;
import io.cellfleet.api.StoredMap;
import io.cellfleet.executor.codec.NewerStateException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * An old version edits lines that all have one key. In the text of a list, a line is its quantity
 * and then the field that only the new version declares.
 */
@SuppressWarnings("SameNameButDifferent") // Two versions of the same classes.
class UnknownFieldTest {
  /** The command is refused because of the newer field, and has no effect. */
  private static final String REFUSED = "refused";

  enum Edit {
    SET_FIRST_TO_9,
    INCREMENT_ALL,
    REMOVE_FIRST,
    REMOVE_FIRST_AND_STORE_TWICE,
    REMOVE_FIRST_AND_STORE_ELSEWHERE,
    SET_FIRST_AND_STORE_OTHERS_ELSEWHERE,
    SET_FIRST_TWO_TO_9,
    APPEND_EQUAL_AND_STORE_BEFORE_REMOVAL,
    STORE_WITHOUT_FIRST_AND_RESTORE,
    COPY_SOURCE_AFTER_ITS_CHANGE,
    PREPEND_EQUAL,
    REVERSE,
    REPLACE_FIRST_BY_LAST,
    REBUILD_REVERSED,
    REBUILD_WITHOUT_FIRST,
    COPY_FROM_SOURCE,
    REBUILD_FROM_SOURCE,
    INCREMENT_IF_SOURCE_EXISTS,
    MOVE_SOURCE,
    COPY_SCANNED_SOURCE,
    COPY_AFTER_MANY_READS,
    COPY_FROM_OTHER_STATE,
    COPY_FROM_OTHER_COMPONENT,
    INCREMENT_AND_PREPEND_SOURCE
  }

  record Request(Edit edit) {}

  @Cell("cart")
  record OldCart(CellContext context) {
    record Line(@ElementKey String sku, long quantity) {}

    record Lines(List<Line> lines, List<Line> saved) {}

    @Command
    public void editLines(Request request) {
      StoredMap<String, Lines> lists = context.openMap("lists", String.class, Lines.class);
      Lines target = lists.get("target").orElseThrow();
      List<Line> lines = new ArrayList<>(target.lines());
      switch (request.edit()) {
        case SET_FIRST_TO_9 -> lines.set(0, new Line("tea", 9));
        case INCREMENT_ALL -> lines.replaceAll(line -> new Line("tea", line.quantity() + 1));
        case REMOVE_FIRST, REBUILD_WITHOUT_FIRST -> lines.removeFirst();
        case REMOVE_FIRST_AND_STORE_TWICE -> {
          lines.removeFirst();
          lists.put("target", new Lines(lines, target.saved()));
        }
        case REMOVE_FIRST_AND_STORE_ELSEWHERE -> {
          lines.removeFirst();
          storeOrder(lines);
        }
        case SET_FIRST_AND_STORE_OTHERS_ELSEWHERE -> {
          lines.set(0, new Line("tea", 9));
          storeOrder(lines.subList(1, lines.size()));
        }
        case SET_FIRST_TWO_TO_9 -> lines.subList(0, 2).replaceAll(_ -> new Line("tea", 9));
        case APPEND_EQUAL_AND_STORE_BEFORE_REMOVAL -> {
          lines.add(new Line("tea", lines.getFirst().quantity()));
          lists.put("target", new Lines(lines, target.saved()));
          lines.removeFirst();
        }
        case STORE_WITHOUT_FIRST_AND_RESTORE ->
            lists.put("target", new Lines(lines.subList(1, lines.size()), target.saved()));
        case COPY_SOURCE_AFTER_ITS_CHANGE -> {
          Lines source = lists.get("source").orElseThrow();
          List<Line> remaining = source.lines().subList(1, source.lines().size());
          lists.put("source", new Lines(remaining, List.of()));
          lists.put("target", source);
          return;
        }
        case PREPEND_EQUAL -> lines.addFirst(new Line("tea", lines.getFirst().quantity()));
        case REPLACE_FIRST_BY_LAST -> {
          lines.removeFirst();
          lines.add(new Line("tea", 9));
        }
        case REVERSE, REBUILD_REVERSED -> Collections.reverse(lines);
        case COPY_FROM_SOURCE, REBUILD_FROM_SOURCE ->
            lines = new ArrayList<>(lists.get("source").orElseThrow().lines());
        case INCREMENT_IF_SOURCE_EXISTS -> {
          if (lists.get("source").isPresent()) {
            lines.replaceAll(line -> new Line("tea", line.quantity() + 1));
          }
        }
        case MOVE_SOURCE -> {
          Lines source = lists.get("source").orElseThrow();
          lists.remove("source");
          lists.put("target", source);
          return;
        }
        case COPY_SCANNED_SOURCE -> lines = lists.scanFirst(2).getFirst().value().lines();
        case COPY_AFTER_MANY_READS -> {
          lines = lists.get("source").orElseThrow().lines();
          for (int count = 0; count < 30_000; count++) {
            var _ = lists.get("target");
          }
        }
        case COPY_FROM_OTHER_STATE ->
            lines =
                context
                    .openMap("orders", String.class, Lines.class)
                    .get("source")
                    .orElseThrow()
                    .lines();
        case COPY_FROM_OTHER_COMPONENT -> lines = lists.get("source").orElseThrow().saved();
        case INCREMENT_AND_PREPEND_SOURCE -> {
          lines.replaceAll(line -> new Line("tea", line.quantity() + 1));
          lines.addAll(0, lists.get("source").orElseThrow().lines());
        }
      }
      if (request.edit().name().startsWith("REBUILD")) {
        lines.replaceAll(line -> new Line(line.sku(), line.quantity()));
      }
      lists.put("target", new Lines(lines, target.saved()));
    }

    private void storeOrder(List<Line> lines) {
      context
          .openMap("orders", String.class, Lines.class)
          .put("target", new Lines(lines, List.of()));
    }
  }

  @Cell("cart")
  record NewCart(CellContext context) {
    record Line(@ElementKey String sku, long quantity, Optional<String> recipient) {}

    record Lines(List<Line> lines, List<Line> saved) {}

    record Assignment(String key, List<Line> lines) {}

    @Command
    public void editLines(Request request) {}

    @Command
    public void setLines(Assignment assignment) {
      var value = new Lines(assignment.lines(), assignment.lines());
      context.openMap("lists", String.class, Lines.class).put(assignment.key(), value);
      context.openMap("orders", String.class, Lines.class).put(assignment.key(), value);
    }

    @Query
    public Lines getTarget() {
      return context.openMap("lists", String.class, Lines.class).get("target").orElseThrow();
    }
  }

  @ParameterizedTest
  @CsvSource({
    "2alice 2bob, SET_FIRST_TO_9, 9alice 2bob",
    "1alice 2bob, INCREMENT_ALL, refused",
    "2alice 2bob, REMOVE_FIRST, 2bob",
    "2alice 2, REMOVE_FIRST, 2",
    "1alice, PREPEND_EQUAL, 1 1alice",
    "7alice 7bob 7carol 7dave, REMOVE_FIRST_AND_STORE_TWICE, 7bob 7carol 7dave",
    "2alice 2bob 2, REVERSE, 2 2bob 2alice",
    "1alice 2bob, REBUILD_REVERSED, refused",
    "1alice 2bob 2carol, REBUILD_WITHOUT_FIRST, refused",
    "1alice 2bob, REPLACE_FIRST_BY_LAST, refused",
    "1alice, INCREMENT_ALL, 2alice",
    "1 2, INCREMENT_ALL, 2 3"
  })
  void elementsWithEqualKeysKeepTheirOwnFieldsOrAreRefused(
      String stored, Edit edit, String expected) {
    assertThat(editWithOldVersion("1", stored, edit)).isEqualTo(expected);
  }

  @ParameterizedTest
  @CsvSource({
    "1alice, 5",
    "1alice, 1bob",
    "1, 1bob",
    "1alice 2carol, 1 2bob",
    "2alice 2 2carol, 2bob 2bob",
    "1\"zoë\\😀, 1bob"
  })
  void copyUnderAnotherKeyHasTheFieldsOfItsSource(String source, String target) {
    assertThat(editWithOldVersion(source, target, Edit.MOVE_SOURCE)).isEqualTo(source);
    // These put the source's lines into a new instance, which is safe only if they have no field.
    String expected = source.matches("[0-9 ]+") ? source : REFUSED;
    assertThat(editWithOldVersion(source, target, Edit.COPY_FROM_SOURCE)).isEqualTo(expected);
    assertThat(editWithOldVersion(source, target, Edit.COPY_SCANNED_SOURCE)).isEqualTo(expected);
  }

  @ParameterizedTest
  @CsvSource({"2alice, 1bob", "3, 1bob", "1alice, 1bob 2carol"})
  void refusesRebuiltElementsBesideCopiedOnes(String source, String target) {
    assertThat(editWithOldVersion(source, target, Edit.INCREMENT_AND_PREPEND_SOURCE))
        .isEqualTo(REFUSED);
  }

  @Test
  void elementsOfValueBeyondTheTrackingLimitKeepTheirFieldsIfStoredTwice() {
    String stored = "7" + "a".repeat(600_000) + " 7bob 7carol 7dave";
    assertThat(editWithOldVersion("1", stored, Edit.REMOVE_FIRST_AND_STORE_TWICE))
        .isEqualTo("7bob 7carol 7dave");
  }

  /** With 600,000 characters in one field, the value exceeds the tracking limit. */
  @ParameterizedTest
  @CsvSource({
    "7%s 7bob 7carol 7dave, SET_FIRST_AND_STORE_OTHERS_ELSEWHERE, refused",
    "7%s 7bob 7carol 7dave, REMOVE_FIRST_AND_STORE_ELSEWHERE, refused",
    "7%s 7bob 7carol 7dave, STORE_WITHOUT_FIRST_AND_RESTORE, 7%s 7bob 7carol 7dave",
    "7%s 7bob 7carol 7dave, COPY_SOURCE_AFTER_ITS_CHANGE, refused",
    "7%s 7bob 7carol, APPEND_EQUAL_AND_STORE_BEFORE_REMOVAL, refused",
    "7bob 7%s 7bob, SET_FIRST_TWO_TO_9, refused",
    "7%s 7, SET_FIRST_TO_9, 9%s 7"
  })
  void equalElementsKeepTheirFieldsInEveryListOrAreRefused(
      String stored, Edit edit, String expected) {
    for (String name : List.of("alice", "a".repeat(600_000))) {
      String lines = stored.replace("%s", name);
      assertThat(editWithOldVersion(lines, lines, edit).replace(name, "%s"))
          .as("with a name of %d characters", name.length())
          .isEqualTo(expected);
    }
  }

  @Test
  void copyOfValueBeyondTheTrackingLimitHasTheFieldsOfItsSource() {
    // The value has each line twice.
    String source = "1" + "a".repeat(300_000) + " 2" + "b".repeat(300_000);
    assertThat(editWithOldVersion(source, "5", Edit.MOVE_SOURCE)).isEqualTo(source);
  }

  @ParameterizedTest
  @CsvSource({"1alice, 1bob", "1alice, 1", "1, 1bob"})
  void refusesCopyFromAnotherSchemaPath(String source, String target) {
    assertThat(editWithOldVersion(source, target, Edit.COPY_FROM_OTHER_STATE)).isEqualTo(REFUSED);
    assertThat(editWithOldVersion(source, target, Edit.COPY_FROM_OTHER_COMPONENT))
        .isEqualTo(REFUSED);
  }

  @ParameterizedTest
  @CsvSource({"1alice, 5", "1, 5bob"})
  void refusesCopyAfterManyFurtherReads(String source, String target) {
    assertThat(editWithOldVersion(source, target, Edit.COPY_AFTER_MANY_READS)).isEqualTo(REFUSED);
  }

  @ParameterizedTest
  @CsvSource({"1alice, 5", "1, 5bob", "1alice, 5bob"})
  void refusesRebuiltCopyUnderAnotherKey(String source, String target) {
    assertThat(editWithOldVersion(source, target, Edit.REBUILD_FROM_SOURCE)).isEqualTo(REFUSED);
  }

  /** The runtime gets the same reads and the same new line as from {@code REBUILD_FROM_SOURCE}. */
  @Test
  void refusesUpdateAfterReadOfAnotherEntry() {
    assertThat(editWithOldVersion("2alice", "1bob", Edit.INCREMENT_IF_SOURCE_EXISTS))
        .isEqualTo(REFUSED);
  }

  private static String editWithOldVersion(String source, String target, Edit edit) {
    var fleet = new TestFleet(OldCart.class);
    fleet.deployVersion(NewCart.class);
    TestCell<NewCart> cart = fleet.getCell(NewCart.class, "gifts");
    cart.callMethod(NewCart::setLines, new NewCart.Assignment("source", parseLines(source)));
    cart.callMethod(NewCart::setLines, new NewCart.Assignment("target", parseLines(target)));
    fleet.deployVersion(OldCart.class);
    try {
      fleet.getCell(OldCart.class, "gifts").callMethod(OldCart::editLines, new Request(edit));
    } catch (NewerStateException e) {
      assertThat(e).hasMessageContaining(".recipient");
      assertThat(formatTarget(fleet)).isEqualTo(target);
      return REFUSED;
    }
    return formatTarget(fleet);
  }

  private static String formatTarget(TestFleet fleet) {
    fleet.deployVersion(NewCart.class);
    return fleet.getCell(NewCart.class, "gifts").callMethod(NewCart::getTarget).lines().stream()
        .map(line -> line.quantity() + line.recipient().orElse(""))
        .collect(Collectors.joining(" "));
  }

  private static List<NewCart.Line> parseLines(String text) {
    return Stream.of(text.split(" "))
        .map(line ->
            new NewCart.Line(
                "tea",
                Long.parseLong(line.substring(0, 1)),
                Optional.of(line.substring(1)).filter(name -> !name.isEmpty())))
        .toList();
  }
}
