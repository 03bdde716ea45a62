/*
 * A writer stores segments and two marks. Segment j adds batch j, and repeats the unconfirmed ones.
 * While the writer is paused, any segments are truncated or deleted, or they are truncated and the
 * marks are put back. A recovery then repairs the log, and the writer resumes.
 *
 * Property: a repaired log has every batch that the writer has acknowledged, or acknowledges later.
 */
mtype:variant = {
  AS_BUILT,
  ACCEPT_GAP,              /* The repair does not check the indexes below the last one. */
  END_AT_INTACT_SEGMENT,   /* The last intact segment states where the log ends. */
  END_AT_MARKED_BATCH,     /* Any mark states where the log ends, even one that precedes its last slot. */
  REPAIR_DELETED_BUSY_END  /* The deleted newest segments of a busy log are repaired too. */
};

#define SLOT_COUNT 3
#define WINDOW 2
#define MAX(a, b) ((a) > (b) -> (a) : (b))
#define MAX_OF_MARKS(field) MAX(marks[0].field, marks[1].field)
/* The set of the batches first..last, as bits. */
#define BATCHES(first, last) (((2 << (last)) - 1) & ~((1 << (first)) - 1))
#define EMPTY 0
#define INTACT 1
#define TRUNCATED 2
#define DELETED 3

/* A mark holds the batches slot+1..last_batch. */
typedef Mark { byte slot, last_batch, started_slot }
Mark marks[2];

byte states[SLOT_COUNT + 1], first_batches[SLOT_COUNT + 1];
byte started_slot, confirmed_slot, marked_batch, acknowledged_batch;
byte last_slot, content;
bool is_repaired;

inline store_or_confirm(slot) {
  if
  :: slot <= started_slot && states[slot] == EMPTY &&
     !(is_repaired && slot > last_slot && slot <= last_slot + WINDOW) -> states[slot] = INTACT
  :: states[slot] != EMPTY && slot > confirmed_slot -> confirmed_slot = slot
  fi
}

inline write_mark(index) {
  marks[index].slot = confirmed_slot;
  marks[index].started_slot = started_slot;
  if
  :: marked_batch = started_slot
  :: marked_batch = MAX(marked_batch, confirmed_slot) /* Bandwidth is short. */
  fi;
  marks[index].last_batch = marked_batch
}

active proctype writer() {
  do
  :: d_step { started_slot < SLOT_COUNT && started_slot < confirmed_slot + WINDOW ->
       started_slot++;
       first_batches[started_slot] = confirmed_slot + 1 }
  :: atomic { store_or_confirm(1) }
  :: atomic { store_or_confirm(2) }
  :: atomic { store_or_confirm(3) }
  :: atomic { write_mark(0) }
  :: atomic { write_mark(1) }
  :: d_step { acknowledged_batch < confirmed_slot && acknowledged_batch < marked_batch -> acknowledged_batch++ }
  :: assert(!is_repaired || (BATCHES(1, acknowledged_batch) & ~content) == 0)
  od
}

active proctype recovery() {
  byte slot, stored_slot, intact_slot, deleted_slot, last_batch;
  bool was_idle;
  atomic {
    for (slot : 1 .. SLOT_COUNT) {
      if
      :: states[slot] == INTACT -> states[slot] = DELETED; deleted_slot = slot
      :: states[slot] == INTACT -> states[slot] = TRUNCATED; stored_slot = slot
      :: states[slot] == INTACT ->
           stored_slot = slot;
           intact_slot = slot;
           content = content | BATCHES(first_batches[slot], slot)
      :: else
      fi
    }
    for (slot : 0 .. 1) {
      if
      :: deleted_slot == 0 -> marks[slot].slot = 0; marks[slot].last_batch = 0; marks[slot].started_slot = 0
      :: content = content | BATCHES(marks[slot].slot + 1, marks[slot].last_batch)
      fi
    }
    was_idle = MAX_OF_MARKS(started_slot) == MAX_OF_MARKS(slot);
    last_slot = (MAX_OF_MARKS(slot) > stored_slot -> MAX_OF_MARKS(started_slot) : stored_slot);
    if
    :: VARIANT == END_AT_INTACT_SEGMENT -> last_batch = intact_slot
    :: VARIANT == END_AT_MARKED_BATCH -> last_batch = MAX(intact_slot, MAX_OF_MARKS(last_batch))
    :: else -> last_batch = (intact_slot == last_slot || MAX_OF_MARKS(started_slot) >= last_slot -> last_slot : 0)
    fi;
    printf("stored_slot=%d last_slot=%d last_batch=%d content=%d\n", stored_slot, last_slot, last_batch, content);
    /* No recovery notices these two deletions: of an end that no mark names, and of the slots after an idle mark. */
    (deleted_slot <= stored_slot || (MAX_OF_MARKS(slot) > stored_slot && (deleted_slot <= last_slot || !was_idle))) ->
    is_repaired =
      last_batch > 0 &&
      (MAX_OF_MARKS(slot) <= stored_slot || was_idle || VARIANT == REPAIR_DELETED_BUSY_END) &&
      ((BATCHES(1, last_batch) & ~content) == 0 || VARIANT == ACCEPT_GAP)
  }
}
