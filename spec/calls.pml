/*
 * One client command that calls another cell and defers its reply, with two successive owners of the
 * caller. receipts.pml shows that the call takes effect once; this model follows its outcome.
 *
 * Every command that has been sent can arrive at any later time, any number of times: the client's
 * repeats, deliveries, releases, acknowledgements and runs of the continuation.
 *
 * Properties: the command and its handler each take effect at most once, the handler gets the
 * callee's outcome, and a client gets the reply only after the handler has committed. Once the call's
 * outbox entry is delivered, its outcome is stored or consumed.
 */
mtype:variant = {
  AS_BUILT,
  OMIT_OUTCOME_FROM_RECEIPT,     /* Only the first response to a delivery has the outcome. */
  RELEASE_BEFORE_OUTCOME_COMMIT, /* The receipt is released before the caller commits the outcome. */
  STORE_OUTCOME_SEPARATELY,      /* The acknowledgement and the outcome are two changes. */
  OVERWRITE_OUTCOME,             /* A late acknowledgement stores its outcome again. */
  RUN_INCOMPLETE,                /* A run does not check that the continuation is ready. */
  KEEP_CONTINUATION,             /* The handler's change does not delete the continuation. */
  SKIP_PENDING_KEY,              /* A repeat of a deferred command finds no key. */
  COMPLETE_WITHOUT_RECORD,       /* The handler's change deletes the key and writes no record. */
  REPLY_BEFORE_COMMIT            /* A waiting client is answered from the applied state. */
};

#define NONE 0
#define RESULT 1
#define UNAVAILABLE 2

typedef Caller {
  byte command_count, handler_count;
  bool delivered, continuation, pending_key, record;
  byte outcome
};

Caller applied, committed;
bool failed_over;

/* The callee. After the release, its idempotency record answers a delivery without an outcome. */
bool received, receipt;

/* The network: a delivery, a release, and an acknowledgement with each possible outcome. */
bool delivery_sent, release_sent, acknowledgement_sent[3];

inline copy_state(target, source) {
  target.command_count = source.command_count;
  target.handler_count = source.handler_count;
  target.delivered = source.delivered;
  target.continuation = source.continuation;
  target.pending_key = source.pending_key;
  target.record = source.record;
  target.outcome = source.outcome
}

inline acknowledge(value) {
  printf("the caller gets the outcome %d\n", value);
  applied.delivered = true;
  if
  :: VARIANT == STORE_OUTCOME_SEPARATELY
  :: applied.continuation && (applied.outcome == NONE || VARIANT == OVERWRITE_OUTCOME) ->
     applied.outcome = value
  :: !applied.continuation || (applied.outcome != NONE && VARIANT != OVERWRITE_OUTCOME)
  fi
}

active proctype Owner() {
  do
  :: atomic {
       !applied.record && !applied.pending_key;
       printf("the command runs\n");
       applied.command_count++;
       applied.continuation = true;
       applied.pending_key = VARIANT != SKIP_PENDING_KEY;
       assert(applied.command_count == 1)
     }
  :: atomic { committed.command_count > 0 && !committed.delivered; delivery_sent = true }
  :: atomic { acknowledgement_sent[RESULT]; acknowledge(RESULT) }
  :: atomic { acknowledgement_sent[UNAVAILABLE]; acknowledge(UNAVAILABLE) }
  :: atomic {
       committed.delivered || (applied.delivered && VARIANT == RELEASE_BEFORE_OUTCOME_COMMIT);
       release_sent = true
     }
  :: atomic {
       applied.continuation && (applied.outcome != NONE || VARIANT == RUN_INCOMPLETE);
       printf("the handler runs\n");
       applied.handler_count++;
       assert(applied.handler_count == 1 && applied.outcome == RESULT);
       applied.continuation = VARIANT == KEEP_CONTINUATION;
       applied.pending_key = false;
       applied.record = VARIANT != COMPLETE_WITHOUT_RECORD
     }
  :: atomic {
       committed.record || (applied.record && VARIANT == REPLY_BEFORE_COMMIT);
       printf("the client gets the reply\n");
       assert(committed.handler_count == 1)
     }
  od
}

active proctype Callee() {
  do
  :: atomic {
       delivery_sent && !received;
       printf("the call takes effect\n");
       received = true;
       receipt = true;
       if
       :: acknowledgement_sent[RESULT] = true
       :: printf("its response is lost\n")
       fi
     }
  :: atomic {
       received;
       acknowledgement_sent[(receipt && VARIANT != OMIT_OUTCOME_FROM_RECEIPT -> RESULT : UNAVAILABLE)] = true
     }
  :: atomic { release_sent && receipt; printf("the receipt is released\n"); receipt = false }
  od
}

active proctype Environment() {
  do
  :: atomic {
       copy_state(committed, applied);
       assert(!committed.delivered || committed.outcome != NONE)
     }
  :: atomic { !failed_over; failed_over = true; copy_state(applied, committed); printf("failover\n") }
  od
}
