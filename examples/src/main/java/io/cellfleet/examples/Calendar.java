package io.cellfleet.examples;

import io.cellfleet.api.Cell;
import io.cellfleet.api.CellContext;
import io.cellfleet.api.Command;
import io.cellfleet.api.Handler;
import io.cellfleet.api.Query;
import io.cellfleet.api.Range;
import io.cellfleet.api.RejectionException;
import io.cellfleet.api.StoredMap;
import java.time.Instant;
import java.util.List;
import java.util.Optional;

/**
 * A booking calendar, in which each slot has at most one customer. A hold is a booking with an
 * alarm, named after its slot, that cancels it.
 */
@Cell("calendar")
public final class Calendar {
  public record Booking(String slot, String customer, Optional<String> note) {}

  public record Slot(String slot) {}

  public record Confirmation(String slot, int bookingCount) {}

  public record Bookings(int bookingCount, List<Booking> bookings) {}

  public record HoldRequest(String slot, String customer, @Range(min = 0) int seconds) {}

  public record Hold(String slot, Optional<Instant> expiresAt) {}

  private record Reservation(String customer, Optional<String> note) {
    Booking toBooking(String slot) {
      return new Booking(slot, customer, note);
    }
  }

  private final CellContext context;
  private final StoredMap<String, Reservation> slots;

  public Calendar(CellContext context) {
    this.context = context;
    slots = context.openMap("slots", String.class, Reservation.class);
  }

  @Command
  public Confirmation bookSlot(Booking booking) {
    if (slots.containsKey(booking.slot())) {
      throw new RejectionException("slot_taken", "The slot is already booked");
    }
    slots.put(booking.slot(), new Reservation(booking.customer(), booking.note()));
    return new Confirmation(booking.slot(), slots.size());
  }

  @Command
  public Confirmation cancelBooking(Slot request) {
    if (!slots.remove(request.slot())) {
      throw new RejectionException("booking_not_found", "The slot is not booked");
    }
    context.cancelAlarm(request.slot());
    return new Confirmation(request.slot(), slots.size());
  }

  @Query
  public Bookings listBookings(Page page) {
    return new Bookings(
        slots.size(),
        page.scanEntries(slots).stream()
            .map(entry -> entry.value().toBooking(entry.key()))
            .toList());
  }

  @Command
  public Hold holdSlot(HoldRequest request) {
    bookSlot(new Booking(request.slot(), request.customer(), Optional.empty()));
    var slot = new Slot(request.slot());
    context.setAlarm(
        request.slot(),
        context.getCurrentTime().plusSeconds(request.seconds()),
        Calendar::expireHold,
        slot);
    return getHold(slot);
  }

  /** Makes a hold a permanent booking. */
  @Command
  public Confirmation confirmHold(Slot request) {
    if (!context.cancelAlarm(request.slot())) {
      throw new RejectionException("hold_not_found", "The slot is not held");
    }
    return new Confirmation(request.slot(), slots.size());
  }

  @Query
  public Hold getHold(Slot request) {
    return new Hold(request.slot(), context.getAlarmTime(request.slot()));
  }

  @Handler
  public void expireHold(Slot request) {
    slots.remove(request.slot());
  }
}
