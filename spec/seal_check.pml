/*
 * How a log's writer confirms a read barrier: a slot that had not started at the barrier's arrival is
 * found empty, by a GET or by the segment's conditional PUT. A sealer runs concurrently. Any PUT can
 * be lost or delayed, and a stopped writer deletes the slots that it has started.
 *
 * Property: no barrier that arrives after a complete sealing is confirmed.
 */
mtype:variant = {
  AS_BUILT,
  JOIN_STARTED_SLOT, /* A slot that started before the barrier's arrival confirms it. */
  JOIN_STARTED_GET,  /* A GET that started before the barrier's arrival confirms it. */
  GET_STARTED_SLOT,  /* The GET may read a slot whose PUT was lost. */
  GET_BEYOND_WINDOW, /* The GET may read a slot that the writer cannot start yet. */
  CONFIRM_AFTER_STOP /* A GET counts although the writer has stopped meanwhile. */
};

#define WINDOW 2
#define SLOT_COUNT 3
#define EMPTY 0
#define DATA 1
#define SEAL 2

byte slots[SLOT_COUNT + WINDOW + 2];
byte started_slot, confirmed_slot;
bool is_stopped, is_sealed, has_arrived, is_stale;
/* The first slot that can confirm the barrier. */
byte barrier_slot;

proctype put_segment(byte slot) {
  d_step { slots[slot] == EMPTY -> slots[slot] = DATA }
  d_step { !is_stopped ->
    confirmed_slot = (slot > confirmed_slot -> slot : confirmed_slot);
    assert(!(has_arrived && is_stale && slot >= barrier_slot)) }
}

active proctype writer() {
  byte slot;
  do
  :: atomic { started_slot < SLOT_COUNT && started_slot < confirmed_slot + WINDOW ->
       started_slot++;
       run put_segment(started_slot) }
  :: break
  od;
  is_stopped = true;
  for (slot : 1 .. started_slot) { slots[slot] = EMPTY }
}

active proctype barrier() {
  d_step { !is_stopped ->
    has_arrived = true;
    is_stale = is_sealed;
    barrier_slot = started_slot + (VARIANT == JOIN_STARTED_SLOT -> 0 : 1) }
}

#define FIRST_SLOT (VARIANT == GET_STARTED_SLOT -> 1 : started_slot + 1)
#define LAST_SLOT (confirmed_slot + WINDOW + (VARIANT == GET_BEYOND_WINDOW -> 1 : 0))

active proctype get_slot() {
  byte slot;
  atomic { (has_arrived || VARIANT == JOIN_STARTED_GET) && !is_stopped && FIRST_SLOT <= LAST_SLOT ->
    select (slot : FIRST_SLOT .. LAST_SLOT) }
  slots[slot] == EMPTY;
  d_step { has_arrived && (!is_stopped || VARIANT == CONFIRM_AFTER_STOP) ->
    printf("writer: finds slot=%d empty\n", slot);
    assert(!is_stale) }
}

/* Its listing may be outdated. It completes only if no slot of its window holds data. */
active proctype sealer() {
  byte last_slot, slot;
  atomic {
    for (slot : 1 .. SLOT_COUNT) { last_slot = (slots[slot] == DATA -> slot : last_slot) } }
  for (slot : last_slot + 1 .. last_slot + WINDOW) {
    d_step { slots[slot] != DATA -> slots[slot] = SEAL }
  }
  atomic { is_sealed = true; printf("sealer: has sealed the log after slot=%d\n", last_slot) }
}
