/*
 * One task of a cell, two nodes that claim and run its attempts, and a failover that loses the
 * cell's uncommitted changes. A node that stops taking steps has crashed. A result that has been
 * sent can arrive at any later time, any number of times.
 *
 * Properties: an attempt starts only for a committed task, each attempt number starts at most once,
 * attempts do not overlap, and the outcome is stored at most once. Only the absence of overlap
 * depends on the clock: time does not pass an attempt's expiry while that attempt runs.
 */
mtype:variant = {
  AS_BUILT,
  START_BEFORE_COMMIT, /* An attempt does not wait for the commit of its claim. */
  SHARE_CLAIM,         /* A claim is granted if the task has its attempt number, whatever its id. */
  IGNORE_EXPIRY,       /* A claim does not wait for the running attempt's expiry. */
  START_AFTER_EXPIRY,  /* A slow claim does not shorten its attempt. */
  ACCEPT_OLD_ERROR,    /* The error of any attempt makes the task due. */
  KEEP_FINISHED_TASK   /* The change that stores the outcome does not delete the task. */
};

#define EXPIRY_TICKS 1
#define LAST_TICK 4
#define MAX_ATTEMPTS 3
#define MAX_CLAIMS 4

typedef Cell {
  bool exists;
  byte attempt_number, claim_id, date, outcome_count
};

Cell applied, committed;
bool failed_over;
byte tick = 1;
byte claim_count;
bool started[MAX_ATTEMPTS + 1];

/* For each node, the expiry of its running attempt, or 0. */
byte running_expiry[2];

/* The network: the errors by claim id, and any attempt's outcome. */
bool error_sent[MAX_CLAIMS + 1], outcome_sent;

inline copy_state(target, source) {
  target.exists = source.exists;
  target.attempt_number = source.attempt_number;
  target.claim_id = source.claim_id;
  target.date = source.date;
  target.outcome_count = source.outcome_count
}

active [2] proctype TaskDispatcher() {
  byte id, number, expiry;
start:
  atomic {
    applied.exists && claim_count < MAX_CLAIMS;
    claim_count++;
    id = claim_count;
    number = applied.attempt_number + 1
  };
  if
  :: atomic {
       applied.exists && number == applied.attempt_number + 1 && number <= MAX_ATTEMPTS &&
         (applied.date <= tick || VARIANT == IGNORE_EXPIRY);
       printf("node %d claims attempt %d\n", _pid, number);
       applied.attempt_number = number;
       applied.claim_id = id;
       applied.date = tick + EXPIRY_TICKS;
       expiry = applied.date
     }
  :: atomic {
       VARIANT == SHARE_CLAIM && applied.exists && number == applied.attempt_number;
       id = applied.claim_id;
       expiry = applied.date
     }
  :: goto start
  fi;
  if
  :: committed.claim_id == id || VARIANT == START_BEFORE_COMMIT
  :: goto start
  fi;
  if
  :: atomic {
       tick < expiry || VARIANT == START_AFTER_EXPIRY;
       printf("node %d starts attempt %d\n", _pid, number);
       assert(committed.exists || committed.outcome_count > 0);
       assert(!started[number] && running_expiry[1 - _pid] == 0);
       started[number] = true;
       running_expiry[_pid] = expiry
     }
  :: goto start
  fi;
  atomic {
    running_expiry[_pid] = 0;
    if
    :: error_sent[id] = true
    :: outcome_sent = true
    fi
  };
  goto start
}

active proctype Owner() {
  byte id;
  applied.exists = true;
  do
  :: atomic {
       select(id : 1 .. MAX_CLAIMS);
       if
       :: error_sent[id] && applied.exists && (applied.claim_id == id || VARIANT == ACCEPT_OLD_ERROR) ->
          printf("the error of claim %d is recorded\n", id);
          applied.claim_id = 0;
          applied.date = tick
       :: else
       fi;
       id = 0
     }
  :: atomic {
       outcome_sent && applied.exists;
       applied.outcome_count++;
       applied.exists = VARIANT == KEEP_FINISHED_TASK;
       assert(applied.outcome_count == 1)
     }
  :: atomic { copy_state(committed, applied) }
  :: atomic { !failed_over; failed_over = true; copy_state(applied, committed); printf("failover\n") }
  :: atomic {
       tick < LAST_TICK && running_expiry[0] != tick + 1 && running_expiry[1] != tick + 1;
       tick++;
       printf("tick %d\n", tick)
     }
  od
}
