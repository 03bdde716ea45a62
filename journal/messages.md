# Exactly-once messages without unbounded receipts

**Decision.** A receiver keeps a receipt per message until the sender releases it, and the release leaves an idempotency record.
Due cells are found by a date in each change and block. A deletion is one range tombstone.

**Since replaced in part.** Cell time is now [an interval around the `Date`](cell-time.md).

An inventory cell hears from 400,000 carts, and a sender may be down or paused for days. The options for recognising a
repeated delivery, compared on paper:

| Option | Writes per message | Flaw |
| --- | --- | --- |
| The ordinary idempotency record | 2 | It expires after 170 s, so a longer outage of the sender applies the message twice |
| One sequence number per sender, kept for ever | 2 | About 50 bytes for each of 400,000 senders is 20 MB of a 32 MiB cell |
| A receipt per message, deleted when the sender says so | 4 | A delayed delivery that arrives after the deletion is applied again |
| The same, but the deletion leaves an idempotency record | 4 | None found |

The last is built. It reuses the rule that no attempt outlives its idempotency record, provided that the attempt's deadline is
fixed before the sender confirms its ownership; otherwise a resumed former owner would make a fresh attempt from an old
outbox. `spec/receipts.pml` fails without either half. The sender's two bookkeeping writes are shared by all messages of a wakeup.

## Finding due cells

A separate timer table would have needed its own commit, handoff and recovery. A date in each change and in each block handle
needs none, and a shard with only distant alarms reads nothing at a restart. An index entry may be too early, which costs one
load, and is never too late.

Cell time is the store's `Date`, so skewed nodes agree, at the price of 1 s of resolution.

## Deletion

Deleting each key would buffer up to 1.6 million tombstones for a full cell, so there is one range tombstone. The type, id and
version stay, about 50 bytes. Resetting the version would break the cell's total order, and handoffs compare versions to skip
changes that a snapshot already has.

## Wrong guesses

- Merging all layers looked sufficient for erasure. The simulator found the bytes in four more places; see [bugs](bugs.md).
- A window of 64 entries per receiver gave 140 messages/s between two cells, because deliveries and releases shared it. It is
  now 1,024; that rate has not been measured again.

## Slow receivers

A wakeup used to end only when all its receivers had answered, so one without a reachable owner held up its sender's later work for
7.5 s. After 500 ms, the unanswered receivers now go on in the background and share one later commit. Counting them as failed would
have been simpler, but each retry would add to the commands that are still in flight.
