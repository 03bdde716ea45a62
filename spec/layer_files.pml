/*
 * The collection of a shard's layers, beside a background purge, a split and a change of owner.
 * No record lists a deleted layer, and a deleted cell's bytes stay listed only while a purge is
 * scheduled. The cell is in the upper half of the shard, in exactly one layer.
 */
mtype:variant = {
  AS_BUILT,
  DELETE_INPUT_BEFORE_PUBLISHING, /* A job deletes its input once its output exists. */
  DISCARD_TAKEN_OUTPUT,           /* A job deletes its output although a checkpoint has taken it. */
  SWEEP_UNPUBLISHED_OUTPUT,       /* A sweep ignores the jobs in progress. */
  SWEEP_BUSY_SHARD,               /* A sweep ignores a split in progress. */
  SWEEP_WITHOUT_BARRIER,          /* A replaced owner sweeps the layers of its own generation. */
  MOVE_LAYER_WITH_FOREIGN_KEY,    /* A child lists a layer whose key starts in its sibling. */
  DELETE_MOVED_LAYER,             /* A split deletes all of the parent's layers. */
  DROP_PURGES_AT_SPLIT,           /* A child does not inherit the purges of its cells. */
  REMOVE_LATER_PURGES             /* A purge also removes the dates that followed its start. */
};

#define FIRST 0     /* The layer at the start. */
#define PURGED 1    /* The output of the job. */
#define REWRITTEN 2 /* The output of the split. */
#define SPILLED 3   /* The output of a claim, under the generation that it replaces. */
#define LAYER_COUNT 4

/* The bucket. Every layer has generation 1 in its key. */
bool exists[LAYER_COUNT];
bool startsInLowerHalf[LAYER_COUNT];
bool hasDeletedBytes[LAYER_COUNT];

/* The record of the leaf with the cell. */
byte listed = FIRST;
byte generation = 1;
bool split;
bool deletionStored;
bool purgeScheduled;

/* The memory of the first owner. */
byte ownerListed = FIRST;
bool busy;
bool unpublished;
bool fenced;

/* The job repeats this step at its end, as a delayed duplicate of the PUT. */
inline createLayer(layer) {
  exists[layer] = true
}

proctype deleter() {
  atomic { !busy -> busy = true };
  atomic { generation == 1 -> deletionStored = true; purgeScheduled = true; busy = false }
}

proctype job() {
  byte input;
  bool sawDeletion;
  bool startedAfterSplit;
  atomic {
    !busy ->
    input = ownerListed;
    sawDeletion = deletionStored;
    startedAfterSplit = split;
    unpublished = true
  };
  atomic { hasDeletedBytes[PURGED] = !sawDeletion; createLayer(PURGED) };
  if
  :: VARIANT == DELETE_INPUT_BEFORE_PUBLISHING -> exists[input] = false
  :: else
  fi;
  if
  :: atomic { !busy && split == startedAfterSplit -> busy = true };
     if
     :: atomic {
          generation == 1 ->
          listed = PURGED;
          purgeScheduled = purgeScheduled && !sawDeletion && VARIANT != REMOVE_LATER_PURGES
        };
        if
        :: atomic { ownerListed = PURGED; unpublished = false; busy = false };
           exists[input] = false
        :: VARIANT == DISCARD_TAKEN_OUTPUT && fenced -> exists[PURGED] = false
        fi
     fi
  :: split != startedAfterSplit || fenced -> unpublished = false; exists[PURGED] = false
  fi;
  createLayer(PURGED)
}

proctype splitter() {
  byte input;
  byte output;
  atomic { !busy -> busy = true; input = ownerListed };
  if
  :: !startsInLowerHalf[input] || VARIANT == MOVE_LAYER_WITH_FOREIGN_KEY -> output = input
  :: else ->
     output = REWRITTEN;
     atomic { hasDeletedBytes[REWRITTEN] = hasDeletedBytes[input]; createLayer(REWRITTEN) }
  fi;
  atomic {
    generation == 1 ->
    listed = output;
    split = true;
    purgeScheduled = purgeScheduled && VARIANT != DROP_PURGES_AT_SPLIT
  };
  atomic { ownerListed = output; busy = false };
  if
  :: output != input || VARIANT == DELETE_MOVED_LAYER -> exists[input] = false
  :: else
  fi
}

proctype claimer() {
  byte read;
  fenced = true;
  if
  :: generation = 2
  :: read = listed;
     atomic { hasDeletedBytes[SPILLED] = hasDeletedBytes[read]; createLayer(SPILLED) };
     atomic { listed == read -> listed = SPILLED; generation = 2 }
  fi
}

/* The first owner sweeps its own generation. The lower child lists no layer of this model. */
proctype firstSweeper() {
  byte layer;
  do
  :: select(layer : 0 .. LAYER_COUNT - 1);
     if
     :: exists[layer] ->
        if
        :: !fenced || VARIANT == SWEEP_WITHOUT_BARRIER ->
           if
           :: atomic {
                (!busy || VARIANT == SWEEP_BUSY_SHARD) &&
                (layer != ownerListed || (split && startsInLowerHalf[layer])) &&
                (layer != PURGED || !unpublished || VARIANT == SWEEP_UNPUBLISHED_OUTPUT)
              };
              exists[layer] = false
           :: skip
           fi
        :: else
        fi
     :: else
     fi
  od
}

/* A later owner deletes every unlisted layer of generation 1, at any later time. */
proctype laterSweeper() {
  byte layer;
  byte read;
  atomic { generation == 2 -> read = listed };
  select(layer : 0 .. LAYER_COUNT - 1);
  layer != read -> exists[layer] = false
}

proctype monitor() {
  assert(exists[listed] && (!deletionStored || !hasDeletedBytes[listed] || purgeScheduled))
}

init {
  atomic {
    exists[FIRST] = true;
    hasDeletedBytes[FIRST] = true;
    /* Release 0.3.0 puts the shard's start hash into every key. */
    if
    :: startsInLowerHalf[FIRST] = true
    :: skip
    fi;
    run deleter();
    run job();
    run splitter();
    run claimer();
    run firstSweeper();
    run laterSweeper();
    run monitor()
  }
}
