package io.cellfleet.testkit;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.cellfleet.api.Cell;
import io.cellfleet.api.CellContext;
import io.cellfleet.api.Command;
import io.cellfleet.api.Principal;
import io.cellfleet.api.Query;
import io.cellfleet.api.RejectionException;
import io.cellfleet.api.StoredValue;
import java.util.Map;
import org.junit.jupiter.api.Test;

final class SubscriptionAndPrincipalTest {
  private static final Principal ALICE = new Principal("alice", Map.of("merchant", "m7"));

  private final TestFleet fleet = new TestFleet(Board.class);
  private final TestCell<Board> board = fleet.getCell(Board.class, "main");

  public record Text(String value) {}

  @Cell("board")
  public static final class Board {
    private final CellContext context;
    private final StoredValue<Text> text;

    public Board(CellContext context) {
      this.context = context;
      text = context.openValue("text", Text.class, new Text("initial"));
    }

    @Command
    public void setText(Text newText) {
      text.set(newText);
    }

    @Command
    public Text storeCaller() {
      text.set(getCaller());
      return text.get();
    }

    @Command
    public void sendStoreCaller() {
      context.sendMessage(context.getCellId(), Board::storeCaller);
    }

    @Query
    public Text getText() {
      return switch (text.get().value()) {
        case "hidden" -> throw new RejectionException("text_hidden", "The text is hidden");
        case "invalid" -> throw new IllegalStateException("The text is invalid");
        default -> text.get();
      };
    }

    @Query
    public Text getCaller() {
      return new Text(
          context
              .getPrincipal()
              .map(caller -> caller.subject() + caller.attributes())
              .orElse("none"));
    }

    @Query
    public Text getTimeOrDefault() {
      try {
        return new Text(context.getCurrentTime().toString());
      } catch (RuntimeException _) {
        return new Text("unknown");
      }
    }
  }

  @Test
  void subscriptionSkipsUnchangedResultsAndContinuesAfterRejection() {
    TestSubscription<Text> subscription = board.subscribeToQuery(Board::getText);

    board.callMethod(Board::setText, new Text("a"));
    board.callMethod(Board::setText, new Text("a"));
    board.callMethod(Board::setText, new Text("hidden"));
    assertThatThrownBy(subscription::getLatestResult).isInstanceOf(RejectionException.class);
    board.callMethod(Board::setText, new Text("a"));

    assertThat(subscription.listResults())
        .extracting(Text::value)
        .containsExactly("initial", "a", "a");
  }

  @Test
  void exceptionOfQueryEndsSubscriptionButNotTheCommand() {
    TestSubscription<Text> subscription = board.subscribeToQuery(Board::getText);

    board.callMethod(Board::setText, new Text("invalid"));
    board.callMethod(Board::setText, new Text("a"));

    assertThatThrownBy(subscription::listResults).hasMessage("The text is invalid");
  }

  @Test
  void refusesSubscriptionToQueryThatReadsPrincipalOrTimeEvenIfItCatchesTheError() {
    assertThatThrownBy(() -> board.withPrincipal(ALICE).subscribeToQuery(Board::getCaller))
        .isInstanceOf(IllegalStateException.class)
        .hasMessageContaining("reads the principal");
    assertThatThrownBy(() -> board.subscribeToQuery(Board::getTimeOrDefault))
        .hasMessageContaining("reads the time");
  }

  @Test
  void principalReachesCallButNotItsMessages() {
    assertThat(board.withPrincipal(ALICE).callMethod(Board::getCaller).value())
        .isEqualTo("alice{merchant=m7}");

    board.withPrincipal(ALICE).callMethod(Board::sendStoreCaller);
    fleet.deliverMessages();

    assertThat(board.callMethod(Board::getText).value()).isEqualTo("none");
  }

  @Test
  void equalKeysShareAnOutcomeOnlyWithinOneSubject() {
    TestCell<Board> keyed = board.withIdempotencyKey("key");

    Text first = keyed.withPrincipal(ALICE).callMethod(Board::storeCaller);
    Text other = keyed.withPrincipal(new Principal("bob", Map.of())).callMethod(Board::storeCaller);
    Text repeated =
        keyed.withPrincipal(new Principal("alice", Map.of())).callMethod(Board::storeCaller);

    assertThat(other.value()).isEqualTo("bob{}");
    assertThat(repeated).isEqualTo(first);
    assertThat(keyed.callMethod(Board::storeCaller).value()).isEqualTo("none");
  }
}
