# Restoring in place: locks with a number instead of a wait

**Decision.** A restore locks all selected cells, replaces them together with their messages, and unlocks them. Each run takes the next
number from the object `restore`, and each cell keeps the number and phase of its latest step.

**Problem.** `restore` replaced each cell's values and left its outbox alone. A cart whose reservation was pending at the backup came
back as pending without a message, and stayed so. If the reservation had been applied and the reply was pending, the stock was gone as well.
The runbook said so, which helped nobody: under load, every backup has such messages.

## Options

Only the last column was built. The others were compared on paper.

| Question | Rejected | Built |
| --- | --- | --- |
| Pending messages of the backup | Copy the outbox and the receipts. Sequence numbers would rewind, and the receivers' records would swallow the new messages that reuse them | Send those without a receipt again, under new numbers |
| A delivery that is still in the network | Wait 20 s after the locks, until its deadline has passed. That depends on a clock, with the cells locked | The lock returns the outbox, and the replacement gives each entry a receipt |
| A late request of an earlier run | Today's deadlines and wait. A late lock would still lock a cell for ever | A number per run, which the cell never forgets |
| An interrupted run | Resume under the same number. Two live runs could then disagree on the newer cells, and one could end the restore under the other | Take over with a higher number, and repeat all phases. The earlier run's next write of the record fails |
| Abort | Unlock each cell. That needs the list of cells, and a late lock arrives after it | One write of the record. An owner unlocks a cell of an ended restore when a request meets the lock |
| No unlock at all, by comparing numbers on each request | It saves a third of the writes. But after a forced abort, a late replacement could overwrite a client's write | The unlock is a write in the cell's order |
| A backup during a restore | Copy the locks and the record, and finish the restore in the copy | The backup reads the record before and after its cut, and fails |

The record ends before the first unlock. So an interrupted third phase needs no operator, and the owner's unlock serves both cases.

## Newer cells

`--delete-newer` finds them by a scan of the fleet's bucket, while clients create more. Scanning until nothing is new never ends under load.
A cell that the scan has missed matters only if it exchanged a message with a cell that was locked after the scan began. Both sides of that
can be seen: the receivers in an outbox, and a sequence number above the outbox's size. So the rounds end as soon as the newest cells'
messages are all still waiting for a locked cell. After eight scans the restore refuses.

## Wrong guesses

- Receipts for the undelivered entries looked sufficient. But an interrupted run can mark an entry as delivered before its receiver has
  the receipt, and the next run would skip it. `RECEIPTS_FOR_PENDING` in the model shows the double effect.
- The design said that locked cells run no wakeups. They can: a locked receiver refuses the delivery, and a locked sender the acknowledgement.
  The wakeup code is unchanged, and those refusals also remove stale locks from cells that no client calls.
- The model had a variant in which an owner unlocks a cell of an unfinished restore. It broke no assertion, because the next replacement
  is then refused and the run fails. That rule protects progress, not the stock, and the variant is gone.

## Finished messages

A backup shows only the messages that were pending at its cut. A [balance in each cell](bugs/backup/partial-restore-messages.md) reveals those that began and ended later
between a selected and an unselected cell.

## Checks

`spec/restore.pml` has 153,674 states and 13 variants. The simulator's `restore` mode detected each of its 9 mutations within 10 seeds.

## Measurements

40,000 carts into an empty fleet of one node, with 20-150 ms of store latency. Store, node and command shared three cores of a busy machine.

| Command | Seconds |
| --- | --- |
| 60a4fa4: a wait of 20 s, then 128 requests in flight | 75.2, 76.1, 74.1 |
| Three phases, 16 batches of 64 cells in flight | 28.6, 27.6, 27.1 |
| The same batches before finalization: the wait, then one phase | 32.0 (one run) |

The phases take about 9, 9 and 8 s, so a cell is locked for about 18 s. A restore of a few cells now reads the whole backup, to find the
messages that others have sent to them.

## Independent check

A model that had not written the code ran each case once, from the release archive. Three nodes served ten clients that created carts and checked
them out, and every restore was `--all --delete-newer` from a backup under that load.

| Case | Units taken, and confirmed orders | Checkouts after the restore, and lost ones |
| --- | --- | --- |
| No fault | 425, 425 | 63, 0 |
| SIGKILL of the command among the replacements, then of a node, and a repeat | 415, 415 | 53, 0 |
| The command paused after its locks, a second run during a node's drain, then the first resumed and failed | 441, 441 | 95, 0 |
| Two runs and a backup at once; one run and the backup failed | 404, 404 | 47, 0 |

No order stayed pending. Beside a node of 60a4fa4, a backup with 27 pending messages and `--delete-newer` were refused, and a backup without messages was
restored. After finalization the refused backup gave 88 orders for 88 units. A mistyped or empty `--from`, and another `--bucket`, deleted nothing.

The alarms of 20 locked cells did not fire, and all had fired once within 12 s of an abort, although no client called those cells.

A [mistyped type](bugs/backup/mistyped-selection.md) gave a false success. So did [a dry run with another `--bucket`](bugs/backup/dry-run-bucket.md).
