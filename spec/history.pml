/*
 * The change feed's watermark. Node 0 is in the history from the start, and can be fenced without
 * noticing. Node 1 joins later, with an arbitrary clock. Each node logs one change. The first
 * change may cause the second, through a message or a handoff, once it is committed. The manifest
 * writer reads the leases one by one, so they are from different times.
 *
 * Properties: a delivered change is committed or recovered, and its cause has been delivered with it
 * or before it, with no greater epoch. The watermark passes no undelivered change of a named node.
 * A lease is released only after the head has all of its changes.
 */
mtype:variant = {
  AS_BUILT,
  IGNORE_PEER_EPOCH,        /* A message or handoff does not carry the sender's epoch. */
  PASS_UNARCHIVED_CHANGE,   /* The watermark follows the clock, although a change is in no chunk. */
  PUBLISH_OPEN_EPOCH,       /* The watermark is the current epoch, which can still get changes. */
  ARCHIVE_BEFORE_COMMIT,    /* A chunk holds a change that a recovery may lose. */
  TRANSFER_BEFORE_COMMIT,   /* A handoff passes on a change that a recovery may lose. */
  APPEND_BEFORE_PUBLISHING, /* A new node serves before its lease has the history's id. */
  LIST_BEFORE_LEASES,       /* New members are read before the known leases, not after them. */
  SKIP_FENCED_NODE,         /* A fenced lease no longer holds the watermark. */
  SKIP_RECOVERED_CHANGES,   /* A recovered node ends with the chunks that its lease names. */
  RELEASE_BEFORE_HEAD       /* A recovered lease is retired before the head has its changes. */
};

#define LAST_EPOCH 3
#define INFINITE 9

/* The states of a lease. */
#define LIVE 0
#define FENCED 1
#define RECOVERED 2
#define RELEASED 3

/* Each node's memory. */
byte clock[2] = { 1, 1 };
bool serving[2] = { true, false };

/* Each node's change. Its epoch is 0 until it is appended. */
byte epoch[2];
bool committed[2], archived[2], has_cause[2];

/* The leases. */
bool lease_has_id[2] = { true, false };
bool lease_has_chunk[2];
byte lease_watermark[2], lease_state[2];

/* The head. */
bool named[2] = { true, false };
bool ended[2], has_chunk[2], delivered[2];
byte watermark[2];

proctype Node(bit self) {
  bit peer = 1 - self;
  do
  :: d_step { clock[self] < LAST_EPOCH -> clock[self]++ }
  :: d_step {
       !serving[self] && (lease_has_id[self] || VARIANT == APPEND_BEFORE_PUBLISHING) ->
       serving[self] = true
     }
  :: d_step { serving[self] && epoch[self] == 0 -> epoch[self] = clock[self] }
  :: d_step {
       serving[self] && epoch[self] == 0 && epoch[peer] > 0 &&
           (committed[peer] || VARIANT == TRANSFER_BEFORE_COMMIT) ->
       if
       :: clock[self] < epoch[peer] && VARIANT != IGNORE_PEER_EPOCH -> clock[self] = epoch[peer]
       :: else
       fi;
       epoch[self] = clock[self];
       has_cause[self] = true
     }
  /* A recovery holds whatever has been committed, and then nothing more commits. */
  :: d_step {
       epoch[self] > 0 && !committed[self] && lease_state[self] < RECOVERED ->
       committed[self] = true
     }
  :: d_step {
       epoch[self] > 0 && epoch[self] < clock[self] && !archived[self] &&
           (committed[self] || VARIANT == ARCHIVE_BEFORE_COMMIT) ->
       archived[self] = true
     }
  :: d_step {
       lease_state[self] == LIVE ->
       lease_has_id[self] = true;
       lease_has_chunk[self] = archived[self];
       if
       :: epoch[self] > 0 && !archived[self] && VARIANT != PASS_UNARCHIVED_CHANGE ->
          lease_watermark[self] = epoch[self] - 1
       :: else -> lease_watermark[self] = clock[self] - (VARIANT == PUBLISH_OPEN_EPOCH -> 0 : 1)
       fi
     }
  od
}

proctype Recoverer() {
  lease_state[0] = FENCED;
  lease_state[0] = RECOVERED;
  d_step { ended[0] || VARIANT == RELEASE_BEFORE_HEAD -> lease_state[0] = RELEASED }
}

inline read_lease(node) {
  d_step {
    if
    :: !ended[node] && lease_has_id[node] ->
       assert(lease_state[node] != RELEASED);
       named[node] = true;
       has_chunk[node] = lease_has_chunk[node];
       watermark[node] = lease_watermark[node];
       if
       :: lease_state[node] == RECOVERED ->
          ended[node] = true;
          watermark[node] = INFINITE;
          has_chunk[node] = has_chunk[node] || (committed[node] && VARIANT != SKIP_RECOVERED_CHANGES)
       :: lease_state[node] == FENCED && VARIANT == SKIP_FENCED_NODE -> watermark[node] = INFINITE
       :: else
       fi
    :: else
    fi
  }
}

inline deliver_change(node) {
  delivered[node] = delivered[node] || (has_chunk[node] && epoch[node] <= cut)
}

inline check_change(node) {
  assert(!delivered[node] || committed[node] || lease_state[node] < RECOVERED);
  assert(!delivered[node] || !has_cause[node] ||
         (delivered[1 - node] && epoch[1 - node] <= epoch[node]));
  assert(!named[node] || !committed[node] || epoch[node] > cut || delivered[node])
}

proctype ManifestWriter() {
  byte cut;
  do
  :: if
     :: named[1] || VARIANT == LIST_BEFORE_LEASES -> read_lease(1); read_lease(0)
     :: named[1] || VARIANT != LIST_BEFORE_LEASES -> read_lease(0); read_lease(1)
     fi;
     d_step {
       cut = (named[1] && watermark[1] < watermark[0] -> watermark[1] : watermark[0]);
       /* The writer is a live node too, whose watermark is finite. */
       cut = (cut > LAST_EPOCH -> LAST_EPOCH : cut);
       deliver_change(0);
       deliver_change(1);
       check_change(0);
       check_change(1);
       cut = 0
     }
  od
}

init {
  atomic { run Node(0); run Node(1); run Recoverer(); run ManifestWriter() }
}
