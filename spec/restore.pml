/*
 * Two runs of a restore of a sender and a receiver, which may overlap, stop at any step, or abort
 * before the first replacement. The cells hold one unit of stock, which a message transfers.
 *
 * A step or a delivery that has been sent can arrive at any later time, any number of times. The
 * model has no clock. Receipts are never released; receipts.pml covers that.
 *
 * Properties: whenever no restore is unfinished, the unit is in exactly one cell or one message that
 * will take effect. No replacement happens then. A backup has both replacements or neither.
 */
mtype:variant = {
  AS_BUILT,
  SKIP_RESEND,             /* A message that was pending at the cut is not sent again. */
  RESEND_RECEIVED,         /* It is sent again although the backup has its receipt. */
  REUSE_SEQUENCE,          /* It is sent again under its former sequence number. */
  SKIP_RECEIPTS,           /* Only the sender cancels a current message. */
  RECEIPTS_FOR_PENDING,    /* The receiver gets no receipt for an entry that is marked delivered. */
  SEND_WHILE_LOCKED,       /* A locked cell runs a client's command. */
  RECEIVE_WHILE_LOCKED,    /* A locked cell accepts a delivery. */
  FORGET_NUMBER,           /* An unlock deletes the cell's restore number. */
  REPLACE_UNLOCKED,        /* A replacement does not require the lock of its run. */
  END_WITHOUT_CONDITION,   /* A run ends the restore although another has taken it over. */
  FORGET_REPLACING,        /* A run that takes over may abort after an earlier run's replacement. */
  BACKUP_SKIPS_FIRST_READ, /* A backup starts during a restore. */
  BACKUP_SKIPS_SECOND_READ /* A backup ignores a restore that began after its start. */
};

#define SENDER 0
#define RECEIVER 1

#define LOCKED 1
#define REPLACED 2
#define UNLOCKED 3

/* The position of the unit in the backup. The message at the cut has the sequence number 0. */
#define AT_SENDER 0
#define IN_OUTBOX 1
#define IN_OUTBOX_AND_RECEIVED 2

#define IS_LOCKED(cell) (phase[cell] == LOCKED || phase[cell] == REPLACED)
#define COUNT_BITS(set) (((set) & 1) + ((set) >> 1 & 1) + ((set) >> 2 & 1) + ((set) >> 3 & 1))

/* The object "restore". */
byte number, ended_number;
bool replacing;

/* The cells. Sets of messages have one bit for each sequence number. */
byte cut, balance[2], mark_number[2], phase[2];
byte next_sequence, entries, pending, receipts;

/* The run of each cell's latest replacement. Only the assertions read it. */
byte replacement[2];

/* The network. Sets of steps have one bit for each restore number. */
byte deliveries, locks, replacements, listed_entries[3];

inline send_message() {
  assert(next_sequence < 4);
  entries = entries | 1 << next_sequence;
  pending = pending | 1 << next_sequence;
  next_sequence++
}

proctype RestoreRun() {
  byte own;
  atomic {
    number++;
    own = number;
    replacing = replacing && VARIANT != FORGET_REPLACING;
    locks = locks | 1 << own;
    printf("run %d begins\n", own)
  };
  atomic {
    mark_number[SENDER] == own && phase[SENDER] == LOCKED;
    listed_entries[own] = (VARIANT == RECEIPTS_FOR_PENDING -> pending : entries)
  };
  mark_number[RECEIVER] == own && phase[RECEIVER] == LOCKED;
  atomic { number == own && ended_number < own; replacing = true; replacements = replacements | 1 << own };
  mark_number[SENDER] == own && phase[SENDER] == REPLACED;
  mark_number[RECEIVER] == own && phase[RECEIVER] == REPLACED;
  atomic {
    number == own || VARIANT == END_WITHOUT_CONDITION;
    ended_number = number;
    replacing = false;
    printf("run %d ends the restore\n", own)
  }
}

inline lock_cell(cell, run_number) {
  locks & 1 << run_number && mark_number[cell] < run_number;
  mark_number[cell] = run_number;
  phase[cell] = LOCKED;
  printf("run %d locks cell %d\n", run_number, cell)
}

inline replace_cell(cell, run_number) {
  replacements & 1 << run_number &&
    (mark_number[cell] == run_number && phase[cell] == LOCKED ||
     VARIANT == REPLACE_UNLOCKED && phase[cell] == UNLOCKED);
  printf("run %d replaces cell %d\n", run_number, cell);
  assert(number > ended_number);
  phase[cell] = REPLACED;
  replacement[cell] = run_number;
  if
  :: cell == SENDER ->
     balance[SENDER] = cut == AT_SENDER;
     pending = pending & ~listed_entries[run_number];
     if
     :: cut == IN_OUTBOX && VARIANT == REUSE_SEQUENCE -> pending = pending | 1
     :: cut == IN_OUTBOX && VARIANT != REUSE_SEQUENCE && VARIANT != SKIP_RESEND ||
        cut == IN_OUTBOX_AND_RECEIVED && VARIANT == RESEND_RECEIVED -> send_message()
     :: else
     fi
  :: else ->
     balance[RECEIVER] = cut == IN_OUTBOX_AND_RECEIVED;
     receipts = (VARIANT == SKIP_RECEIPTS -> receipts : receipts | listed_entries[run_number])
  fi
}

proctype Cell(byte cell) {
  do
  :: atomic { lock_cell(cell, 1) }
  :: atomic { lock_cell(cell, 2) }
  :: atomic { replace_cell(cell, 1) }
  :: atomic { replace_cell(cell, 2) }
  /* The run or the cell's owner sends the unlock, after it has seen the ended number. */
  :: atomic {
       IS_LOCKED(cell) && mark_number[cell] <= ended_number;
       phase[cell] = UNLOCKED;
       mark_number[cell] = (VARIANT == FORGET_NUMBER -> 0 : mark_number[cell]);
       printf("cell %d is unlocked\n", cell)
     }
  od
}

inline deliver_message(sequence) {
  deliveries & ~receipts & 1 << sequence && (!IS_LOCKED(RECEIVER) || VARIANT == RECEIVE_WHILE_LOCKED);
  receipts = receipts | 1 << sequence;
  balance[RECEIVER]++;
  printf("message %d takes effect\n", sequence)
}

proctype Environment() {
  do
  :: atomic {
       balance[SENDER] > 0 && (!IS_LOCKED(SENDER) || VARIANT == SEND_WHILE_LOCKED);
       balance[SENDER]--;
       printf("a client's command sends message %d\n", next_sequence);
       send_message()
     }
  /* A wakeup also reads a locked cell. */
  :: atomic { pending & ~deliveries; deliveries = deliveries | pending }
  :: atomic { deliver_message(0) }
  :: atomic { deliver_message(1) }
  :: atomic { deliver_message(2) }
  :: atomic { deliver_message(3) }
  :: atomic { pending & receipts && !IS_LOCKED(SENDER); pending = pending & ~receipts }
  :: atomic { number > ended_number && !replacing; ended_number = number; printf("abort\n") }
  :: atomic {
       number == ended_number;
       assert(balance[SENDER] + balance[RECEIVER] + COUNT_BITS(pending & ~receipts) == 1)
     }
  od
}

proctype Backup() {
  byte first_number, sender_replacement, receiver_replacement;
  atomic { number == ended_number || VARIANT == BACKUP_SKIPS_FIRST_READ; first_number = number };
  sender_replacement = replacement[SENDER];
  receiver_replacement = replacement[RECEIVER];
  number == first_number || VARIANT == BACKUP_SKIPS_SECOND_READ;
  assert(sender_replacement == receiver_replacement)
}

/* The fleet starts in the state of the backup, and runs before the first restore. */
init {
  atomic {
    if
    :: cut = AT_SENDER; balance[SENDER] = 1
    :: cut = IN_OUTBOX; send_message()
    :: cut = IN_OUTBOX_AND_RECEIVED; send_message(); receipts = 1; balance[RECEIVER] = 1
    fi;
    run RestoreRun();
    run RestoreRun();
    run Cell(SENDER);
    run Cell(RECEIVER);
    run Environment();
    run Backup()
  }
}
