/*
 * A backup reads the sender and the receiver of one message at different times, in either order.
 * Each has its own node, which may start late, never poll, or revoke the request at any time. A
 * step of the message is first logged and later durable.
 *
 * Property: in a cut that the backup accepts, the message is received only if it was sent, and a
 * fleet that starts on the cut applies it exactly once and removes its receipt.
 */
mtype:variant = {
  AS_BUILT,
  SKIP_PAUSE,             /* Nodes confirm the request and go on delivering. */
  PAUSE_ONLY_DELIVERIES,  /* Acknowledgements and releases continue. */
  START_WITH_OPEN_GATE,   /* A new node delivers before its first poll. */
  RESUME_WITHOUT_REVOKING, /* A node ends a long pause by its own clock alone. */
  IGNORE_REVOCATION,      /* The backup ends the pause with an unconditional write. */
  TRUST_UNCONFIRMED_NODE  /* A node that does not confirm is assumed to have crashed. */
};

#define SENDER 0
#define RECEIVER 1

/* The sender's outbox entry. */
#define ABSENT 0
#define PENDING 1
#define DELIVERED 2
#define DELETED 3

/* The receiver. The idempotency record of a release has expired when the copy starts. */
#define UNRECEIVED 0
#define RECEIPT 1
#define RELEASED 2

byte logged[2];
byte durable[2];
bool listed[2];
bool confirmed[2];
bool pause_requested;

#define IS_DELIVERY (id == RECEIVER && logged[RECEIVER] == UNRECEIVED)
#define HAS_STEP (id == SENDER -> \
  (logged[SENDER] != ABSENT && durable[RECEIVER] >= logged[SENDER]) : \
  (logged[RECEIVER] != RELEASED && durable[SENDER] > logged[RECEIVER]))
#define MAY_STEP (gate_open || VARIANT == SKIP_PAUSE || \
  (VARIANT == PAUSE_ONLY_DELIVERIES && !IS_DELIVERY))

active [2] proctype Node() {
  bit id = _pid;
  bool gate_open = VARIANT == START_WITH_OPEN_GATE;
  bool polling, polled_pause, paused;

  listed[id] = true;
  do
  :: atomic { id == SENDER && logged[SENDER] == ABSENT -> logged[SENDER] = PENDING }
  :: atomic { HAS_STEP && MAY_STEP -> logged[id]++ }
  :: atomic { durable[id] < logged[id] -> durable[id]++ }
  :: atomic { !polling -> polling = true; polled_pause = pause_requested }
  :: atomic { polling -> polling = false; paused = polled_pause; gate_open = !paused }
  :: atomic { paused -> confirmed[id] = true }
  :: atomic { paused && VARIANT != RESUME_WITHOUT_REVOKING -> pause_requested = false }
  :: atomic { paused && VARIANT == RESUME_WITHOUT_REVOKING -> gate_open = true }
  od
}

/* Waits for a node's confirmation. After a timeout, it notes the end of that node's log. */
inline await_confirmation(node) {
  atomic {
    unconfirmed[node] = member[node] && !confirmed[node];
    log_end[node] = durable[node]
  }
}

#define IS_UNCHANGED(node) \
  (!unconfirmed[node] || log_end[node] == durable[node] || VARIANT == TRUST_UNCONFIRMED_NODE)

active proctype Backup() {
  bool member[2], unconfirmed[2];
  byte log_end[2], cut[2];

  pause_requested = true;
  member[SENDER] = listed[SENDER];
  member[RECEIVER] = listed[RECEIVER];
  await_confirmation(SENDER);
  await_confirmation(RECEIVER);
  if
  :: cut[SENDER] = durable[SENDER]; cut[RECEIVER] = durable[RECEIVER]
  :: cut[RECEIVER] = durable[RECEIVER]; cut[SENDER] = durable[SENDER]
  fi;

  /* An attempt that fails one of these checks blocks for ever. */
  IS_UNCHANGED(SENDER);
  IS_UNCHANGED(RECEIVER);
  atomic { pause_requested || VARIANT == IGNORE_REVOCATION -> pause_requested = false };

  assert(cut[SENDER] != ABSENT || cut[RECEIVER] == UNRECEIVED); /* Sent. */
  assert(cut[SENDER] != PENDING || cut[RECEIVER] != RELEASED);  /* Not repeated. */
  assert(cut[SENDER] < DELIVERED || cut[RECEIVER] != UNRECEIVED); /* Not lost. */
  assert(cut[SENDER] != DELETED || cut[RECEIVER] == RELEASED)   /* No receipt remains. */
}
