/*
 * A mark with a batch that no segment holds is stored at any time, since seals do not stop it. Two
 * recoveries and a reader of the bucket run meanwhile. The first published result counts.
 *
 * Property: the reader shows the batch only if that result has it.
 */
mtype:variant = {
  AS_BUILT,
  READ_MARKS_BEFORE_SEAL, /* A recovery reads the marks before one of its seals is stored. */
  CHECK_SEAL_BEFORE_MARKS, /* The reader looks for a seal before it reads the marks. */
  SHOW_PROVISIONAL_BATCH  /* The reader finds a seal, and does not wait for the recovery. */
};

bool is_mark_stored, is_sealed, is_published, result_has_batch;

active proctype writer() { is_mark_stored = true }

active [2] proctype recovery() {
  bool has_batch;
  if
  :: VARIANT == READ_MARKS_BEFORE_SEAL -> has_batch = is_mark_stored; is_sealed = true
  :: else -> is_sealed = true; has_batch = is_mark_stored
  fi;
  d_step { !is_published -> is_published = true; result_has_batch = has_batch }
}

active proctype reader() {
  bool has_batch, has_seal;
  if
  :: VARIANT == CHECK_SEAL_BEFORE_MARKS -> has_seal = is_sealed; has_batch = is_mark_stored
  :: else -> has_batch = is_mark_stored; has_seal = is_sealed
  fi;
  if
  :: has_batch && has_seal && VARIANT != SHOW_PROVISIONAL_BATCH -> is_published -> has_batch = result_has_batch
  :: else
  fi;
  is_published -> assert(!has_batch || result_has_batch)
}
