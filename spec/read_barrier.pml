/*
 * The default ownership check of a read: a barrier in a shared log, or a GET of the lease. The model
 * has no clock, so it covers any suspension of any number of nodes.
 *
 * The log is reduced to one PUT at a time, whose response can be delayed for any time. Batches have
 * indexes from 1, and a segment holds every batch that was admitted before its PUT started.
 *
 * Property: no read that arrives after a successor's write is answered.
 */
mtype:variant = {
  AS_BUILT,
  JOIN_SENT_BATCH,        /* A read uses a batch that was sent before it arrived. */
  ADMIT_FENCED_BARRIER,   /* The writer refuses a fenced owner's records, but not its barriers. */
  CONFIRM_ON_ADMISSION,   /* The writer answers a barrier without a PUT. */
  CONFIRM_BY_EARLIER_PUT, /* A PUT that started before the barrier's admission confirms it. */
  JOIN_SENT_GET           /* A read uses a GET that was sent before it arrived. */
};

#define MAX_INDEX 3

bool lease_fenced, client_fenced, log_sealed, successor_wrote;

/* The writer. */
byte admitted_index, confirmed_index, completed_put_count;

/* The owner. A check is stale if a read that it would answer arrived after the successor's write. */
bool barrier_sent, barrier_is_stale, get_sent, get_is_stale;

active proctype reads() {
  do
  :: d_step { !barrier_sent || VARIANT == JOIN_SENT_BATCH -> barrier_is_stale = successor_wrote }
  :: d_step { !get_sent || VARIANT == JOIN_SENT_GET -> get_is_stale = successor_wrote }
  od
}

active proctype log_barrier() {
  byte index, put_count;
  barrier_sent = true;
  d_step { !client_fenced || VARIANT == ADMIT_FENCED_BARRIER ->
    admitted_index++;
    index = admitted_index;
    put_count = completed_put_count;
    printf("writer: admits the barrier as index=%d\n", index) }
  confirmed_index >= index || VARIANT == CONFIRM_ON_ADMISSION ||
    (VARIANT == CONFIRM_BY_EARLIER_PUT && completed_put_count > put_count);
  assert(!barrier_is_stale)
}

active proctype lease_get() {
  get_sent = true;
  !lease_fenced;
  assert(!get_is_stale)
}

active proctype other_owner() {
  do
  :: d_step { admitted_index < MAX_INDEX -> admitted_index++ }
  od
}

active proctype writer() {
  byte last_index;
  do
  :: d_step { admitted_index > confirmed_index -> last_index = admitted_index }
     !log_sealed;
     d_step { confirmed_index = last_index; completed_put_count++ }
  od
}

active proctype successor() {
  lease_fenced = true;
  if
  :: client_fenced = true
  :: log_sealed = true
  fi;
  d_step { successor_wrote = true; printf("successor: acknowledges a write\n") }
}
