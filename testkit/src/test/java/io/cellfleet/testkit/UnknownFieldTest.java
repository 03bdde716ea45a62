package io.cellfleet.testkit;

import static org.assertj.core.api.Assertions.assertThat;

import io.cellfleet.api.Cell;
import io.cellfleet.api.CellContext;
import io.cellfleet.api.Command;
import io.cellfleet.api.ElementKey;
import io.cellfleet.api.Query;
import io.cellfleet.api.StoredMap;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/**
 * An old version edits lines that all have one key. In the text of a list, a line is its quantity
 * and then the field that only the new version declares.
 */
@SuppressWarnings("SameNameButDifferent") // Two versions of the same classes.
class UnknownFieldTest {
  enum Edit {
    SET_FIRST_TO_9,
    INCREMENT_ALL,
    REMOVE_FIRST,
    REVERSE,
    REBUILD_REVERSED,
    REBUILD_WITHOUT_FIRST,
    COPY_FROM_SOURCE,
    REBUILD_FROM_SOURCE
  }

  record Request(Edit edit) {}

  @Cell("cart")
  record OldCart(CellContext context) {
    record Line(@ElementKey String sku, long quantity) {}

    record Lines(List<Line> lines) {}

    @Command
    public void editLines(Request request) {
      StoredMap<String, Lines> lists = context.openMap("lists", String.class, Lines.class);
      var lines = new ArrayList<>(lists.get("target").orElseThrow().lines());
      switch (request.edit()) {
        case SET_FIRST_TO_9 -> lines.set(0, new Line("tea", 9));
        case INCREMENT_ALL -> lines.replaceAll(line -> new Line("tea", line.quantity() + 1));
        case REMOVE_FIRST, REBUILD_WITHOUT_FIRST -> lines.removeFirst();
        case REVERSE, REBUILD_REVERSED -> Collections.reverse(lines);
        case COPY_FROM_SOURCE, REBUILD_FROM_SOURCE ->
            lines = new ArrayList<>(lists.get("source").orElseThrow().lines());
      }
      if (request.edit().name().startsWith("REBUILD")) {
        lines.replaceAll(line -> new Line(line.sku(), line.quantity()));
      }
      lists.put("target", new Lines(lines));
    }
  }

  @Cell("cart")
  record NewCart(CellContext context) {
    record Line(@ElementKey String sku, long quantity, Optional<String> recipient) {}

    record Lines(List<Line> lines) {}

    record Assignment(String key, Lines lines) {}

    @Command
    public void editLines(Request request) {}

    @Command
    public void setLines(Assignment assignment) {
      context.openMap("lists", String.class, Lines.class).put(assignment.key(), assignment.lines());
    }

    @Query
    public Lines getTarget() {
      return context.openMap("lists", String.class, Lines.class).get("target").orElseThrow();
    }
  }

  @ParameterizedTest
  @CsvSource({
    "2alice 2bob, SET_FIRST_TO_9, 9alice 2bob",
    "1alice 2bob, INCREMENT_ALL, 2alice 3bob",
    "2alice 2bob, REMOVE_FIRST, 2bob",
    "2alice 2, REMOVE_FIRST, 2",
    "2alice 2bob 2, REVERSE, 2 2bob 2alice",
    "1alice 2bob, REBUILD_REVERSED, 2bob 1alice",
    "1alice 2bob 2carol, REBUILD_WITHOUT_FIRST, 2bob 2carol"
  })
  void elementsWithEqualKeysKeepTheirOwnFields(String stored, Edit edit, String expected) {
    assertThat(editWithOldVersion("1", stored, edit)).isEqualTo(expected);
  }

  @ParameterizedTest
  @CsvSource({"1alice, 1bob", "1alice 2alice, 1 2", "1alice, 1\"zoë\\😀"})
  void copyOverAnotherKeyKeepsTheFieldsOfThatKey(String source, String target) {
    assertThat(editWithOldVersion(source, target, Edit.COPY_FROM_SOURCE)).isEqualTo(target);
  }

  @Test
  @ExpectedToFail(
      value = "Unknown fields stay with the key under which they were stored",
      withExceptions = AssertionError.class)
  void copyUnderAnotherKeyHasTheFieldsOfItsSource() {
    assertThat(editWithOldVersion("1alice", "5", Edit.COPY_FROM_SOURCE)).isEqualTo("1alice");
  }

  @Test
  @ExpectedToFail(
      value = "Nothing relates a new instance to the record whose components it was given",
      withExceptions = AssertionError.class)
  void rebuiltCopyUnderAnotherKeyHasTheFieldsOfItsSource() {
    assertThat(editWithOldVersion("1alice", "5", Edit.REBUILD_FROM_SOURCE)).isEqualTo("1alice");
  }

  private static String editWithOldVersion(String source, String target, Edit edit) {
    var fleet = new TestFleet(OldCart.class);
    fleet.deployVersion(NewCart.class);
    TestCell<NewCart> cart = fleet.getCell(NewCart.class, "gifts");
    cart.callMethod(NewCart::setLines, new NewCart.Assignment("source", parseLines(source)));
    cart.callMethod(NewCart::setLines, new NewCart.Assignment("target", parseLines(target)));
    fleet.deployVersion(OldCart.class);
    fleet.getCell(OldCart.class, "gifts").callMethod(OldCart::editLines, new Request(edit));
    fleet.deployVersion(NewCart.class);
    return cart.callMethod(NewCart::getTarget).lines().stream()
        .map(line -> line.quantity() + line.recipient().orElse(""))
        .collect(Collectors.joining(" "));
  }

  private static NewCart.Lines parseLines(String text) {
    return new NewCart.Lines(
        Stream.of(text.split(" "))
            .map(line ->
                new NewCart.Line(
                    "tea",
                    Long.parseLong(line.substring(0, 1)),
                    Optional.of(line.substring(1)).filter(name -> !name.isEmpty())))
            .toList());
  }
}
