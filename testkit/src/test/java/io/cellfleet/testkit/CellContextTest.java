package io.cellfleet.testkit;

import static com.google.common.base.Preconditions.checkState;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.cellfleet.api.Cell;
import io.cellfleet.api.CellContext;
import io.cellfleet.api.Command;
import io.cellfleet.api.Handler;
import io.cellfleet.api.Query;
import io.cellfleet.api.Range;
import io.cellfleet.api.RejectionException;
import io.cellfleet.api.StoredMap;
import io.cellfleet.examples.Cart;
import io.cellfleet.examples.Inventory;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;

class CellContextTest {
  record Event(String text, @Range(min = 0) int repeatCount) {
    Event(String text) {
      this(text, 0);
    }
  }

  record Events(List<String> texts) {}

  /** A superclass, so that every reference in this test names an inherited method. */
  abstract static class AbstractLog {
    final CellContext context;
    private final StoredMap<Long, String> texts;

    AbstractLog(CellContext context) {
      this.context = context;
      texts = context.openMap("texts", Long.class, String.class);
    }

    @Handler
    public void appendEvent(Event event) {
      texts.put(
          (long) texts.size(), event.text() + "@" + context.getCurrentTime().getEpochSecond() % 60);
      checkState(!event.text().equals("throw"), "injected");
      if (event.text().equals("reject")) {
        throw new RejectionException("injected", "injected");
      }
      if (event.repeatCount() > 0) {
        context.setAlarm(
            "a",
            context.getCurrentTime().plusSeconds(10),
            Log::appendEvent,
            new Event(event.text(), event.repeatCount() - 1));
      }
    }

    @Query
    public Events listEvents() {
      return new Events(texts.scanFirst(100).stream().map(StoredMap.Entry::value).toList());
    }
  }

  @Cell("log")
  static final class Log extends AbstractLog {
    Log(CellContext context) {
      super(context);
    }

    @Command
    public void runAction() {
      ACTION.get().accept(context);
    }

    @Handler
    public void sendForever() {
      context.sendMessage(context.getCellId(), Log::sendForever);
    }

    void runUnannotated() {}
  }

  private static final ThreadLocal<Consumer<CellContext>> ACTION = new ThreadLocal<>();

  private final TestFleet fleet = new TestFleet(Log.class, Cart.class);
  private final Instant startTime = fleet.getCurrentTime();

  @Test
  void alarmsFireInTimeOrderRoundedUpAndCanRescheduleThemselves() {
    runCommand(context -> {
      context.setAlarm("a", startTime.plusMillis(1001), Log::appendEvent, new Event("a", 2));
      context.setAlarm("b", startTime.plusSeconds(15), Log::appendEvent, new Event("b"));
      context.setAlarm("past", Instant.MIN, Log::appendEvent, new Event("past"));
      context.setAlarm("never", Instant.MAX, Log::appendEvent, new Event("never"));
      context.setAlarm("rejected", startTime, Log::appendEvent, new Event("reject"));
      assertThat(context.getAlarmTime("a")).contains(startTime.plusSeconds(2));
      assertThat(context.getAlarmTime("never")).isPresent();
    });
    fleet.advanceTime(Duration.ofDays(1));
    assertThat(listEvents("1")).containsExactly("past@0", "a@2", "a@12", "b@15", "a@22");
  }

  @Test
  void relativeAlarmIsNotEarlyIfSetWithinSecond() {
    fleet.advanceTime(Duration.ofMillis(500));
    runCommand(context -> new Log(context).appendEvent(new Event("a", 1)));

    fleet.advanceTime(Duration.ofMillis(9_999));
    assertThat(listEvents("1")).containsExactly("a@1");
    fleet.advanceTime(Duration.ofMillis(501));
    assertThat(listEvents("1")).containsExactly("a@1", "a@11");
  }

  @Test
  void rejectionConsumesMessageAndExceptionBlocksOnlyItsPair() {
    runCommand(context -> {
      List.of("x", "throw", "y")
          .forEach(text -> context.sendMessage("2", Log::appendEvent, new Event(text)));
      List.of("x", "reject", "y")
          .forEach(text -> context.sendMessage("3", Log::appendEvent, new Event(text)));
    });
    for (int attempt = 0; attempt < 2; attempt++) {
      assertThatThrownBy(fleet::deliverMessages)
          .hasMessageContaining("log.appendEvent failed on cell '2'")
          .hasRootCauseMessage("injected");
      assertThat(listEvents("2")).containsExactly("x@0");
      assertThat(listEvents("3")).containsExactly("x@0", "y@0");
    }
  }

  @Test
  void deletionRemovesStateAndAlarmsButKeepsMessagesAndLaterWrites() {
    runCommand(context -> {
      new Log(context).appendEvent(new Event("old", 1));
      context.sendMessage("2", Log::appendEvent, new Event("x"));
    });
    runCommand(context -> {
      context.sendMessage("2", Log::appendEvent, new Event("y"));
      context.deleteCell();
      new Log(context).appendEvent(new Event("new"));
    });
    fleet.advanceTime(Duration.ofDays(1));
    assertThat(listEvents("1")).containsExactly("new@0");
    assertThat(listEvents("2")).containsExactly("x@0", "y@0");
  }

  @Test
  void invalidTargetOrArgumentRollsBackTheCallingCommand() {
    var event = new Event("x");
    Map<String, Consumer<CellContext>> mistakes =
        Map.of(
            "has 0 bytes", context -> context.sendMessage("", Log::appendEvent, event),
            "alarm name has 258 bytes",
                context -> context.setAlarm("é".repeat(129), startTime, Log::appendEvent, event),
            "repeatCount: expected at least 0",
                context -> context.sendMessage("2", Log::appendEvent, new Event("x", -1)),
            "at most 262144 bytes",
                context ->
                    context.sendMessage("2", Log::appendEvent, new Event("x".repeat(256 << 10))),
            "is a @Query", context -> context.sendMessage("2", Log::listEvents),
            "is not annotated", context -> context.sendMessage("2", Log::runUnannotated),
            "got a lambda",
                context -> context.sendMessage("2", (Log log) -> log.appendEvent(event)),
            "loaded cell types [cart, log]",
                context -> context.sendMessage("2", Inventory::addStock, new Inventory.Amount(1)),
            "cannot call cart.expireCart",
                context -> context.setAlarm("a", startTime, Cart::expireCart));
    mistakes.forEach((expectedMessage, mistake) ->
        assertThatThrownBy(() ->
                runCommand(context -> {
                  context.sendMessage("1", Log::appendEvent, event);
                  context.setAlarm("valid", startTime, Log::appendEvent, event);
                  mistake.accept(context);
                }))
            .isInstanceOf(IllegalArgumentException.class)
            .hasMessageContaining(expectedMessage));
    fleet.advanceTime(Duration.ofDays(1));
    assertThat(listEvents("1")).isEmpty();
  }

  @Test
  void reportsMessageCycle() {
    runCommand(context -> context.sendMessage("1", Log::sendForever));
    assertThatThrownBy(fleet::deliverMessages).hasMessageContaining("cycle");
  }

  private void runCommand(Consumer<CellContext> action) {
    ACTION.set(action);
    fleet.getCell(Log.class, "1").callMethod(Log::runAction);
  }

  private List<String> listEvents(String cellId) {
    return fleet.getCell(Log.class, cellId).callMethod(Log::listEvents).texts();
  }
}
