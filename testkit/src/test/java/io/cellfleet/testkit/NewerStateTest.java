package io.cellfleet.testkit;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.cellfleet.api.Cell;
import io.cellfleet.api.CellContext;
import io.cellfleet.api.Command;
import io.cellfleet.api.ElementKey;
import io.cellfleet.api.Handler;
import io.cellfleet.api.Query;
import io.cellfleet.api.Replaces;
import io.cellfleet.api.StoredMap;
import io.cellfleet.api.StoredValue;
import io.cellfleet.executor.codec.NewerStateException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;

/**
 * An old version edits bookings whose phone numbers only the new version declares. In the expected
 * texts, a booking is its guest and then its phone number.
 */
@SuppressWarnings("SameNameButDifferent") // Two versions of the same classes.
class NewerStateTest {
  /** Edits of the map {@code bookings}, which has alice at 9, bob at 10, and carol at 11. */
  enum MapEdit {
    UPDATE_IN_PLACE,
    UPDATE_AND_COUNT,
    ADD,
    REMOVE,
    MOVE_INSTANCE_ONTO_OTHER,
    MOVE_INSTANCE_WITHOUT_FIELD_ONTO_OTHER,
    UPDATE_AND_SEND_WITHOUT_ARGUMENT,
    REBUILD_WITHOUT_FIELD_UNDER_NEW_KEY,
    REFUSED_OVERWRITE_UNREAD,
    REFUSED_REBUILD_ONTO_OTHER,
    REFUSED_REBUILD_UNDER_NEW_KEY,
    REFUSED_REBUILD_WITHOUT_FIELD_ONTO_OTHER,
    REFUSED_REMOVE_AND_REBUILD,
    REFUSED_UPDATE_TWO_IN_PLACE,
    REFUSED_SWAP_REBUILT,
    REFUSED_MOVE_INSTANCE_THEN_REUSE_KEY,
    REFUSED_REUSE_KEY_THEN_MOVE_INSTANCE,
    REFUSED_MOVE_INSTANCE_ONTO_OTHER_THEN_REUSE_KEY,
    REFUSED_DELETE_CELL_AND_KEEP,
    REFUSED_COPY_TO_OTHER_STATE,
    REFUSED_SEND,
    REFUSED_SET_ALARM,
    REFUSED_DESPITE_CATCH
  }

  /** Edits of the value {@code day}, which has the same bookings in a list and in a map. */
  enum ValueEdit {
    UPDATE_ELEMENT,
    APPEND_AFTER_SECOND_READ,
    REMOVE_ELEMENT,
    MOVE_MAP_INSTANCE,
    UPDATE_MAP_ENTRY,
    UPDATE_ELEMENT_IN_TWO_WRITES,
    REFUSED_MOVE_MAP_INSTANCE_AND_REUSE_KEY,
    REFUSED_SWAP_REBUILT_MAP_ENTRIES,
    REFUSED_SWAP_REBUILT_MAP_ENTRIES_WITH_ONE_FIELD,
    REFUSED_REBUILD_ALL_REVERSED,
    REFUSED_SWAP_REBUILT_MAP_ENTRIES_IN_TWO_WRITES,
    REFUSED_ADD_COPY_THEN_REMOVE,
    REFUSED_REBUILD_ELEMENT_WITHOUT_FIELD_ONTO_MAP_KEY,
    REFUSED_CHANGE_ELEMENT_KEY,
    REFUSED_CHANGE_ELEMENT_KEY_IN_TWO_WRITES,
    REFUSED_MOVE_TO_OTHER_COMPONENT,
    REFUSED_REBUILD_ONTO_OTHER_MAP_KEY,
    REFUSED_REBUILD_WITHOUT_FIELD_ONTO_OTHER_MAP_KEY
  }

  record MapRequest(MapEdit edit) {}

  record ValueRequest(ValueEdit edit) {}

  record Text(String text) {}

  abstract static class OldCode {
    record Booking(@ElementKey long hour, String guest) {}

    record Day(List<Booking> list, Map<String, Booking> map, Optional<Booking> current) {}

    final CellContext context;
    final StoredMap<Long, Booking> bookings;
    final StoredValue<Day> day;

    OldCode(CellContext context) {
      this.context = context;
      bookings = context.openMap("bookings", Long.class, Booking.class);
      day = context.openValue("day", Day.class, new Day(List.of(), Map.of(), Optional.empty()));
    }

    @Handler
    public void acceptText(Text text) {}

    @Handler
    public void acceptSignal() {}

    @Handler
    public void moveFirstBooking() {
      rebuildBooking(9, 12);
    }

    @Command
    public void editMap(MapRequest request) {
      switch (request.edit()) {
        case UPDATE_IN_PLACE -> rebuildBooking(9, 9);
        case UPDATE_AND_COUNT -> {
          StoredValue<Long> count = context.openValue("count", Long.class, 0L);
          count.set(count.get() + 1);
          rebuildBooking(9, 9);
          count.set(count.get() + 1);
        }
        case ADD -> bookings.put(12L, new Booking(12, "dave"));
        case REMOVE -> bookings.remove(getBooking(9).hour());
        case MOVE_INSTANCE_ONTO_OTHER -> bookings.put(10L, takeBooking(9));
        case MOVE_INSTANCE_WITHOUT_FIELD_ONTO_OTHER -> bookings.put(10L, takeBooking(11));
        case UPDATE_AND_SEND_WITHOUT_ARGUMENT -> {
          rebuildBooking(9, 9);
          context.sendMessage("other", OldSalon::acceptSignal);
        }
        case REBUILD_WITHOUT_FIELD_UNDER_NEW_KEY -> rebuildBooking(11, 12);
        case REFUSED_OVERWRITE_UNREAD -> bookings.put(9L, new Booking(9, "dave"));
        case REFUSED_REBUILD_ONTO_OTHER -> rebuildBooking(9, 10);
        case REFUSED_REBUILD_UNDER_NEW_KEY -> rebuildBooking(9, 12);
        case REFUSED_REBUILD_WITHOUT_FIELD_ONTO_OTHER -> rebuildBooking(11, 10);
        case REFUSED_REMOVE_AND_REBUILD -> bookings.put(9L, new Booking(9, takeBooking(9).guest()));
        case REFUSED_UPDATE_TWO_IN_PLACE -> {
          rebuildBooking(9, 9);
          rebuildBooking(10, 10);
        }
        case REFUSED_SWAP_REBUILT -> {
          String guest = getBooking(9).guest();
          bookings.put(9L, new Booking(9, getBooking(10).guest()));
          bookings.put(10L, new Booking(10, guest));
        }
        case REFUSED_MOVE_INSTANCE_THEN_REUSE_KEY -> {
          bookings.put(12L, getBooking(9));
          bookings.put(9L, new Booking(9, "dave"));
        }
        case REFUSED_REUSE_KEY_THEN_MOVE_INSTANCE -> {
          Booking booking = getBooking(9);
          bookings.put(9L, new Booking(9, "dave"));
          bookings.put(12L, booking);
        }
        case REFUSED_MOVE_INSTANCE_ONTO_OTHER_THEN_REUSE_KEY -> {
          Booking booking = getBooking(9);
          bookings.put(9L, new Booking(9, "dave"));
          bookings.put(10L, booking);
        }
        case REFUSED_DELETE_CELL_AND_KEEP -> {
          Booking booking = getBooking(9);
          context.deleteCell();
          bookings.put(9L, booking);
        }
        case REFUSED_COPY_TO_OTHER_STATE ->
            context.openMap("guests", Long.class, Text.class).put(9L, getGuest(9));
        case REFUSED_SEND -> context.sendMessage("other", OldSalon::acceptText, getGuest(9));
        case REFUSED_SET_ALARM ->
            context.setAlarm("call", context.getCurrentTime(), OldSalon::acceptText, getGuest(9));
        case REFUSED_DESPITE_CATCH -> {
          try {
            rebuildBooking(9, 10);
          } catch (RuntimeException _) {
            bookings.remove(9L);
          }
        }
      }
    }

    @Command
    public void editValue(ValueRequest request) {
      Day stored = day.get();
      List<Booking> list = new ArrayList<>(stored.list());
      Map<String, Booking> map = new TreeMap<>(stored.map());
      Optional<Booking> current = stored.current();
      switch (request.edit()) {
        case UPDATE_ELEMENT -> list.set(0, new Booking(9, "ann"));
        case REFUSED_REBUILD_ALL_REVERSED ->
            list =
                list.reversed().stream().map(old -> new Booking(old.hour(), old.guest())).toList();
        case APPEND_AFTER_SECOND_READ -> list.add(new Booking(day.get().list().size(), "dave"));
        case REMOVE_ELEMENT -> list.removeFirst();
        case MOVE_MAP_INSTANCE -> map.put("b", map.remove("a"));
        case UPDATE_MAP_ENTRY -> map.put("a", new Booking(9, "ann"));
        case UPDATE_ELEMENT_IN_TWO_WRITES -> {
          list.set(0, new Booking(9, "anna"));
          day.set(new Day(list, map, current));
          list.set(0, new Booking(9, "ann"));
        }
        case REFUSED_MOVE_MAP_INSTANCE_AND_REUSE_KEY ->
            map.put("d", map.put("a", new Booking(9, "dave")));
        case REFUSED_SWAP_REBUILT_MAP_ENTRIES ->
            map.putAll(Map.of("a", new Booking(9, "bob"), "b", new Booking(10, "alice")));
        case REFUSED_SWAP_REBUILT_MAP_ENTRIES_WITH_ONE_FIELD ->
            map.putAll(Map.of("a", new Booking(9, "carol"), "c", new Booking(11, "alice")));
        case REFUSED_SWAP_REBUILT_MAP_ENTRIES_IN_TWO_WRITES -> {
          map.put("a", new Booking(9, "bob"));
          day.set(new Day(list, map, current));
          map.put("b", new Booking(10, "alice"));
        }
        case REFUSED_ADD_COPY_THEN_REMOVE -> {
          list.add(new Booking(12, "alice"));
          day.set(new Day(list, map, current));
          list = new ArrayList<>(day.get().list());
          list.removeFirst();
          map = day.get().map();
        }
        case REFUSED_REBUILD_ELEMENT_WITHOUT_FIELD_ONTO_MAP_KEY ->
            map.put("b", new Booking(10, list.removeLast().guest()));
        case REFUSED_CHANGE_ELEMENT_KEY -> list.set(0, new Booking(12, "alice"));
        case REFUSED_CHANGE_ELEMENT_KEY_IN_TWO_WRITES -> {
          list.removeFirst();
          day.set(new Day(list, map, current));
          list.add(new Booking(12, "alice"));
        }
        case REFUSED_MOVE_TO_OTHER_COMPONENT -> current = Optional.of(list.getFirst());
        case REFUSED_REBUILD_ONTO_OTHER_MAP_KEY ->
            map.put("b", new Booking(10, map.remove("a").guest()));
        case REFUSED_REBUILD_WITHOUT_FIELD_ONTO_OTHER_MAP_KEY ->
            map.put("b", new Booking(10, map.remove("c").guest()));
      }
      day.set(new Day(list, map, current));
    }

    private void rebuildBooking(long fromHour, long toHour) {
      bookings.put(toHour, new Booking(toHour, getBooking(fromHour).guest() + "!"));
      if (fromHour != toHour) {
        bookings.remove(fromHour);
      }
    }

    private Booking getBooking(long hour) {
      return bookings.get(hour).orElseThrow();
    }

    private Text getGuest(long hour) {
      return new Text(getBooking(hour).guest());
    }

    private Booking takeBooking(long hour) {
      Booking booking = getBooking(hour);
      bookings.remove(hour);
      return booking;
    }
  }

  @Cell("salon")
  static final class OldSalon extends OldCode {
    OldSalon(CellContext context) {
      super(context);
    }
  }

  @Cell("salon")
  @Replaces({
    "salon.bookings[Long].phone",
    "salon.day.list.phone",
    "salon.day.map.phone",
    "salon.day.current.phone",
    "salon.createBookings()",
    "salon.scheduleMove()"
  })
  static final class SalonWithoutPhones extends OldCode {
    SalonWithoutPhones(CellContext context) {
      super(context);
    }
  }

  @Cell("salon")
  record NewSalon(CellContext context) {
    record Booking(@ElementKey long hour, String guest, Optional<String> phone) {}

    record Day(List<Booking> list, Map<String, Booking> map, Optional<Booking> current) {}

    @Command
    public void createBookings() {
      var alice = new Booking(9, "alice", Optional.of("1"));
      var bob = new Booking(10, "bob", Optional.of("2"));
      var carol = new Booking(11, "carol", Optional.empty());
      List<Booking> all = List.of(alice, bob, carol);
      all.forEach(booking -> openBookings().put(booking.hour(), booking));
      openDay()
          .set(
              new Day(
                  all, new TreeMap<>(Map.of("a", alice, "b", bob, "c", carol)), Optional.empty()));
      var _ = context.openValue("count", Long.class, 0L);
      var _ = context.openMap("guests", Long.class, Text.class);
    }

    @Command
    public void scheduleMove() {
      context.setAlarm("move", context.getCurrentTime(), NewSalon::moveFirstBooking);
    }

    @Handler
    public void moveFirstBooking() {
      Booking booking = openBookings().get(9L).orElseThrow();
      openBookings().put(12L, new Booking(12, booking.guest(), booking.phone()));
      openBookings().remove(9L);
    }

    @Handler
    public void acceptText(Text text) {}

    @Handler
    public void acceptSignal() {}

    @Command
    public void editMap(MapRequest request) {}

    @Command
    public void editValue(ValueRequest request) {}

    @Query
    public Text formatMap() {
      return new Text(
          formatBookings(
              openBookings().scanFirst(9).stream().map(StoredMap.Entry::value).toList()));
    }

    @Query
    public Text formatValue() {
      Day day = openDay().get();
      return new Text(
          formatBookings(day.list()) + " / " + formatBookings(List.copyOf(day.map().values())));
    }

    private StoredMap<Long, Booking> openBookings() {
      return context.openMap("bookings", Long.class, Booking.class);
    }

    private StoredValue<Day> openDay() {
      return context.openValue("day", Day.class, new Day(List.of(), Map.of(), Optional.empty()));
    }

    private static String formatBookings(List<Booking> bookings) {
      return bookings.stream()
          .map(booking -> booking.guest() + booking.phone().orElse(""))
          .collect(joining(" "));
    }
  }

  private static final String INITIAL = "alice1 bob2 carol";

  private final TestFleet fleet = new TestFleet(OldSalon.class);

  @BeforeEach
  void createBookings() {
    deploySalon(NewSalon.class).callMethod(NewSalon::createBookings);
  }

  @ParameterizedTest
  @CsvSource({
    "UPDATE_IN_PLACE, alice!1 bob2 carol",
    "UPDATE_AND_COUNT, alice!1 bob2 carol",
    "ADD, alice1 bob2 carol dave",
    "REMOVE, bob2 carol",
    "MOVE_INSTANCE_ONTO_OTHER, alice1 carol",
    "MOVE_INSTANCE_WITHOUT_FIELD_ONTO_OTHER, alice1 carol",
    "UPDATE_AND_SEND_WITHOUT_ARGUMENT, alice!1 bob2 carol",
    "REBUILD_WITHOUT_FIELD_UNDER_NEW_KEY, alice1 bob2 carol!"
  })
  void acceptsUnambiguousEditOfMap(MapEdit edit, String expected) {
    deploySalon(OldSalon.class).callMethod(OldSalon::editMap, new MapRequest(edit));

    assertThat(formatMap()).isEqualTo(expected);
  }

  @ParameterizedTest
  @EnumSource(mode = EnumSource.Mode.MATCH_ALL, names = "REFUSED.*")
  void refusesAmbiguousEditOfMap(MapEdit edit) {
    TestCell<OldSalon> salon = deploySalon(OldSalon.class);

    assertThatThrownBy(() -> salon.callMethod(OldSalon::editMap, new MapRequest(edit)))
        .isInstanceOf(NewerStateException.class)
        .hasMessageContaining("@Replaces(\"salon.bookings[Long].phone\")");
    assertThat(formatMap()).isEqualTo(INITIAL);
  }

  @ParameterizedTest
  @CsvSource({
    "UPDATE_ELEMENT, ann1 bob2 carol / alice1 bob2 carol",
    "APPEND_AFTER_SECOND_READ, alice1 bob2 carol dave / alice1 bob2 carol",
    "UPDATE_MAP_ENTRY, alice1 bob2 carol / ann1 bob2 carol",
    "UPDATE_ELEMENT_IN_TWO_WRITES, ann1 bob2 carol / alice1 bob2 carol",
    "REMOVE_ELEMENT, bob2 carol / alice1 bob2 carol",
    "MOVE_MAP_INSTANCE, alice1 bob2 carol / alice1 carol"
  })
  void acceptsUnambiguousEditOfValue(ValueEdit edit, String expected) {
    deploySalon(OldSalon.class).callMethod(OldSalon::editValue, new ValueRequest(edit));

    assertThat(formatValue()).isEqualTo(expected);
  }

  @ParameterizedTest
  @EnumSource(mode = EnumSource.Mode.MATCH_ALL, names = "REFUSED.*")
  void refusesAmbiguousEditOfValue(ValueEdit edit) {
    TestCell<OldSalon> salon = deploySalon(OldSalon.class);

    assertThatThrownBy(() -> salon.callMethod(OldSalon::editValue, new ValueRequest(edit)))
        .isInstanceOf(NewerStateException.class)
        .hasMessageMatching(".*salon\\.day\\.(list|map)\\.phone.*");
    assertThat(formatValue()).isEqualTo(INITIAL + " / " + INITIAL);
  }

  @Test
  void refusedAlarmRunsAfterRollForward() {
    deploySalon(NewSalon.class).callMethod(NewSalon::scheduleMove);
    fleet.deployVersion(OldSalon.class);
    assertThatThrownBy(() -> fleet.advanceTime(Duration.ZERO))
        .hasCauseInstanceOf(NewerStateException.class);

    fleet.deployVersion(NewSalon.class);
    fleet.advanceTime(Duration.ZERO);

    assertThat(formatMap()).isEqualTo("bob2 carol alice1");
  }

  @Test
  void replacesEndsRefusalOfTheSameKeyedCommand() {
    var request = new MapRequest(MapEdit.REFUSED_REBUILD_UNDER_NEW_KEY);
    TestCell<OldSalon> salon = deploySalon(OldSalon.class).withIdempotencyKey("move");
    assertThatThrownBy(() -> salon.callMethod(OldSalon::editMap, request))
        .isInstanceOf(NewerStateException.class);

    deploySalon(SalonWithoutPhones.class)
        .withIdempotencyKey("move")
        .callMethod(SalonWithoutPhones::editMap, request);

    assertThat(formatMap()).isEqualTo("bob2 carol alice!");
  }

  @Test
  void versionWithoutReplacesKeepsFieldThatAnotherVersionHasAbandoned() {
    fleet.deployVersion(SalonWithoutPhones.class);

    refusesAmbiguousEditOfMap(MapEdit.REFUSED_REBUILD_UNDER_NEW_KEY);
  }

  @Test
  void showsReplacedFieldOnNoOtherRecordAfterSwapAndRollback() {
    deploySalon(SalonWithoutPhones.class)
        .callMethod(SalonWithoutPhones::editMap, new MapRequest(MapEdit.REFUSED_SWAP_REBUILT));

    assertThat(formatMap()).isEqualTo("bob alice carol");
  }

  @ParameterizedTest
  @CsvSource({
    "REFUSED_REBUILD_ONTO_OTHER, alice! carol",
    "REFUSED_REBUILD_WITHOUT_FIELD_ONTO_OTHER, alice1 carol!",
    "UPDATE_IN_PLACE, alice!1 bob2 carol",
    "REFUSED_UPDATE_TWO_IN_PLACE, alice! bob! carol",
    "REFUSED_OVERWRITE_UNREAD, dave bob2 carol",
    "MOVE_INSTANCE_ONTO_OTHER, alice1 carol"
  })
  void showsReplacedFieldOnNoOtherRecordAfterRollback(MapEdit edit, String expected) {
    deploySalon(SalonWithoutPhones.class)
        .callMethod(SalonWithoutPhones::editMap, new MapRequest(edit));

    assertThat(formatMap()).isEqualTo(expected);
  }

  private <C> TestCell<C> deploySalon(Class<C> cellClass) {
    fleet.deployVersion(cellClass);
    return fleet.getCell(cellClass, "a");
  }

  private String formatMap() {
    return deploySalon(NewSalon.class).callMethod(NewSalon::formatMap).text();
  }

  private String formatValue() {
    return deploySalon(NewSalon.class).callMethod(NewSalon::formatValue).text();
  }
}
