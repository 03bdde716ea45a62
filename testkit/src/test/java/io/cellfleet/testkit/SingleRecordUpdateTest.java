package io.cellfleet.testkit;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.cellfleet.api.Cell;
import io.cellfleet.api.CellContext;
import io.cellfleet.api.Command;
import io.cellfleet.api.ElementKey;
import io.cellfleet.api.Handler;
import io.cellfleet.api.Outcome;
import io.cellfleet.api.Query;
import io.cellfleet.api.Replaces;
import io.cellfleet.api.StoredValue;
import io.cellfleet.executor.codec.NewerStateException;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.Collectors;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/**
 * After a rollback, a command may change one line of a cart whose records all have newer fields.
 */
@SuppressWarnings("SameNameButDifferent") // Two versions of the same classes.
class SingleRecordUpdateTest {
  enum Edit {
    NONE,
    UPDATE,
    EXCHANGE,
    APPEND,
    REMOVE,
    COPY_SIBLING
  }

  record Request(Edit edit) {}

  record Text(String text) {}

  @Cell("cart")
  record OldCart(CellContext context) {
    record Line(@ElementKey int number, String sku) {}

    record Totals(int lineCount) {}

    record Content(List<Line> lines, Totals totals) {}

    @Command
    public Text editLines(Request request) {
      List<Line> lines = new ArrayList<>(openContent().get().lines());
      switch (request.edit()) {
        case NONE -> {}
        case UPDATE, EXCHANGE -> lines.set(0, new Line(1, "pen"));
        case APPEND -> lines.add(new Line(3, "cup"));
        case REMOVE -> lines.removeFirst();
        case COPY_SIBLING -> lines.set(0, new Line(1, lines.getLast().sku()));
      }
      openContent().set(new Content(lines, new Totals(lines.size())));
      return new Text("done");
    }

    @Handler
    public Line editAndGetLine(Request request) {
      Line previous = openContent().get().lines().getFirst();
      if (request.edit() != Edit.NONE) {
        var _ = editLines(request);
      }
      return request.edit() == Edit.EXCHANGE ? previous : openContent().get().lines().getFirst();
    }

    @Command
    public void callForText(Request request) {
      context.setHandler(
          context.callCell("a", OldCart::editLines, request), OldCart::acceptText, request);
    }

    @Command
    public void callForLine(Request request) {
      context.setHandler(
          context.callCell("a", OldCart::editAndGetLine, request), OldCart::acceptLine, request);
    }

    @Handler
    public void acceptText(Request request, Outcome<Text> outcome) {}

    @Handler
    public void acceptLine(Request request, Outcome<Line> outcome) {}

    private StoredValue<Content> openContent() {
      return context.openValue("content", Content.class, new Content(List.of(), new Totals(0)));
    }
  }

  @Cell("cart")
  @Replaces({
    "cart.editLines()",
    "cart.editAndGetLine()",
    "cart.callForText()",
    "cart.callForLine()",
    "cart.acceptText()",
    "cart.acceptLine()"
  })
  record NewCart(CellContext context) {
    record Line(@ElementKey int number, String sku, String engraving) {}

    record Totals(int lineCount, String currency) {}

    record Content(List<Line> lines, Totals totals, Optional<String> owner) {}

    @Command
    public void createLines() {
      List<Line> lines = List.of(new Line(1, "ring", "A"), new Line(2, "pen", "B"));
      openContent().set(new Content(lines, new Totals(2, "EUR"), Optional.of("ada")));
    }

    @Query
    public Text formatContent() {
      Content content = openContent().get();
      return new Text(
          content.lines().stream()
                  .map(line -> line.sku() + line.engraving() + " ")
                  .collect(Collectors.joining())
              + content.totals().currency()
              + content.owner().orElse(""));
    }

    private StoredValue<Content> openContent() {
      return context.openValue(
          "content", Content.class, new Content(List.of(), new Totals(0, ""), Optional.empty()));
    }
  }

  private final TestFleet fleet = new TestFleet(OldCart.class);

  @BeforeEach
  void createLines() {
    fleet.deployVersion(NewCart.class);
    fleet.getCell(NewCart.class, "a").callMethod(NewCart::createLines);
    fleet.deployVersion(OldCart.class);
  }

  @ParameterizedTest
  @CsvSource({"UPDATE, penA penB EURada", "APPEND, ringA penB cup EURada", "REMOVE, penB EURada"})
  void changesOneLineAndTheTotals(Edit edit, String expected) {
    var _ = fleet.getCell(OldCart.class, "a").callMethod(OldCart::editLines, new Request(edit));

    assertThat(formatContent()).isEqualTo(expected);
  }

  @Test
  void calleeReturnsTheLineThatItUpdates() {
    fleet.getCell(OldCart.class, "b").callMethod(OldCart::callForLine, new Request(Edit.UPDATE));
    fleet.deliverMessages();

    assertThat(formatContent()).isEqualTo("penA penB EURada");
  }

  @Test
  void calleeReturnsOtherDataAfterReading() {
    fleet.getCell(OldCart.class, "b").callMethod(OldCart::callForText, new Request(Edit.APPEND));
    fleet.deliverMessages();

    assertThat(formatContent()).isEqualTo("ringA penB cup EURada");
  }

  @ParameterizedTest
  @CsvSource({"NONE", "EXCHANGE"})
  void calleeCannotReturnCopyOfLine(Edit edit) {
    fleet.getCell(OldCart.class, "b").callMethod(OldCart::callForLine, new Request(edit));

    assertThatThrownBy(fleet::deliverMessages).hasRootCauseInstanceOf(NewerStateException.class);
  }

  @Test
  void calleeCannotReturnDataAfterRemovingLine() {
    fleet.getCell(OldCart.class, "b").callMethod(OldCart::callForText, new Request(Edit.REMOVE));

    assertThatThrownBy(fleet::deliverMessages).hasRootCauseInstanceOf(NewerStateException.class);
  }

  @Test
  @ExpectedToFail(
      value = "KI-38: This command has the reads and the write of Edit.UPDATE, which must succeed",
      withExceptions = AssertionError.class)
  void copyOfSiblingDoesNotInheritFieldOfReplacedLine() {
    var _ =
        fleet
            .getCell(OldCart.class, "a")
            .callMethod(OldCart::editLines, new Request(Edit.COPY_SIBLING));

    assertThat(formatContent()).doesNotContain("penA");
  }

  private String formatContent() {
    fleet.deployVersion(NewCart.class);
    return fleet.getCell(NewCart.class, "a").callMethod(NewCart::formatContent).text();
  }
}
