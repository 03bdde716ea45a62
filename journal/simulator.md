# How the simulator checks the core

**Decision.** Each write stores a hash of its cell's history, so one reply reveals the whole order. Faults target protocol steps,
and removing each safety rule must make a seed fail.

The simulator has to find a lost write or a stale read without trusting the core's own account, and
has to be cheap enough for 100,000 seeds. [The manual](../docs/simulation.md) describes the result.

## Ordering writes whose responses were lost

Under faults many writes commit without an acknowledgement, so the versions that clients see have
gaps. Two options were rejected without being built:

- A search for an order of the unacknowledged writes is exponential in their number, and an outage
  leaves dozens on one cell.
- A list of operation ids in the cell's state grows with the run, which defeats the tiny size limits.

Instead each write stores a hash of the previous hash and its own id, and the test cell remembers
the inputs of every hash. One reply yields the whole order in linear time, and the run stops at the
first wrong response. The cost is that a written cell is never empty.

## Choosing the step for a crash

A crash at a uniformly random time almost never falls between two steps of a handoff, and a list of
steps would have to follow every protocol change. An armed fault instead fires at a store write or
peer message with probability 0.15 divided by the number of earlier steps of that kind. In 1,500
seeds this hit every kind of write and message, before and after, between 1 and 25 times each.

## Does it find bugs?

The first 400 seeds all passed, which says nothing about the simulator. So one protection at a time
was removed from the core, and mixed seeds 0 to 399 were run. The unmodified core passed all 400.

| Edit | Failing seeds | Most frequent failure |
| --- | --- | --- |
| `ResponseGate`: no ownership check | 17 | `RealTimeOrder` |
| `BucketBarrier`: accept a check that started before the request | 13 | `RealTimeOrder` |
| `ResponseGate`: acknowledge before the commit | 122 | `TotalOrder` |
| `ResponseGate`: reveal uncommitted records | 52 | `RealTimeOrder` |
| `LogSealer`: read without sealing | 18 | `TotalOrder` |
| `LogWriter`: ignore the window | 11 | `TotalOrder` |
| `LogWriter`: treat a 412 as a confirmation | 13 | `TotalOrder` |
| `ShardClaimer`: apply records of any generation | 1 | the core's own version check |
| `ShardClaimer`: apply records below the checkpoint | 314 | the core's own version check |
| `HandoffSender`: omit the inline records (run after the additions below) | 316 | the core's own version check |
| `LogSealer`: ignore data in a slot meant for a seal | 0, then 20 | `TotalOrder` |
| `CellAccess`: ignore a forward's deadline | 0, then 1 | `ExactlyOnce` |
| `LogSealer`: ignore a floor that moved | 0 | none |

The wrong guess was that pauses and store delays would seal a log while it is being written. They
did not in 400 seeds, presumably because a node whose lease has lapsed runs no commands. It took a
fault in which a live node refuses connections, with a burst of writes to it. The second miss was a
run that usually ended before a forward delayed past the idempotency window arrived; one seed in
eight now waits for every delayed message.

The last edit matters only for shared logs, whose writer can raise the floor after an owner is fenced.

## Faults that must coincide

With shared logs and witnesses the experiment became `simulator/mutate`, with 59 edits. Most of the
new rules matter only when three or four faults coincide within a second of a fence, so `ZombieFault`
draws such combinations from message losses, pauses and one wrong clock. Its first version detected
34 of 40 edits within 51 seeds each. Mixed seeds had detected 11 of another 18 when that run was
stopped, after about 100 seeds each. Every miss was answered with a fault:

| Missed edit | Change to the faults |
| --- | --- |
| `skip-own-grant`, `wait-for-grant-without-clock` | Dropping all of the zombie's statuses made it consider its witness unreachable. Statuses with uninformed peers now pass. |
| `join-running-check`, `join-running-barrier` | A confirmation is delayed while the zombie's clock is stopped. With a running clock the timeout discards it: the barrier's edit failed 1 seed in 400. |
| `revoke-only-in-first-recovery` | A second recoverer waits 2 s for its turn, which outlasts the grant unless its clock races. |
| `ignore-raised-floor` | Delaying the seals was not enough (0 of 150 seeds), because any unreleased record of the zombie holds the floor. Traffic now stops first (1 of 150). |
| `close-log-without-stopping` | The writer retires during the recovery, and the response to that write is lost. |
| `delete-log-in-use` | A recovery stalls for longer than the sweep interval. |
| `ignore-generation-filter`, `run-under-any-generation` | A shard must return to its owner. Isolating and reconnecting the owner was a wrong guess (0 of 150). A node that joins and at once drains works (3 of 63, and 1 of 150). |
| `activate-twice` | The drained node stopped before the late notice arrived. It now runs for 20 s. |
| `ignore-forward-deadline` | Forwards are delayed while ownership stays unchanged for 5 minutes. |

All 59 edits are now detected, 52 of them within 100 seeds. The last, `ignore-raised-floor`, took 420
of its budget of 3,000. The run took 254 s on 7 cores of a shared machine.

One rule is redundant as built. The owner's grant of 1.6 s is implied by the check that its lease is
live, because the time to live of 3 s is shorter than a recovery's wait of 3.2 s. The grant adds only
a margin for clock drift, so `skip-own-grant` removes both checks.

## Mutations that do not depend on a seed

Every change to the core changes every trace, so a mutation that one seed in hundreds detects is slow
to find and can escape. A definition can now force the draws that its rule depends on. Without a
focus, six seeds each of four modes kept their trace hashes. Detections while tuning:

| Mutation | First focus | Final focus | What was wrong |
| --- | --- | --- | --- |
| `wait-for-grant-without-clock` | 0 of 120 | 3 of 7 | It needs a wrong date, not a racing clock. |
| `ignore-generation-filter` | 0 of 120 | 3 of 5 | Among five nodes a drained shard rarely returns to its owner. |
| `run-under-any-generation` | 0 of 120 | 2 of 60 | Two nodes were not enough (0 of 60). Writes must also turn the rejection into a success. |
| `expire-key-without-date` | 0 of 120 | 2 of 60 | The clock must race for long enough. |
| `send-before-commit` | 0 of 120, without a focus | 3 of 3 | The sender's commits must stall while the receiver's succeed. |
| `ignore-raised-floor` | 1 of 120 | 1 of 60 | Still the rarest; an idle zombie and a fixed duration gained little. |

## Alarms, messages and deletion

Of the first 200 `messaging` seeds, none lost, repeated or reordered a message, and 15 failed:

| Failure | Seeds | Cause | Outcome |
| --- | --- | --- | --- |
| An alarm is hours late | 3 | After a suspended host or a `Date` that was behind, the cells' clock caught up by only 1 to 2 s per second. | Fixed |
| An alarm fires early | 6 | A process started while the `Date` was ahead. | A stated limit |
| Deleted bytes stay in a log | 2 | An idle log keeps its last segment. | Fixed |
| Deleted bytes return | 3 | A delayed PUT landed after its key's deletion. | Fixed |
| Deleted bytes stay in a leaked layer | 1 | The sweep took 20 s per shard. | Fixed |

Later seeds showed that a `Date` that is ahead delays erasure by as much, now a stated limit too, and
that a stopped shared log kept its last segment while its writer lived.

## What it found in the core

No seed of the unmodified core has lost a write, applied one twice or served a stale read. These
failures were about availability:

| Failure | Frequency | Cause |
| --- | --- | --- |
| A node that is cut from the store, or whose clock has stopped, keeps its shards | 413 of 3,000 seeds | It still answered peers, so nobody polled its lease. Code inspection found this first: the simulator checked service only after faults stopped, and `FailoverDeadline` was added to reproduce it. |
| Service returns more than 10 s after throttling ends | 2 of 3,000 | The request rate doubled only every 6 s, from as little as 4 per second. |
| A drain completes while the node's own claim is in flight | 1 of 600 corruption seeds | Claims in flight were not counted. |
| A damaged segment gives 503 instead of `DATA_CORRUPT` for over 10 s | 2 of 600 corruption seeds | Each node learned of the damage only at its own turn to recover. |

Two failures were the simulator's own. It kept sending requests to a stopping node, whose listener
the server would have closed. It also required a drained node to stay empty, although a peer's
delayed conditional write can name it as an owner at any time. The check became that the node is
empty when the drain completes and gives up a later shard within 40 s.

That was too weak. A drained node was stopped within 10 s, and stopping restarted the timer, so the
second clause practically could not fail. It also excused any late shard, even one that the node
claimed itself, and it trusted the node's report. `DrainDeadline` now reads the ownership records,
excuses only a peer's write after a fault, and gives the drain and the stop 40 s together. It
ignores a record that corruption has destroyed. In `corruption` seed 599 at `6e60f02`, a handoff's
record was deleted 25 ms after it was written and its source crashed, so the target could neither
learn of it nor release it.

`messaging` seed 14 failed `DeletedBytesPurged` at `10e62b1`. The `Date` was 54,921 s ahead for 3 s, and 40 s later the
whole fleet paused for 94 minutes. A reply written just after the pause was stamped with the wrong date, because a
node's window of dates counts running time. The check measured that window in true time. It now leaves out pauses of the
whole fleet, and subtracts them from the permitted delay. In 301 seeds, that skips 658 more of 74,047 markers.

The first conclusion, that only the check was wrong, was a mistake. A second model rejected it after making the check
wait out the permitted delay: the reply was never erased. The purge date came from the checkpointing process's clock, so
after a handoff the merge kept the unexpired reply and cleared the date. A deletion now also schedules a purge for the
cell's latest reply. The check had hidden this by skipping every delay above 12 minutes.

A third model accepted the fix and the check at `3546bc3`. With delays of up to 4,000 s waited out, 151 focused seeds
pass, and 7 fail without the second purge date. With the usual limit only seed 412 of 417 fails without it. A pinned seed
guards nothing after a change to the core, so the mutation `purge-only-at-checkpoint-date` forces a `Date` that is ahead by just that limit,
and 6 of 22 seeds detect it.

No focus detects the later bug, a purge only at the latest date: 0 of 80 seeds with that lead, 0 of 60 with one node and a check that
excuses no error after the deletion, and 0 of 60 with a day's lead right after the first scripts as well. It has no mutation.

Seed 16870 failed the same check at `da1965a`: one node was paused for 220 s, 0.1 s after a `Date` that was 6,800 s ahead. On resuming, it
cannot tell which date is wrong, and believing the lower one could expire an idempotency record early. The manual permits the delay,
so the check now also leaves out one pause of a process that has resumed. Another model accepted that, and the four related
mutations are still detected.

## Speed

8,000 mixed seeds took 192 s on 8 threads of a 32-core machine whose load average was 80 to 120. A
profile was flat, with no method above about 4% of the samples, so nothing was tuned.

A profile with shared logs and witnesses was flat as well: the timer heap had about 11% of the
samples and no other method above about 2%. With the combined faults, 1,000 mixed seeds took 46 s on 7
cores of that shared machine.
