package io.cellfleet.testkit;

import io.cellfleet.api.CellContext;
import io.cellfleet.api.ElementKey;
import io.cellfleet.api.StoredMap;
import io.cellfleet.api.StoredValue;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * A seeded command of an application version whose bookings have no phone number. Each slot takes
 * part in at most one operation, so no program equals the update of a single record by accident.
 */
final class RandomProgram {
  enum Container {
    STORED_MAP,
    MAP,
    LIST,
    SET,
    OPTIONAL,
    WRAPPER_MAP,
    LIST_OF_OTHER_CLASS
  }

  enum Operation {
    UPDATE,
    INSERT,
    REMOVE,
    OVERWRITE_UNREAD,
    COPY,
    MOVE,
    MOVE_AND_REUSE_SLOT,
    SWAP,
    SEND
  }

  /** A position for one booking. Its initial guest has the slot's name. */
  record Slot(Container container, String name, boolean isOccupied, boolean hasPhone) {}

  record Booking(@ElementKey String slot, String guest) {}

  record Visit(@ElementKey String slot, String guest) {}

  record Wrapper(Booking booking) {}

  record Day(
      Map<String, Booking> map,
      List<Booking> list,
      Set<Booking> set,
      Optional<Booking> current,
      Map<String, Wrapper> wrappers,
      List<Visit> visits) {}

  private static final Day EMPTY_DAY =
      new Day(Map.of(), List.of(), Set.of(), Optional.empty(), Map.of(), List.of());

  private final Random random;
  private final List<Slot> unusedSlots;
  private final StoredMap<String, Booking> rooms;
  private final StoredValue<Day> day;
  private Optional<Day> cachedDay = Optional.empty();
  private boolean isDayModified;

  RandomProgram(CellContext context, int seed) {
    random = createRandom(seed);
    unusedSlots = new ArrayList<>(createSlots(random));
    rooms = context.openMap("rooms", String.class, Booking.class);
    day = context.openValue("day", Day.class, EMPTY_DAY);
  }

  /** The first values of a {@link Random} are similar for consecutive seeds. */
  static Random createRandom(int seed) {
    return new Random(seed * 0x9E3779B97F4A7C15L);
  }

  /** Returns the slots of two random containers, which may be the same, in random order. */
  static List<Slot> createSlots(Random random) {
    List<Slot> slots = new ArrayList<>();
    for (Container container :
        Stream.generate(() -> Container.values()[random.nextInt(Container.values().length)])
            .limit(2)
            .distinct()
            .toList()) {
      IntStream.range(0, container == Container.OPTIONAL ? 1 : 4)
          .mapToObj(index ->
              new Slot(
                  container,
                  container + "-" + index,
                  index == 0 || (index < 3 && random.nextBoolean()),
                  random.nextBoolean()))
          .forEach(slots::add);
    }
    Collections.shuffle(slots, random);
    return slots;
  }

  /** Runs up to {@code maxCount} operations, and passes each sent booking to {@code sender}. */
  void runOperations(List<Operation> operations, int maxCount, Consumer<Booking> sender) {
    for (int count = random.nextInt(maxCount); count >= 0; count--) {
      Operation operation = operations.get(random.nextInt(operations.size()));
      takeSlot(/* isOccupied= */ true).ifPresent(slot -> runOperation(operation, slot, sender));
    }
    flushDay();
  }

  private void runOperation(Operation operation, Slot source, Consumer<Booking> sender) {
    switch (operation) {
      case UPDATE -> putBooking(source, new Booking(source.name(), getBooking(source).guest()));
      case INSERT -> takeSlot(/* isOccupied= */ false).ifPresent(this::putNewGuest);
      case REMOVE -> removeBooking(source);
      case OVERWRITE_UNREAD -> {
        if (source.container() == Container.STORED_MAP) {
          putNewGuest(source);
        }
      }
      case COPY ->
          takeSlot(/* isOccupied= */ false)
              .ifPresent(target -> putBooking(target, copyBooking(source, target)));
      case MOVE, MOVE_AND_REUSE_SLOT ->
          takeSlot(random.nextBoolean())
              .ifPresent(target -> {
                Booking booking = copyBooking(source, target);
                runInRandomOrder(
                    () -> putBooking(target, booking),
                    operation == Operation.MOVE
                        ? () -> removeBooking(source)
                        : () -> putNewGuest(source));
              });
      case SWAP ->
          takeSlot(/* isOccupied= */ true)
              .ifPresent(target -> {
                Booking first = copyBooking(source, target);
                Booking second = copyBooking(target, source);
                runInRandomOrder(() -> putBooking(target, first), () -> putBooking(source, second));
              });
      case SEND -> {
        Booking booking = copyBooking(source, source);
        runInRandomOrder(() -> sender.accept(booking), () -> removeBooking(source));
      }
    }
  }

  private void runInRandomOrder(Runnable first, Runnable second) {
    List<Runnable> steps = List.of(first, second);
    (random.nextBoolean() ? steps : steps.reversed()).forEach(Runnable::run);
  }

  private Optional<Slot> takeSlot(boolean isOccupied) {
    Optional<Slot> slot =
        unusedSlots.stream().filter(unused -> unused.isOccupied() == isOccupied).findFirst();
    slot.ifPresent(unusedSlots::remove);
    return slot;
  }

  /** Returns the instance in {@code source}, or a new instance for {@code target}. */
  private Booking copyBooking(Slot source, Slot target) {
    Booking booking = getBooking(source);
    // A set's element cannot change its slot without changing its key.
    boolean isWithinSet =
        source.container() == Container.SET && target.container() == Container.SET;
    return random.nextBoolean() && !isWithinSet
        ? booking
        : new Booking(target.name(), booking.guest());
  }

  private Booking getBooking(Slot slot) {
    String name = slot.name();
    return switch (slot.container()) {
      case STORED_MAP -> rooms.get(name).orElseThrow();
      case MAP -> getDay().map().get(name);
      case WRAPPER_MAP -> getDay().wrappers().get(name).booking();
      case OPTIONAL -> getDay().current().orElseThrow();
      case LIST, SET ->
          (slot.container() == Container.LIST ? getDay().list() : getDay().set())
              .stream().filter(new Booking(name, name)::equals).findFirst().orElseThrow();
      case LIST_OF_OTHER_CLASS ->
          new Booking(
              name,
              getDay().visits().get(getDay().visits().indexOf(new Visit(name, name))).guest());
    };
  }

  private void putNewGuest(Slot slot) {
    putBooking(slot, new Booking(slot.name(), "new"));
  }

  private void putBooking(Slot slot, Booking booking) {
    setSlot(slot, Optional.of(booking));
  }

  private void removeBooking(Slot slot) {
    setSlot(slot, Optional.empty());
  }

  private void setSlot(Slot slot, Optional<Booking> booking) {
    String name = slot.name();
    if (slot.container() == Container.STORED_MAP) {
      booking.ifPresentOrElse(value -> rooms.put(name, value), () -> rooms.remove(name));
      return;
    }
    Day old = getDay();
    Map<String, Booking> map = new TreeMap<>(old.map());
    Map<String, Wrapper> wrappers = new TreeMap<>(old.wrappers());
    List<Booking> list = new ArrayList<>(old.list());
    List<Booking> set = new ArrayList<>(old.set());
    List<Visit> visits = new ArrayList<>(old.visits());
    switch (slot.container()) {
      case MAP -> map.compute(name, (_, _) -> booking.orElse(null));
      case WRAPPER_MAP -> wrappers.compute(name, (_, _) -> booking.map(Wrapper::new).orElse(null));
      case LIST -> replaceElement(list, new Booking(name, name), booking);
      case SET -> replaceElement(set, new Booking(name, name), booking);
      case LIST_OF_OTHER_CLASS ->
          replaceElement(
              visits, new Visit(name, name), booking.map(value -> new Visit(name, value.guest())));
      case OPTIONAL, STORED_MAP -> {}
    }
    Optional<Booking> current = slot.container() == Container.OPTIONAL ? booking : old.current();
    cachedDay =
        Optional.of(new Day(map, list, new LinkedHashSet<>(set), current, wrappers, visits));
    isDayModified = true;
    if (random.nextBoolean()) {
      flushDay();
    }
  }

  private static <T> void replaceElement(List<T> elements, T old, Optional<T> replacement) {
    int index = elements.indexOf(old);
    if (index >= 0) {
      elements.remove(index);
    }
    replacement.ifPresent(element -> elements.add(index >= 0 ? index : elements.size(), element));
  }

  private Day getDay() {
    cachedDay = Optional.of(cachedDay.orElseGet(day::get));
    return cachedDay.get();
  }

  /** Later operations use either the written instances or those of another read. */
  private void flushDay() {
    if (isDayModified) {
      day.set(getDay());
      isDayModified = false;
      cachedDay = cachedDay.filter(_ -> random.nextBoolean());
    }
  }
}
