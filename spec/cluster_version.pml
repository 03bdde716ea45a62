/*
 * Two nodes of this release finalize the cluster version while a process of the previous release
 * runs, pauses and rejoins. That process reads the schema only when it starts, fails on a stored
 * object of format 2, and ignores format_version in a peer's message. An operator may put back the
 * schema. There is one shard, and CLIENT sends its records to the shared log of WRITER.
 *
 * Properties: the older process never serves, logs or recovers content of format 2. No record is
 * acknowledged after that process has recovered its owner. Until the schema has been finalized, no
 * object has format 2.
 */
mtype:variant = {
  AS_BUILT,
  UPGRADE_LEASE_BEFORE_SCHEMA,   /* A node upgrades its lease while it finalizes the schema. */
  UPGRADE_BESIDE_OLDER_MEMBER,   /* It does not wait until its older members are fenced. */
  ADMIT_OLDER_NODE,              /* A finalized node accepts a new older member. */
  UPGRADE_SHARD_BEFORE_LEASE,    /* A record gets format 2 while the owner's lease has format 1. */
  WRITE_BEFORE_SHARD_UPGRADE,    /* A shard uses format 2 as soon as the owner's lease has it. */
  CLAIM_BEFORE_LEASE_UPGRADE,    /* A node with a lease of format 1 claims a shard of format 2. */
  HAND_OFF_BEFORE_LEASE_UPGRADE, /* Such a node is the target of a handoff. */
  RESET_FORMAT_ON_TRANSFER,      /* A handoff, release or split writes a record of format 1. */
  KEEP_SHARED_LOG,               /* The writer's log continues after the upgrade of its lease. */
  USE_NEWER_LOG                  /* A client with a lease of format 1 uses a log of format 2. */
};

#define CLIENT 0
#define WRITER 1
#define OLDER 2
#define RELEASED 3

/* The bucket. */
bool schema_format_2;
bool lease_format_2[2];
bool fenced[3];
bool recovered[3];
bool record_format_2;
byte owner = OLDER;
bool shard_has_format_2_content;
bool log_has_format_2_content[2];

/* Each node's memory. */
bool finalization_known[2];
bool draft_format_2[2];
bool has_older_member[2];

/* The shared log that is open. After a stop, the client must open the next one. */
bool shared_log_format_2;
bool client_uses_shared_log;

/* For the properties. */
bool ever_finalized;
bool older_started;
bool client_recovered_by_older;

#define PEER (1 - id)
#define IS_CLAIMABLE (owner == RELEASED || recovered[owner])

inline transfer_shard(new_owner) {
  owner = new_owner;
  record_format_2 = record_format_2 && VARIANT != RESET_FORMAT_ON_TRANSFER
}

active [2] proctype Node() {
  bit id = _pid;

  do
  /* Finalization. Its conditions may be out of date, so the model has none. */
  :: d_step { !finalization_known[id] -> schema_format_2 = true; ever_finalized = true }
  :: d_step { schema_format_2 || lease_format_2[PEER] || record_format_2 ||
         VARIANT == UPGRADE_LEASE_BEFORE_SCHEMA -> finalization_known[id] = true }

  /* Membership. The older lease may have been read before its fence. */
  :: d_step { older_started && (!finalization_known[id] || VARIANT == ADMIT_OLDER_NODE) ->
       has_older_member[id] = true }
  :: d_step { older_started -> fenced[OLDER] = true; has_older_member[id] = false }

  /* The lease's upgrade. */
  :: d_step { finalization_known[id] && !draft_format_2[id] &&
         (!has_older_member[id] || VARIANT == UPGRADE_BESIDE_OLDER_MEMBER) ->
       draft_format_2[id] = true;
       if
       :: id == WRITER && VARIANT != KEEP_SHARED_LOG ->
            client_uses_shared_log = false; shared_log_format_2 = true
       :: else
       fi }
  :: d_step { draft_format_2[id] && !fenced[id] -> lease_format_2[id] = true }

  /* The lease write that names the log also publishes the draft's format. */
  :: d_step { id == CLIENT && !fenced[id] && !recovered[WRITER] &&
         (draft_format_2[id] || !shared_log_format_2 || VARIANT == USE_NEWER_LOG) ->
       lease_format_2[id] = draft_format_2[id];
       client_uses_shared_log = true }
  :: d_step { id == CLIENT && client_uses_shared_log -> assert(!client_recovered_by_older) }

  /* The shard's upgrade, and a command that uses format 2. */
  :: d_step { owner == id && (lease_format_2[id] ||
         (finalization_known[id] && VARIANT == UPGRADE_SHARD_BEFORE_LEASE)) ->
       record_format_2 = true }
  :: d_step { owner == id && !recovered[id] &&
         (record_format_2 || (lease_format_2[id] && VARIANT == WRITE_BEFORE_SHARD_UPGRADE)) ->
       assert(!has_older_member[id]); /* Any member can be the log's writer or the entry node. */
       shard_has_format_2_content = true;
       log_has_format_2_content[id] = true }

  /* Transfers. */
  :: d_step { owner == id -> transfer_shard(RELEASED) }
  :: d_step { owner == id &&
         (lease_format_2[PEER] || !record_format_2 || VARIANT == HAND_OFF_BEFORE_LEASE_UPGRADE) ->
       transfer_shard(PEER) }
  :: d_step { owner == id && has_older_member[id] && !record_format_2 -> transfer_shard(OLDER) }
  :: d_step { IS_CLAIMABLE &&
         (lease_format_2[id] || !record_format_2 || VARIANT == CLAIM_BEFORE_LEASE_UPGRADE) ->
       owner = id;
       record_format_2 = record_format_2 || lease_format_2[id] }

  /* Recoveries by this release. */
  :: d_step { fenced[PEER] = true }
  :: d_step { fenced[PEER] -> recovered[PEER] = true; client_uses_shared_log = false }
  :: d_step { fenced[OLDER] -> recovered[OLDER] = true }
  od
}

active proctype OlderProcess() {
  bit target;

  d_step { !schema_format_2 ->
    assert(ever_finalized || !(lease_format_2[CLIENT] || lease_format_2[WRITER] || record_format_2));
    older_started = true };
  do
  :: d_step { fenced[OLDER] && owner != OLDER -> fenced[OLDER] = false; recovered[OLDER] = false }
  :: d_step { IS_CLAIMABLE && !record_format_2 -> owner = OLDER }
  :: d_step { owner == OLDER -> assert(!shard_has_format_2_content) }
  :: d_step { owner == OLDER -> owner = RELEASED }
  :: if :: target = CLIENT :: target = WRITER fi;
     /* The fence is conditional on the version of the lease that the process could read. */
     d_step { !lease_format_2[target] -> fenced[target] = true };
     /* Without the floor from the writer's lease, seals may land in deleted slots. */
     d_step { client_uses_shared_log = client_uses_shared_log && lease_format_2[WRITER] };
     d_step {
       assert(!log_has_format_2_content[target]);
       recovered[target] = true;
       client_recovered_by_older = client_recovered_by_older || target == CLIENT }
  od
}

active proctype Operator() {
  schema_format_2 = false
}
