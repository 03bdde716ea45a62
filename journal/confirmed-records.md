# Only a confirmed record authorizes a deletion

**Decision.** Successors still serve before their record is stored. Such a record has no ETag. All code that owns shards deletes files through `ShardFiles`, which takes a `Versioned` record, and only the bucket's
response creates one. `ArchitectureTest` enforces both.

## Problem

[The deleted layer](bugs/ownership/rival-claim-layer-sweep.md) was the third lost write from [prepared claims](prepared-claims.md). Each time, code acted on a record that the bucket did not have.

## What acts on a shard's record in memory

A record is unconfirmed in the successor of a prepared claim or of a logged handoff, until its own write or the source's notice shows the stored one.

| Code | Before | Now |
| --- | --- | --- |
| The sweep of earlier generations | **Deleted by the unconfirmed record** | Skips the shard. `ShardFiles.deleteUnreferenced` needs the confirmed record |
| The sweep of the current generation | Waited until the shard was not busy | The same, and needs the confirmed record |
| Merges and purges of layers | **Started from the unconfirmed record,** but published only afterwards | Start only from a confirmed one |
| The deletion of merged layers, and of merged or expired key files | Three lists of keys, each deleted after its write | One rule, `deleteDropped`: the files of the previous record that the confirmed one lacks |
| Checkpoints, splits, handoffs, releases and the conversion to format 2 | Waited until the shard was not busy | The same. Their write needs the ETag, which only a confirmed record has |
| Outputs of a discarded merge or split | Deleted by their writer, before any write of a record had included them | The same, as `deleteUnpublished` |
| The sweep of key files | By the expiry date in the key | The same; it uses no record |
| Dropping the owner's log records | `Shard.adoptCheckpoint`; a handoff's source keeps them until its write is answered | The same. `adoptCheckpoint` takes only a `Versioned` record |
| Dropping a failed node's records, backups, and snapshots of the history | Read the records from the bucket | The same |
| Loads, key lookups and wakeup scans | Read the unconfirmed record's files | The same. Every claim or transfer keeps the files of the record that it replaces |
| Routes | Announce the unconfirmed owner | The same. They are hints, and the prepared record has decided that owner |

## Options

| Option | Verdict |
| --- | --- |
| Add the check `isBusy` to that one line | It fixes the case, and leaves the next reader of the record unprotected |
| The sweep reads the record from the bucket after its listing | Safe, at two GETs per sweep. It protects only the sweep |
| Make every node build the same claim | Done for the backlog, because a difference ends the successor's incarnation. It cannot be the safety rule: nodes of 0.4.0 still spill, and key entries depend on each node's date |
| Do not serve early | Removes the unconfirmed record of claims, but not of handoffs. Simulated takeovers after SIGKILL had a median of 664 instead of 596 ms, and a deploy without logged handoffs a p99.9 of 207 instead of 93 ms |
| **An unconfirmed record has no ETag, and one class deletes** | Chosen |

## Why 191 mutations and the fault suite missed it

- **No simulated backlog was ever full.** The simulator shrinks every threshold of `Tuning`, but the backlog's budget had a minimum of 16 MiB outside it, and a seed writes kilobytes. So no seed ran the spill for a full backlog, or any refusal of `BacklogBudget`.
- **No fault let a rival store a claim.** `STALLED_PREPARED_CLAIM` drops the claims of all nodes.
- **A mutation only shows that an existing rule is needed.** This rule did not exist.
- The model of prepared claims had no layers, and the model of layers had no early service.
- The fault suite delays no single node's claim. The checker's `slow_successor` does, but its load rarely fills a backlog.

The minimum is now `Tuning.minBacklogBytes`, and 7 in 10 seeds of the mode `ownership` set it to 0. The fault `RIVAL_CLAIM` delays the successor. `ReferencedObjectsNeverDeleted` checks every deletion and every stored record in all
modes, so a seed fails at the deletion, and not only if a client later reads that cell.

## What went wrong

- The first attempt derived the minimum from `maxCellBytes`, for all modes. 41 of 120 seeds of `fault_free` then failed with 429s, which are correct at a budget of 2 KB.
- One of the first 200 seeds with full backlogs did not converge. That was [a stall of the product](bugs/memory/large-roll-up.md), also at its real limits.
- One of 200 seeds of `mixed` reported "ready while draining". `STALLED_HANDOFF_RECORD` had sent the drain to a process that another fault had just paused, so the check ran before the signal arrived. The fault now requires a running process, as `Operator.terminateNode` documents.

## Measurements

| Simulated seeds with `RIVAL_CLAIM` and full backlogs | Failures |
| --- | --- |
| Both rules removed, as in 0.4.0 | 3 of 7 |
| Rivals spill as in 0.4.0, and successors delete only by a confirmed record | 0 of 60 |

So the second rule alone protects a successor of this release beside a rival of 0.4.0. With both, 200 seeds of `ownership` without a focus passed.
