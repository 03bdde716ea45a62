/*
 * A claim that its successor prepares while the fenced owner is being recovered. The owner has one
 * write, which it may store until its log is sealed, and the successor has one. The successor can be
 * fenced and recovered at any time. A rival also claims the shard, and may prepare it. The ownership
 * record can be put back once, while no claim is running.
 *
 * Properties: a claim or a reader of the bucket that reports no damage finds every acknowledged write,
 * no write follows a state that the shard lacks, and a claim never makes a second owner while the
 * successor can acknowledge. The stored record lists no deleted layer, although the rival's claim may
 * spill the owner's write into a layer that the successor's own claim lacks.
 */
mtype:variant = {
  AS_BUILT,
  SERVE_BEFORE_MARK,         /* The successor serves before the prepared record has its mark. */
  SERVE_BEFORE_RECOVERY,     /* The successor serves before the owner's records are final. */
  SERVE_AFTER_RETIREMENT,    /* The successor serves from a retired lease, which has no records. */
  CLAIM_IGNORES_PREPARATION, /* The rival claims a prepared shard for itself. */
  PREPARE_TWICE,             /* The rival replaces the successor in the record. */
  OWNER_REPLACES_PREPARATION, /* The fenced owner reads the prepared record, and hands the shard off. */
  SWEEP_UNCONFIRMED,         /* The successor sweeps by the record that it has built. */
  READ_WITHOUT_SUCCESSOR,    /* A reader of a prepared record reads only the owner's log. */
  READ_SUCCESSOR_TOO_EARLY   /* A reader adds the successor's log to records that are not final. */
};

/* The versions of the record, in the order of their marks. */
#define OWNED 0
#define PREPARED 1
#define PREPARED_BY_RIVAL 2
#define SUCCEEDED 3
#define CLAIMED 4

byte record, mark;
bool was_prepared, was_put_back, is_claiming;
bool claim_has_owner_write, claim_has_successor_write;

bool layer_exists, record_lists_layer, successor_confirmed;

bool owner_stored, owner_acknowledged, owner_recovered, owner_retired;
bool successor_serving, successor_saw_write, successor_stored, successor_acknowledged, successor_fenced;

active proctype owner() {
  do
  :: d_step { !owner_recovered -> owner_stored = true }
  :: d_step { owner_stored -> owner_acknowledged = true }
  :: d_step { owner_acknowledged && record >= mark &&
              (record == OWNED || (record == PREPARED && VARIANT == OWNER_REPLACES_PREPARATION)) ->
       record = CLAIMED;
       claim_has_owner_write = true;
       claim_has_successor_write = false }
  od
}

active proctype successor() {
  do
  :: d_step { record == OWNED && !was_prepared && !was_put_back -> record = PREPARED; was_prepared = true }
  :: d_step { !successor_serving && was_prepared &&
              (mark == PREPARED || mark == SUCCEEDED || VARIANT == SERVE_BEFORE_MARK) &&
              (owner_recovered || VARIANT == SERVE_BEFORE_RECOVERY) &&
              (!owner_retired || VARIANT == SERVE_AFTER_RETIREMENT) ->
       successor_serving = true;
       successor_saw_write = owner_stored && !owner_retired }
  :: d_step { successor_serving && !successor_fenced -> successor_stored = true }
  :: d_step { successor_stored -> successor_acknowledged = true }
  :: d_step { successor_serving && record == PREPARED -> record = SUCCEEDED; record_lists_layer = false }
  :: d_step { successor_serving && record == SUCCEEDED && !record_lists_layer && !was_put_back ->
       successor_confirmed = true }
  :: d_step { layer_exists && successor_serving && (successor_confirmed || VARIANT == SWEEP_UNCONFIRMED) ->
       layer_exists = false;
       printf("successor: deletes the rival's layer\n") }
  :: assert(!successor_serving || successor_saw_write == owner_stored)
  od
}

active proctype environment() {
  do
  :: d_step { record > mark -> mark = record }
  :: owner_recovered = true
  :: d_step { owner_recovered && mark >= SUCCEEDED -> owner_retired = true }
  :: successor_fenced = true
  :: assert(!record_lists_layer || layer_exists || was_put_back)
  :: atomic { !was_put_back && !is_claiming && record > OWNED ->
       was_put_back = true;
       if
       :: record = OWNED
       :: record == SUCCEEDED -> record = PREPARED
       fi;
       printf("outsider: puts back version=%d\n", record) }
  od
}

active proctype rival() {
  byte expected, next;
  bool has_owner_write, has_successor_write, has_spilled;
  do
  :: d_step { record >= mark && !is_claiming &&
              (record == OWNED || (record == PREPARED && VARIANT == PREPARE_TWICE)) ->
       record = PREPARED_BY_RIVAL }
  :: d_step { record >= mark && record <= PREPARED_BY_RIVAL && owner_recovered ->
       is_claiming = true;
       expected = record;
       next = (record == PREPARED && VARIANT != CLAIM_IGNORES_PREPARATION -> SUCCEEDED : CLAIMED);
       has_owner_write = owner_stored;
       has_successor_write = false;
       has_spilled = record_lists_layer }
  :: d_step { is_claiming && expected <= PREPARED_BY_RIVAL && !has_spilled ->
       has_spilled = true;
       layer_exists = true }
  :: d_step { record >= mark && record == SUCCEEDED && successor_fenced ->
       is_claiming = true;
       expected = record;
       next = CLAIMED;
       has_owner_write = owner_stored;
       has_successor_write = successor_stored;
       has_spilled = record_lists_layer }
  :: d_step { is_claiming ->
       is_claiming = false;
       if
       :: record == expected ->
            record = next;
            record_lists_layer = has_spilled;
            claim_has_owner_write = has_owner_write;
            claim_has_successor_write = has_successor_write;
            printf("rival: replaces version=%d by version=%d\n", expected, next)
       :: else
       fi }
  :: d_step { record == CLAIMED && mark == CLAIMED ->
       assert(!owner_acknowledged || claim_has_owner_write);
       assert(!successor_acknowledged || claim_has_successor_write);
       assert(!successor_serving || successor_fenced) }
  od
}

/* Reads the prepared record, the two logs that it names, and the record again. It may miss later writes. */
active proctype reader() {
  bool is_owner_required, is_successor_required, has_owner_write, is_final, has_successor_write;
  d_step { record == PREPARED ->
    is_owner_required = owner_acknowledged;
    is_successor_required = successor_acknowledged }
  d_step { has_owner_write = owner_stored; is_final = owner_recovered }
  has_successor_write =
    successor_stored && (is_final || VARIANT == READ_SUCCESSOR_TOO_EARLY) && VARIANT != READ_WITHOUT_SUCCESSOR;
  d_step { record == PREPARED && !was_put_back ->
    assert(!is_owner_required || has_owner_write);
    assert(!is_successor_required || has_successor_write);
    assert(!has_successor_write || has_owner_write == successor_saw_write) }
}
