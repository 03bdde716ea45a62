/*
 * A handoff that the source's log decides. The source logs one write and then the transfer, and the
 * target logs one write. Either can be fenced and recovered at any time. The ownership record can be
 * put back once to any earlier version, while it has its mark and no claim is running.
 *
 * Properties: a claim or a reader of the bucket that reports no damage finds every acknowledged write,
 * and a claim never makes a second owner while the target can acknowledge.
 */
mtype:variant = {
  AS_BUILT,
  TRANSFER_BEFORE_MARK,    /* The source logs the transfer before the prepared record has its mark. */
  SERVE_BEFORE_COMMIT,     /* The target serves once it has staged the record. */
  RELEASE_BEFORE_RECORD,   /* The source drops its records when the shard leaves it. */
  RELEASE_BEFORE_MARK,     /* The source drops its records once the next record is stored. */
  CLAIM_IGNORES_TRANSFER,  /* A claim takes the shard although the source's log ends in the transfer. */
  RETIRE_SUCCESSOR,        /* The sweep deletes the target's records while it is only the successor. */
  READ_WITHOUT_SUCCESSOR   /* A reader of a prepared record reads only the owner's log. */
};

/* The versions of the record. */
#define OWNED 0
#define PREPARED 1
#define TRANSFERRED 2
#define CLAIMED 3

/* The source's sequence numbers. */
#define WRITE 1
#define TRANSFER 2

byte record, mark;
bool was_stored[4], was_put_back, is_claiming;
/* What the claimed record holds. */
bool claim_has_source_write, claim_has_target_write;

byte source_appended, source_stored, source_committed;
bool source_fenced, source_released;
bool target_serving, target_stored, target_acknowledged, target_fenced, target_released;

#define SOURCE_LOG (source_released -> 0 : source_stored)
#define TARGET_LOG (target_stored && !target_released)

inline store_record(version) {
  record = version;
  was_stored[version] = true
}

inline assert_complete(has_source_write, has_target_write) {
  assert((source_committed < WRITE || has_source_write) && (!target_acknowledged || has_target_write))
}

active proctype source() {
  do
  :: d_step { source_appended == 0 -> source_appended = WRITE }
  :: d_step { record == OWNED && !was_stored[PREPARED] -> store_record(PREPARED) }
  :: d_step { source_appended == WRITE && was_stored[PREPARED] &&
              (mark >= PREPARED || VARIANT == TRANSFER_BEFORE_MARK) ->
       source_appended = TRANSFER }
  :: d_step { !source_fenced && source_stored < source_appended -> source_stored++ }
  :: d_step { source_committed < source_stored -> source_committed++ }
  :: d_step { record == PREPARED && source_committed == TRANSFER -> store_record(TRANSFERRED) }
  :: d_step { !source_fenced && source_committed == TRANSFER &&
              (mark >= TRANSFERRED || VARIANT == RELEASE_BEFORE_RECORD ||
               (VARIANT == RELEASE_BEFORE_MARK && was_stored[TRANSFERRED])) ->
       source_released = true }
  od
}

active proctype target() {
  do
  :: d_step { source_committed == TRANSFER || (record == TRANSFERRED && mark == TRANSFERRED) ||
              (VARIANT == SERVE_BEFORE_COMMIT && source_appended == TRANSFER) ->
       target_serving = true }
  :: d_step { target_serving && !target_fenced -> target_stored = true }
  :: d_step { target_stored -> target_acknowledged = true }
  :: d_step { target_serving && record == PREPARED -> store_record(TRANSFERRED) }
  od
}

active proctype environment() {
  do
  :: d_step { record > mark -> mark = record }
  :: source_fenced = true
  :: target_fenced = true
  :: d_step { source_fenced && record == mark && record >= TRANSFERRED -> source_released = true }
  :: d_step { target_fenced && record == mark &&
              (record == OWNED || record == CLAIMED || (VARIANT == RETIRE_SUCCESSOR && record == PREPARED)) ->
       target_released = true }
  :: atomic { !was_put_back && !is_claiming && record > OWNED ->
       was_put_back = true;
       if
       :: record = OWNED
       :: record > PREPARED && was_stored[PREPARED] -> record = PREPARED
       :: record > TRANSFERRED && was_stored[TRANSFERRED] -> record = TRANSFERRED
       fi;
       printf("outsider: puts back version=%d\n", record) }
  od
}

active proctype claimer() {
  byte expected, next;
  bool has_source_write, has_target_write;
  do
  :: d_step { record >= mark && record <= PREPARED && source_fenced ->
       is_claiming = true;
       expected = record;
       next = (SOURCE_LOG == TRANSFER && VARIANT != CLAIM_IGNORES_TRANSFER -> TRANSFERRED : CLAIMED);
       has_source_write = SOURCE_LOG >= WRITE;
       has_target_write = false }
  :: d_step { record >= mark && record == TRANSFERRED && target_fenced ->
       is_claiming = true;
       expected = record;
       next = CLAIMED;
       has_source_write = true;
       has_target_write = TARGET_LOG }
  :: d_step { is_claiming ->
       is_claiming = false;
       if
       :: record == expected ->
            store_record(next);
            claim_has_source_write = has_source_write;
            claim_has_target_write = has_target_write;
            printf("claimer: replaces version=%d by version=%d\n", expected, next)
       :: else
       fi }
  :: d_step { record == CLAIMED && mark == CLAIMED ->
       assert_complete(claim_has_source_write, claim_has_target_write);
       assert(!target_serving || target_fenced) }
  od
}

/* Reads the record, the logs that it names, and the record again. It may miss later writes. */
active proctype reader() {
  byte first_record, source_log, required_sequence;
  bool target_log, is_target_required;
  d_step { record < CLAIMED ->
    first_record = record;
    required_sequence = source_committed;
    is_target_required = target_acknowledged }
  source_log = (first_record <= PREPARED -> SOURCE_LOG : 0);
  target_log =
    TARGET_LOG && (first_record == TRANSFERRED || (first_record == PREPARED && VARIANT != READ_WITHOUT_SUCCESSOR));
  d_step { record < CLAIMED && !was_put_back ->
    assert(required_sequence < WRITE || record == TRANSFERRED || source_log >= WRITE);
    assert(!is_target_required || (target_log && (record == TRANSFERRED || source_log == TRANSFER))) }
}
