package io.cellfleet.testkit;

import static java.util.stream.Collectors.toMap;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Throwables;
import io.cellfleet.api.Cell;
import io.cellfleet.api.CellContext;
import io.cellfleet.api.Command;
import io.cellfleet.api.ElementKey;
import io.cellfleet.api.Handler;
import io.cellfleet.api.MethodReference;
import io.cellfleet.api.Outcome;
import io.cellfleet.api.Query;
import io.cellfleet.api.Replaces;
import io.cellfleet.api.StoredMap;
import io.cellfleet.api.StoredValue;
import io.cellfleet.executor.codec.NewerStateException;
import io.cellfleet.testkit.RandomProgram.Container;
import io.cellfleet.testkit.RandomProgram.Operation;
import io.cellfleet.testkit.RandomProgram.Slot;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/**
 * After a rollback, each {@link RandomProgram} is refused, or leaves every phone number with its
 * guest. A guest's phone number is that guest's name.
 */
@SuppressWarnings("SameNameButDifferent") // Two versions of the same classes.
class NewerFieldPropertyTest {
  private static final int SEED_COUNT = 5000;
  private static final int CALL_SEED_COUNT = 100;
  private static final List<Operation> ALL_OPERATIONS = List.of(Operation.values());

  record Program(int seed, List<Operation> operations, int maxOperationCount) {}

  record Seed(int seed) {}

  abstract static class OldCode {
    record Bookings(List<RandomProgram.Booking> bookings) {}

    final CellContext context;

    OldCode(CellContext context) {
      this.context = context;
    }

    @Command
    public void runProgram(Program program) {
      new RandomProgram(context, program.seed())
          .runOperations(
              program.operations(),
              program.maxOperationCount(),
              booking ->
                  context.sendMessage("receiver" + program.seed(), OldHotel::addBooking, booking));
    }

    @Command
    public void callProgram(Program program) {
      context.setHandler(
          context.callCell("hotel" + program.seed(), OldHotel::takeBookings, program),
          OldHotel::addBookings,
          program);
    }

    @Handler
    public Bookings takeBookings(Program program) {
      List<RandomProgram.Booking> bookings = new ArrayList<>();
      new RandomProgram(context, program.seed())
          .runOperations(program.operations(), program.maxOperationCount(), bookings::add);
      return new Bookings(bookings);
    }

    @Handler
    public void addBookings(Program program, Outcome<Bookings> outcome) {
      ((Outcome.Success<Bookings>) outcome).result().bookings().forEach(this::addBooking);
    }

    @Handler
    public void addBooking(RandomProgram.Booking booking) {
      context
          .openMap("rooms", String.class, RandomProgram.Booking.class)
          .put(booking.guest(), booking);
    }

    @Command
    public void createBookings(Seed seed) {}
  }

  @Cell("hotel")
  static final class OldHotel extends OldCode {
    OldHotel(CellContext context) {
      super(context);
    }
  }

  @Cell("hotel")
  @Replaces({
    "hotel.rooms[String].phone",
    "hotel.day.map.phone",
    "hotel.day.list.phone",
    "hotel.day.set.phone",
    "hotel.day.current.phone",
    "hotel.day.wrappers.booking.phone",
    "hotel.day.visits.phone"
  })
  static final class HotelWithoutPhones extends OldCode {
    HotelWithoutPhones(CellContext context) {
      super(context);
    }
  }

  @Cell("hotel")
  record NewHotel(CellContext context) {
    record Booking(@ElementKey String slot, String guest, Optional<String> phone) {}

    record Wrapper(Booking booking) {}

    record Day(
        Map<String, Booking> map,
        List<Booking> list,
        Set<Booking> set,
        Optional<Booking> current,
        Map<String, Wrapper> wrappers,
        List<Booking> visits) {}

    record Bookings(List<Booking> bookings) {}

    @Command
    public void createBookings(Seed seed) {
      List<Slot> slots = listSlots(seed.seed());
      selectBookings(slots, Container.STORED_MAP)
          .forEach(booking -> openRooms().put(booking.slot(), booking));
      openDay().set(createDay(slots));
    }

    @Query
    public Bookings listBookings() {
      Day day = openDay().get();
      return new Bookings(
          Stream.of(
                  openRooms().scanFirst(99).stream().map(StoredMap.Entry::value),
                  day.map().values().stream(),
                  day.list().stream(),
                  day.set().stream(),
                  day.current().stream(),
                  day.wrappers().values().stream().map(Wrapper::booking),
                  day.visits().stream())
              .flatMap(bookings -> bookings)
              .toList());
    }

    @Command
    public void runProgram(Program program) {}

    @Command
    public void callProgram(Program program) {}

    @Handler
    public OldCode.Bookings takeBookings(Program program) {
      return new OldCode.Bookings(List.of());
    }

    @Handler
    public void addBookings(Program program, Outcome<OldCode.Bookings> outcome) {}

    @Handler
    public void addBooking(RandomProgram.Booking booking) {
      openRooms()
          .put(booking.guest(), new Booking(booking.slot(), booking.guest(), Optional.empty()));
    }

    private StoredMap<String, Booking> openRooms() {
      return context.openMap("rooms", String.class, Booking.class);
    }

    private StoredValue<Day> openDay() {
      return context.openValue("day", Day.class, createDay(List.of()));
    }

    private static Day createDay(List<Slot> slots) {
      return new Day(
          selectBookings(slots, Container.MAP).stream().collect(toMap(Booking::slot, each -> each)),
          selectBookings(slots, Container.LIST),
          new HashSet<>(selectBookings(slots, Container.SET)),
          selectBookings(slots, Container.OPTIONAL).stream().findFirst(),
          selectBookings(slots, Container.WRAPPER_MAP).stream()
              .collect(toMap(Booking::slot, Wrapper::new)),
          selectBookings(slots, Container.LIST_OF_OTHER_CLASS));
    }

    private static List<Booking> selectBookings(List<Slot> slots, Container container) {
      return slots.stream()
          .filter(slot -> slot.container() == container && slot.isOccupied())
          .map(slot ->
              new Booking(
                  slot.name(), slot.name(), Optional.of(slot.name()).filter(_ -> slot.hasPhone())))
          .toList();
    }
  }

  private TestFleet fleet = new TestFleet(OldHotel.class);

  @Test
  void commandIsRefusedOrKeepsEveryFieldWithItsRecord() {
    int refusedCount = runPrograms(OldHotel.class, OldHotel::runProgram, ALL_OPERATIONS, 3);

    assertThat(listSeeds().filter(this::hasMisplacedPhone).toList()).isEmpty();
    assertThat(listSeeds().filter(this::hasLostPhone).toList()).isEmpty();
    assertThat(refusedCount).isBetween(1, SEED_COUNT * 2 / 3);
  }

  @Test
  void callIsRefusedOrKeepsEveryFieldWithItsRecord() {
    assertThat(IntStream.range(0, CALL_SEED_COUNT).filter(this::isCallIncorrect).boxed().toList())
        .isEmpty();
  }

  @ParameterizedTest
  @EnumSource(names = {"UPDATE", "INSERT", "REMOVE"})
  void changeOfOneRecordIsNeverRefused(Operation operation) {
    assertThat(runPrograms(OldHotel.class, OldHotel::runProgram, List.of(operation), 1)).isZero();

    assertThat(listSeeds().filter(seed -> hasMisplacedPhone(seed) || hasLostPhone(seed))).isEmpty();
  }

  @Test
  void abandonedFieldRefusesNothingAndNeverAppearsOnAnotherRecord() {
    List<Operation> operations =
        ALL_OPERATIONS.stream().filter(operation -> operation != Operation.SEND).toList();

    assertThat(runPrograms(HotelWithoutPhones.class, HotelWithoutPhones::runProgram, operations, 3))
        .isZero();

    assertThat(listSeeds().filter(this::hasMisplacedPhone).toList()).isEmpty();
  }

  @Test
  void abandonedFieldSurvivesTheUpdateOfOneRecord() {
    assertThat(
            runPrograms(
                HotelWithoutPhones.class,
                HotelWithoutPhones::runProgram,
                List.of(Operation.UPDATE),
                1))
        .isZero();

    assertThat(listSeeds().filter(this::hasLostPhone).toList()).isEmpty();
  }

  /** Returns the number of refused programs. */
  private <C> int runPrograms(
      Class<C> version,
      MethodReference<C, Program> method,
      List<Operation> operations,
      int maxOperationCount) {
    fleet.deployVersion(NewHotel.class);
    listSeeds().forEach(this::createBookings);
    fleet.deployVersion(version);
    int refusedCount = 0;
    for (int seed = 0; seed < SEED_COUNT; seed++) {
      try {
        fleet
            .getCell(version, "hotel" + seed)
            .callMethod(method, new Program(seed, operations, maxOperationCount));
      } catch (NewerStateException _) {
        refusedCount++;
      }
    }
    fleet.deployVersion(NewHotel.class);
    fleet.deliverMessages();
    return refusedCount;
  }

  /** A refused call blocks the delivery of messages, so each has its own fleet. */
  private boolean isCallIncorrect(int seed) {
    fleet = new TestFleet(OldHotel.class);
    fleet.deployVersion(NewHotel.class);
    createBookings(seed);
    fleet.deployVersion(OldHotel.class);
    fleet
        .getCell(OldHotel.class, "receiver" + seed)
        .callMethod(
            OldHotel::callProgram, new Program(seed, List.of(Operation.SEND, Operation.UPDATE), 2));
    try {
      fleet.deliverMessages();
    } catch (RuntimeException e) {
      assertThat(Throwables.getRootCause(e)).isInstanceOf(NewerStateException.class);
    }
    fleet.deployVersion(NewHotel.class);
    return hasMisplacedPhone(seed) || hasLostPhone(seed);
  }

  private void createBookings(int seed) {
    fleet
        .getCell(NewHotel.class, "hotel" + seed)
        .callMethod(NewHotel::createBookings, new Seed(seed));
  }

  private boolean hasMisplacedPhone(int seed) {
    return readBookings(seed).stream()
        .anyMatch(booking -> !booking.phone().orElse(booking.guest()).equals(booking.guest()));
  }

  /** A guest's number is lost if that guest still has bookings, and none of them has it. */
  private boolean hasLostPhone(int seed) {
    List<NewHotel.Booking> bookings = readBookings(seed);
    return listSlots(seed).stream()
        .filter(Slot::hasPhone)
        .map(slot -> bookings.stream().filter(each -> each.guest().equals(slot.name())).toList())
        .anyMatch(own -> !own.isEmpty() && own.stream().allMatch(each -> each.phone().isEmpty()));
  }

  private List<NewHotel.Booking> readBookings(int seed) {
    return Stream.of("hotel", "receiver")
        .map(prefix -> fleet.getCell(NewHotel.class, prefix + seed))
        .flatMap(cell -> cell.callMethod(NewHotel::listBookings).bookings().stream())
        .toList();
  }

  private static Stream<Integer> listSeeds() {
    return IntStream.range(0, SEED_COUNT).boxed();
  }

  private static List<Slot> listSlots(int seed) {
    return RandomProgram.createSlots(RandomProgram.createRandom(seed));
  }
}
