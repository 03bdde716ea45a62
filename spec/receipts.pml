/*
 * One message from its outbox entry to the expiry of its last trace, with two successive owners of
 * the sending cell. The first owner never notices that it is fenced.
 *
 * A delivery or a release that has been sent can arrive at any later time, any number of times. The
 * receiver is reduced to what ownership.pml shows: its commands commit atomically and in one order.
 *
 * Properties: the message takes effect at most once, and only if its sender committed. Once the
 * outbox entry is gone, it has taken effect and its receipt is gone for good.
 */
mtype:variant = {
  AS_BUILT,
  SEND_BEFORE_COMMIT,        /* A wakeup does not wait for the state that it read to commit. */
  SKIP_OWNERSHIP_CHECK,      /* A fenced owner delivers from its stale state. */
  DEADLINE_AFTER_READ,       /* The deadline is computed when the delivery is sent. */
  IGNORE_DEADLINE,           /* The receiver runs a delivery whose deadline has passed. */
  SKIP_RECEIPT,              /* A delivery leaves only an idempotency record, which expires. */
  RELEASE_WITHOUT_RECORD,    /* A release deletes the receipt and writes no idempotency record. */
  RELEASE_BEFORE_COMMIT,     /* The receipt is released before the sender commits the delivery. */
  ACKNOWLEDGE_WITHOUT_REPLY, /* The sender counts a delivery that may have been lost. */
  DELETE_BEFORE_RELEASE      /* The sender counts a release that may have been lost. */
};

#define DEADLINE_TICKS 1
#define RETENTION_TICKS 2
#define LAST_TICK 7

/* The steps of the outbox entry, in order. */
#define ABSENT 0
#define PENDING 1
#define DELIVERED 2
#define DELETED 3

byte tick = 1;

/* The sender: its current owner, the committed entry, and each owner's applied entry. */
bit owner;
byte committed_entry = ABSENT;
byte applied_entry[2] = { PENDING, ABSENT };

/* The network. A delivery with a later deadline can do whatever an earlier one can. */
byte latest_deadline;
bool release_sent;

/* The receiver. Its idempotency record exists while tick < record_expiry. */
bool receipt, release_answered;
byte record_expiry, effect_count;

/* An acknowledgement is routed to the current owner, whoever sends it. */
inline acknowledge(step) {
  if
  :: applied_entry[owner] != ABSENT && applied_entry[owner] < step -> applied_entry[owner] = step
  :: else
  fi;
  printf("owner %d acknowledges step %d\n", _pid, step)
}

active [2] proctype WakeupRunner() {
  byte deadline, entry;
start:
  atomic { deadline = tick + DEADLINE_TICKS; entry = ABSENT };
  entry = applied_entry[_pid];
  _pid == owner || VARIANT == SKIP_OWNERSHIP_CHECK;
  committed_entry >= entry || VARIANT == SEND_BEFORE_COMMIT;
  if
  :: atomic {
       entry == PENDING;
       deadline = (VARIANT == DEADLINE_AFTER_READ -> tick + DEADLINE_TICKS : deadline);
       latest_deadline = (deadline > latest_deadline -> deadline : latest_deadline);
       printf("owner %d sends a delivery with deadline %d\n", _pid, deadline)
     };
     if
     :: atomic { effect_count > 0 || VARIANT == ACKNOWLEDGE_WITHOUT_REPLY; acknowledge(DELIVERED) }
     :: effect_count > 0 && VARIANT == RELEASE_BEFORE_COMMIT -> release_sent = true
     :: true
     fi
  :: atomic { entry == DELIVERED; release_sent = true; printf("owner %d sends a release\n", _pid) };
     if
     :: atomic { release_answered || VARIANT == DELETE_BEFORE_RELEASE; acknowledge(DELETED) }
     :: true
     fi
  :: else
  fi;
  goto start
}

active proctype Receiver() {
  do
  :: atomic {
       latest_deadline >= (VARIANT == IGNORE_DEADLINE -> 1 : tick) && !receipt && tick >= record_expiry;
       printf("the message takes effect\n");
       effect_count++;
       receipt = VARIANT != SKIP_RECEIPT;
       record_expiry = tick + RETENTION_TICKS;
       assert(effect_count == 1 && committed_entry != ABSENT)
     }
  :: atomic {
       release_sent;
       printf("the receipt is released\n");
       record_expiry =
         (receipt && VARIANT != RELEASE_WITHOUT_RECORD -> tick + RETENTION_TICKS : record_expiry);
       receipt = false;
       release_answered = true
     }
  od
}

active proctype Environment() {
  do
  :: atomic { tick < LAST_TICK; tick++; printf("tick %d\n", tick) }
  :: atomic {
       committed_entry < applied_entry[owner];
       committed_entry++;
       printf("the sender commits step %d\n", committed_entry)
     }
  :: atomic { owner == 0; owner = 1; applied_entry[1] = committed_entry; printf("failover\n") }
  :: atomic { committed_entry == DELETED; assert(effect_count == 1 && !receipt) }
  od
}
