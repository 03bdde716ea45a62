/*
 * The confirmation of a subscribed query. An entry node reads the query, registers it with the
 * owner, and polls for results. The model has no clock: the time at which a poll is sent is
 * represented by the highest version that was acknowledged by then.
 *
 * Property: when a poll confirms the registration, the entry node has a result with every write that
 * was acknowledged before that poll was sent.
 */
mtype:variant = {
  AS_BUILT,
  SKIP_VERSION_CHECK,        /* A registration is not compared with the cell's version. */
  CLEAR_CHANGE_AT_FINISH,    /* An evaluation also clears the changes that followed its start. */
  IGNORE_RUNNING_EVALUATION, /* A confirmation waits only until the evaluation has started. */
  SKIP_OWNERSHIP_CHECK,      /* A fenced owner confirms polls. */
  CONFIRM_LATER_POLL,        /* An ownership check confirms a poll that arrived after its start. */
  IGNORE_FREEZE,             /* The source of a handoff keeps the registration. */
  OVERTAKE_UPDATE,           /* A confirmation is sent before an update that was queued earlier. */
  CONFIRM_BY_EARLIER_POLL,   /* A poll confirms a registration that was acknowledged after it was sent. */
  IGNORE_LOST_RESPONSE       /* The session goes on after a lost response. */
};

#define MAX_VERSION 3
#define NONE 255

typedef Poll { byte version; bool follows_registration }
#define copy_poll(to, from) to.version = from.version; to.follows_registration = from.follows_registration
#define clear_poll(poll) poll.version = 0; poll.follows_registration = false

byte acknowledged_version;
bool is_fenced, is_frozen;

/* The owner. An unpublished version is that of the earliest change without a queued result. */
byte owner_version, changed_version = NONE, evaluated_version = NONE, unsent_result;
bool is_registered, has_unsent_end;
Poll latest_poll, unsent_confirmation;

/* The entry node. */
byte seen_version;
bool is_registration_acknowledged;

inline end_registration() {
  has_unsent_end = has_unsent_end || is_registered;
  is_registered = false;
  changed_version = NONE
}

active proctype writes() {
  do
  :: d_step { acknowledged_version < MAX_VERSION && !is_fenced && !is_frozen ->
       acknowledged_version++;
       owner_version++;
       if
       :: is_registered && changed_version == NONE -> changed_version = owner_version
       :: else
       fi;
       printf("owner: acknowledges version=%d\n", acknowledged_version) }
  :: d_step { acknowledged_version < MAX_VERSION && (is_fenced || is_frozen) ->
       acknowledged_version++;
       printf("successor: acknowledges version=%d\n", acknowledged_version) }
  :: is_fenced = true
  :: is_frozen = true
  od
}

active proctype registration() {
  byte read_version;
  d_step { !is_fenced && !is_frozen -> read_version = owner_version; seen_version = read_version }
  d_step {
    is_registered = true;
    if
    :: owner_version != read_version && VARIANT != SKIP_VERSION_CHECK -> changed_version = read_version + 1
    :: else
    fi }
  is_registration_acknowledged = true
}

active proctype evaluations() {
  byte result;
  do
  :: d_step { changed_version != NONE ->
       result = owner_version;
       evaluated_version = changed_version;
       changed_version = NONE }
     d_step {
       evaluated_version = NONE;
       unsent_result = (is_registered -> result : unsent_result);
       changed_version = (VARIANT == CLEAR_CHANGE_AT_FINISH -> NONE : changed_version) }
  od
}

active proctype confirmations() {
  byte start_version;
  Poll poll;
  do
  :: d_step { start_version = owner_version; copy_poll(poll, latest_poll) }
     !is_fenced || VARIANT == SKIP_OWNERSHIP_CHECK;
     d_step {
       /* This step can be early, as after the timeout of an evaluation. */
       if
       :: changed_version <= start_version ||
          (evaluated_version <= start_version && VARIANT != IGNORE_RUNNING_EVALUATION) ||
          (is_frozen && VARIANT != IGNORE_FREEZE) -> end_registration()
       :: else
       fi;
       if
       :: VARIANT == CONFIRM_LATER_POLL -> copy_poll(unsent_confirmation, latest_poll)
       :: else -> copy_poll(unsent_confirmation, poll)
       fi }
  od
}

/* One poll at a time, from its sending to its response. */
active proctype polls() {
  Poll sent, confirmed;
  byte result;
  bool has_ended;
  do
  :: d_step { sent.version = acknowledged_version; sent.follows_registration = is_registration_acknowledged }
     d_step { copy_poll(latest_poll, sent) }
     atomic {
       if
       :: result = unsent_result; unsent_result = 0; has_ended = has_unsent_end
       :: VARIANT == OVERTAKE_UPDATE -> result = 0
       fi;
       copy_poll(confirmed, unsent_confirmation);
       clear_poll(unsent_confirmation) }
     if
     :: has_ended -> break
     :: d_step { !has_ended ->
          seen_version = (result > seen_version -> result : seen_version);
          if
          :: confirmed.follows_registration ||
             (VARIANT == CONFIRM_BY_EARLIER_POLL && is_registration_acknowledged) ->
             assert(seen_version >= confirmed.version)
          :: else
          fi }
     :: VARIANT == IGNORE_LOST_RESPONSE -> printf("entry node: the response is lost\n")
     fi
  od
}
