/*
 * Each version of a lease can declare an extension, which postpones its renewal and its expiry. The
 * holder changes the extension freely, and any write can stall. An observer polls the lease and fences
 * it after its expiry. Unlike the other models this one has a clock, in ticks of one second. No
 * promise about data depends on these properties.
 *
 * Properties: a holder whose writes take at most one tick is never fenced, and a holder never regards
 * the version that has expired as live.
 */
mtype:variant = {
  AS_BUILT,
  IGNORE_EXTENSION,       /* The observer uses the plain TTL, as release 0.3.0 would. */
  USE_FIRST_EXTENSION,    /* It uses the extension of the first version that it has read. */
  RENEW_BY_NEXT_EXTENSION, /* The holder postpones a renewal by the extension that it will declare. */
  LIVE_BY_NEXT_EXTENSION  /* It adds that extension to the TTL of the published version. */
};

#define RENEWAL_INTERVAL 1
#define TTL 3
#define EXTENSION 3
#define MAX_AGE 8
#define VERSION_COUNT 4

/* The bucket. */
byte stored_version = 1, stored_extension;
bool is_fenced;

/* The holder. The ages count from the start of a write. */
byte published_version = 1, published_extension, next_extension, published_age, write_age;
bool is_writing, has_stalled;

/* The observer. */
byte seen_version, seen_extension, unchanged_age;

#define RENEWAL_AGE \
  (RENEWAL_INTERVAL + (VARIANT == RENEW_BY_NEXT_EXTENSION -> next_extension : published_extension))
#define IS_DUE (!is_writing && published_age >= RENEWAL_AGE)
#define IS_LIVE \
  (published_age < TTL + (VARIANT == LIVE_BY_NEXT_EXTENSION -> next_extension : published_extension))
#define INCREMENT(age) age = (age < MAX_AGE -> age + 1 : age)

active proctype clock() {
  do
  :: d_step { !IS_DUE ->
       has_stalled = has_stalled || (is_writing && write_age > 0);
       INCREMENT(published_age); INCREMENT(write_age); INCREMENT(unchanged_age) }
  od
}

/* A change to the lease can start a write before the renewal is due. */
active proctype holder() {
  do
  :: d_step { !is_writing -> next_extension = EXTENSION - next_extension }
  :: d_step { !is_writing && published_version < VERSION_COUNT -> is_writing = true; write_age = 0 }
  :: d_step { is_writing && !is_fenced && stored_version == published_version ->
       stored_version++; stored_extension = next_extension }
  :: d_step { is_writing && stored_version > published_version ->
       published_version = stored_version; published_extension = stored_extension;
       published_age = write_age; is_writing = false }
  od
}

active proctype observer() {
  do
  :: d_step { seen_version != stored_version ->
       seen_extension =
         (VARIANT == USE_FIRST_EXTENSION && seen_version > 0 -> seen_extension : stored_extension);
       seen_version = stored_version; unchanged_age = 0 }
  :: d_step { seen_version == stored_version && !is_fenced &&
              unchanged_age >= TTL + (VARIANT == IGNORE_EXTENSION -> 0 : seen_extension) ->
       is_fenced = true;
       printf("observer: fences version=%d with extension=%d\n", stored_version, stored_extension);
       assert(has_stalled);
       assert(published_version < stored_version || !IS_LIVE) }
  od
}
