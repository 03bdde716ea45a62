/*
 * A writer stores segments and marks concurrently, and replaces its set of marks once. Segment j adds
 * batch j. A mark names a confirmed slot, and holds some of the later batches. At any time the writer
 * stops for good. Then the newest segments may be deleted, or all marks put back.
 *
 * Properties: a recovery that reports no damage has every acknowledged batch, and it reports none
 * if the segments are intact.
 */
mtype:variant = {
  AS_BUILT,
  ACKNOWLEDGE_BEFORE_MARK,    /* A batch is acknowledged once its segment is stored. */
  ACKNOWLEDGE_BEFORE_SEGMENT, /* A batch is acknowledged once a mark holds it. */
  MARK_UNCONFIRMED_SLOT,      /* A mark names a slot that has only started. */
  IGNORE_MARKED_BATCHES,      /* The recovery reads only the slots of marks, as 0.3.0 does. */
  UNCOVER_BATCH,              /* A mark may hold fewer batches than an earlier one. */
  USE_UNLISTED_SET,           /* A new set is used before the lease lists it. */
  DROP_SET_BEFORE_COVERING,   /* The first mark of the new set, whatever it covers, drops the earlier set. */
  ACCEPT_DROPPED_SET          /* A late result for a dropped set still counts. */
};

#define SLOT_COUNT 3
#define MAX(a, b) ((a) > (b) -> (a) : (b))

byte started_slot, stored_slot, confirmed_slot, marked_batch, acknowledged_batch;
/* Each set has one mark. */
byte mark_slots[2], mark_last_batches[2];
/* The lease lists the sets first_set..last_set. */
byte first_set, last_set, current_set;
bool is_stopped;

active proctype writer() {
  do
  :: d_step { !is_stopped && started_slot < SLOT_COUNT -> started_slot++ }
  :: d_step { !is_stopped && stored_slot < started_slot -> stored_slot++ }
  :: d_step { !is_stopped && confirmed_slot < stored_slot -> confirmed_slot++ }
  :: d_step { !is_stopped && acknowledged_batch < started_slot &&
              (acknowledged_batch < confirmed_slot || VARIANT == ACKNOWLEDGE_BEFORE_SEGMENT) &&
              (acknowledged_batch < marked_batch || VARIANT == ACKNOWLEDGE_BEFORE_MARK) ->
       acknowledged_batch++ }
  :: d_step { !is_stopped -> last_set = 1 }
  :: d_step { !is_stopped && (last_set == 1 || VARIANT == USE_UNLISTED_SET) -> current_set = 1 }
  od
}

proctype mark_writer(byte set) {
  byte slot, last_batch;
  do
  :: atomic { !is_stopped && current_set == set ->
       slot = (VARIANT == MARK_UNCONFIRMED_SLOT -> started_slot : confirmed_slot);
       last_batch = (VARIANT == UNCOVER_BATCH -> slot : MAX(slot, marked_batch));
       if
       :: last_batch = started_slot
       :: skip /* Bandwidth is short. */
       fi }
     d_step { !is_stopped -> mark_slots[set] = slot; mark_last_batches[set] = last_batch }
     d_step { !is_stopped ->
       if
       :: set == 1 && last_set == 1 && (last_batch >= marked_batch || VARIANT == DROP_SET_BEFORE_COVERING) ->
            first_set = 1
       :: else
       fi;
       if
       :: set >= first_set || VARIANT == ACCEPT_DROPPED_SET -> marked_batch = MAX(marked_batch, last_batch)
       :: else
       fi;
       slot = 0;
       last_batch = 0 }
  od
}

active proctype recovery() {
  bool is_intact = true;
  byte marked_slot, last_batch;
  atomic {
    is_stopped = true;
    marked_slot = MAX(mark_slots[first_set], mark_slots[last_set]);
    last_batch =
      (VARIANT == IGNORE_MARKED_BATCHES -> 0 : MAX(mark_last_batches[first_set], mark_last_batches[last_set]));
    if
    :: do
       :: stored_slot > 0 -> stored_slot--; is_intact = false
       :: break
       od
    :: marked_slot = 0; last_batch = 0 /* The marks are put back. */
    fi;
    printf("stored_slot=%d marked_slot=%d last_batch=%d acknowledged_batch=%d\n",
      stored_slot, marked_slot, last_batch, acknowledged_batch);
    assert((marked_slot > stored_slot -> !is_intact : acknowledged_batch <= MAX(stored_slot, last_batch)))
  }
}

init { atomic { run mark_writer(0); run mark_writer(1) } }
