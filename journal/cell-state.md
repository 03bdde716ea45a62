# A cell's state in memory

**Decision.** A cell's state is an immutable B+ tree of byte arrays, in the encoding that the log, checkpoints and handoffs share.

## Problem

Commands need rollback, queries need the committed state while later writes are in flight, cell code runs on another thread, and a
handoff streams a shard that is still being written. A cell may hold 20 MB, and accounted bytes must track the real heap.

## Design

The state is an immutable B+ tree whose leaves are byte arrays of up to 4 KiB, in the encoding that the log, the checkpoints and the
handoff also use. Each of the four needs is then a reference to a version, and a transfer concatenates pages.

Two alternatives were rejected on paper. A `TreeMap` with an undo log needs a lock or a copy for every snapshot. A persistent map
from a library has several objects per entry, which the collector must trace and a handoff must rebuild one by one.

## Consequences

- Resident cells are only a cache of layers plus uncheckpointed changes. Eviction therefore needs no checkpoint first, and
  compaction needs no resident cell.
- An idempotency record's key starts with its 30 s epoch, so expiry removes a prefix of the tree.
- Cell code is a pure function, so queued commands can run ahead in one trip to a worker and be discarded if their turn finds another
  version. One trip per command had measured 11,100-14,400 commands/s on one cell, the rate of an empty task between two threads.

## A wrong guess

Loads, merges and handoffs each had a fixed byte budget. Each holds several copies of its bytes, so with a 512 MiB heap and state at
three times the limit, four nodes ran out of memory one after another as they inherited each other's shards. They now share one
budget of a tenth of the memory limit, and a shard's maximum size follows the limit too.
