/*
 * One command has been applied and its reply has expired. Its key entry moves from the log through
 * a key file into a merged one, while the shard may split and change its owner. A repeat looks the
 * key up in several steps. The sibling of a split merges the shared file too.
 *
 * Properties: the repeat never runs, and the shard's record never lists a deleted file.
 */
mtype:variant = {
  AS_BUILT,
  CHECKPOINT_WITHOUT_ENTRIES, /* A checkpoint drops the log and stores no entry. */
  CLAIM_WITHOUT_ENTRIES,      /* A claim merges the recovered changes and stores no entry. */
  SKIP_UNINDEXED_KEYS,        /* A lookup searches only the files. */
  SKIP_UNLOADED_FILTERS,      /* A lookup does not wait for a new owner's filters. */
  TREAT_MISSING_AS_ABSENT,    /* A lookup whose file a merge has deleted does not start again. */
  DELETE_BEFORE_PUBLISHING,   /* A merge deletes its input before the record has dropped it. */
  DELETE_SHARED_FILE          /* A sibling deletes the input of its merge although it is shared. */
};

/* Where the ownership record and its owner's log have the entry. */
#define FLUSHED 0 /* In the file that a checkpoint wrote. */
#define MERGED 1  /* In the file that a merge wrote. */
#define LOGGED 2
#define INLINE 3
#define LOST 4

byte location = LOGGED;
bool exists[2];
bool shared = false;
bool loaded = true; /* The owner has the filter of the listed file. */
byte generation = 1;

/* Each write of the record is conditional, so a former owner's write changes nothing. */
active proctype owner() {
  byte mine;
  do
  :: atomic { (location == LOGGED || location == INLINE) -> mine = generation };
     exists[FLUSHED] = true;
     atomic {
       if
       :: mine == generation ->
          location = (VARIANT == CHECKPOINT_WITHOUT_ENTRIES && location == LOGGED -> LOST : FLUSHED);
          loaded = true
       :: else
       fi
     }
  :: atomic { location == FLUSHED && loaded -> mine = generation };
     exists[MERGED] = true;
     if
     :: VARIANT == DELETE_BEFORE_PUBLISHING && !shared -> exists[FLUSHED] = false
     :: else
     fi;
     if
     :: atomic { mine == generation -> location = MERGED; loaded = true };
        if
        :: !shared -> exists[FLUSHED] = false
        :: else
        fi
     :: mine != generation
     fi
  :: atomic { location == FLUSHED && !shared -> shared = true }
  od
}

active proctype sibling() {
  shared;
  if
  :: VARIANT == DELETE_SHARED_FILE -> exists[FLUSHED] = false
  :: else
  fi
}

active proctype successor() {
  do
  :: atomic {
       generation < 3 ->
       generation++;
       loaded = false;
       if
       :: location == LOGGED -> location = (VARIANT == CLAIM_WITHOUT_ENTRIES -> LOST : INLINE)
       :: else
       fi
     }
  :: !loaded -> loaded = true
  od
}

active proctype repeat() {
  byte viewed;
  bool viewedLoaded;
  do
  :: atomic { viewed = location; viewedLoaded = loaded };
     if
     :: viewed == LOST -> assert(false)
     :: viewed == LOGGED || viewed == INLINE -> assert(VARIANT != SKIP_UNINDEXED_KEYS); break
     :: viewed <= MERGED && !viewedLoaded -> assert(VARIANT != SKIP_UNLOADED_FILTERS)
     :: viewed <= MERGED && viewedLoaded ->
        atomic {
          if
          :: exists[viewed] -> break
          :: else -> assert(location != viewed && VARIANT != TREAT_MISSING_AS_ABSENT)
          fi
        }
     fi
  od
}

active proctype monitor() {
  assert(location > MERGED || exists[location])
}
