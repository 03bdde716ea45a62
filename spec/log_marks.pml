/*
 * A writer confirms slots, marks them and acknowledges them, and replaces its set of marks once.
 * At any time it stops for good. The newest segments may then be deleted, and a recovery reads the log.
 *
 * Properties: a recovery that reports no damage has every acknowledged slot, and one of an intact log reports none.
 */
mtype:variant = {
  AS_BUILT,
  ACKNOWLEDGE_BEFORE_MARK,  /* A slot is acknowledged once its segment is stored. */
  MARK_UNCONFIRMED_SLOT,    /* A mark is written together with its segment. */
  USE_UNLISTED_SET,         /* A new set is used before the lease lists it. */
  DROP_SET_BEFORE_WRITE     /* The lease drops the earlier set before the new one is written. */
};

#define SLOT_COUNT 3

byte last_slot, acknowledged_slot, marks[2];
/* The lease lists the sets first_set..last_set. */
byte first_set, last_set, current_set;
bool is_current_set_written, is_stopped;

active proctype writer() {
  do
  :: d_step { !is_stopped && last_slot < SLOT_COUNT -> last_slot++ }
  :: d_step { !is_stopped ->
       marks[current_set] = last_slot + (VARIANT == MARK_UNCONFIRMED_SLOT -> 1 : 0);
       is_current_set_written = true }
  :: d_step { !is_stopped && is_current_set_written ->
       acknowledged_slot =
         (VARIANT == ACKNOWLEDGE_BEFORE_MARK || marks[current_set] > last_slot -> last_slot : marks[current_set]) }
  :: d_step { !is_stopped -> last_set = 1 }
  :: d_step { !is_stopped && current_set == 0 && (last_set == 1 || VARIANT == USE_UNLISTED_SET) ->
       current_set = 1;
       is_current_set_written = false }
  :: d_step { !is_stopped && current_set == 1 && last_set == 1 &&
              (is_current_set_written || VARIANT == DROP_SET_BEFORE_WRITE) ->
       first_set = 1 }
  od
}

active proctype recovery() {
  bool is_intact = true;
  byte marked_slot;
  is_stopped = true;
  do
  :: last_slot > 0 -> last_slot--; is_intact = false
  :: break
  od;
  marked_slot = (marks[first_set] > marks[last_set] -> marks[first_set] : marks[last_set]);
  printf("last_slot=%d marked_slot=%d acknowledged_slot=%d\n", last_slot, marked_slot, acknowledged_slot);
  assert((marked_slot > last_slot -> !is_intact : acknowledged_slot <= last_slot))
}
