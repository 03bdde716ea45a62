# Limits of messages and wakeups

**Decision.** A cell's state (32 MiB), outbox (16 MiB) and receipts (4 MiB) have separate limits. A handler may fill its outbox up to
48 MiB, but only while that outbox is at most 1 MiB larger than its sender's. A node takes due work in pages from one budget, and the
rest stays in the cells.

## The problem

- Three cells sent 500,000 small messages each, to as many receivers. A wakeup built a command for every receiver in one event loop
  task, so nodes with a heap of 1 GiB were lost, and each successor did the same.
- A cell sent itself 167 messages of 200 KB. They filled its 32 MiB, so no handler could write, and none was ever delivered.

## Full outboxes

The options, compared on paper:

| Option | Flaw |
| --- | --- |
| One outbox limit for all commands | Two full cells whose handlers reply to each other deadlock, as does one that forwards to itself |
| No limit for handlers | Many senders, or a handler that sends two messages for one, grow a cell without bound |
| A higher limit for handlers | Four full senders fill a cycle up to that limit, and it deadlocks there |
| A buffer class per hop | Messages of a pair of cells stay in order, so a low class blocks the higher ones behind it |
| The higher limit, only while the receiver's outbox is no larger than the sender's | Handlers that multiply messages within a cycle can still reach it |

The last is built. The fullest cell of a cycle can always deliver, and a full cycle accepts nothing from emptier cells. Without the
1 MiB of slack, a full cell would deliver one message to itself per wakeup. The remaining flaw is shared by every bounded queue that
keeps its order. The higher limit exceeds the 32 MiB that the first release could store, so those outboxes drain too.

That flaw cannot be removed without dropping a message or growing without bound, so it is reported instead. Every such deadlock refuses
a delivery at the higher limit, which has its own code, counter and alert. Before, it was an `outbox_full` that was logged once. We
rejected treating the overflow as the handler's rejection: that makes progress, but loses messages that were promised exactly once.

## Wakeups

| What grew | Bound |
| --- | --- |
| Commands of one wakeup: 1,024 for each receiver | One page of alarms and one of messages, each at most 1,024 commands or 4 MiB |
| Commands that wait to be sent | 32 MiB per node. A page gets an eighth of the free bytes |
| Concurrent retries | 256, beside 256 first wakeups |
| Cells in backoff, all copied every 50 ms | 8 MiB. Further cells are retried in rotation, without a record of their failures |
| The wakeup index: 200 bytes for each cell with an alarm, never evicted | Half of the memory limit. Beyond that it is trimmed, and block handles find the cells again |
| Sorting and applying a change on the event loop | From 128 keys or 256 KiB, it runs on the compute pool |

Each page of messages is selected twice, once to deliver and once to release. With a single selection, a large outbox would free no
space until its second pass.

A cell outside the backoff table starts at its earliest alarm each time. While about 4,000 other cells of its node are failing, a full
page of its own failing alarms therefore delays its later ones.

## Wrong guesses

- Selecting the earliest due cells first looked fair. A cell with an outbox has the date 1, so 256 busy senders kept every alarm of
  their shard from firing. Outboxes and alarms now have a cursor each.
- A write next to a large value looked cheap, but it copied that value twice, because both fell in the range of one page.
- The simulator's small memory limits looked sufficient to exercise trimming, but 200 seeds missed a trim that never scans again.
  With a smaller budget for the index, 3 of 15 detect it.
