# Throughput of messages, alarms and restores

**Decision.** A sender may have 1,024 commands in flight instead of 128, and one command releases up to 256 receipts.
A finished wakeup is replaced within 5 ms. Alarms skip the read barrier. A restore writes in batches.

## The problem

Each rate was a fixed window divided by a commit's latency, not a limit of the CPU or the store.

| Per second | Cause | Before | After these changes | Target |
| --- | --- | --- | --- | --- |
| Messages of one sender to 4 receivers | 128 commands in flight, and two for each message: delivery and release | 370 | **1,590-2,970** | 3,000 |
| The same to 1 receiver; to 1,000 | | 370 | 2,200; 3,400 | |
| Messages of 12 senders to distinct receivers | | | 10,000-11,000 | |
| Alarms that are due together | 256 wakeups, refilled every 50 ms, each with a barrier before its commit | 2,900 | 15,000-18,300 | 10,000 |
| Cells restored | 128 requests in flight | 730 | 5,800-6,000, all unchanged | 5,000 |

Three nodes and the local store, at 20-150 ms, shared 8 cores. The earlier figures come from another machine and had slower commits. The first range covers two
runs of three and four rounds of 20,000 messages on new JVMs, and the rate rose with each. Alarms count from their due time. The restore had 97,042 small cells that
had not changed since the backup. It locked, compared and unlocked them but replaced no state, so it is a best case, and not comparable with the 730.

## Steps

| Change | Messages/s to 4 receivers, by round | To 1 | To 1,000 |
| --- | --- | --- | --- |
| 1,024 commands in flight, and combined releases | 1,272; 1,562; 1,712 | 1,766 | 2,712 |
| A page divided among up to 4 receivers, and acknowledgements of at most 256 keys | 1,626; 2,428; 2,837 | 2,211 | 3,444 |

A restore took 28.2 s in batches of 64 cells, and 16.8 s in batches of 192.

An alarm needs no barrier, because the command that fires it checks the alarm in the cell's state, and commits after it. A message does need one: another
cell must not see it before its sender's command is durable.

## No barrier between pages

A page waited for a barrier, a delivery and an acknowledgement in turn. The barrier only proves that the sender was the owner after the page's deadline was fixed,
and the previous page's acknowledgement proves that too. So a wakeup reuses the deadline of an acknowledgement of its own generation from the last 2 s.

| Messages/s to 4 receivers | With the barrier | Without |
| --- | --- | --- |
| In virtual time, with free CPUs | 4,255; 4,405; 4,587 | 5,847; 5,882; 6,269 |
| Processes, five rounds on new JVMs | 1,989; 2,510; 3,146; 3,068; 3,202 | 2,483; 3,462; 3,917; 3,714; 4,031 |

Two more runs without the barrier, beside other load on the machine, had 1,372-2,893 and 1,447-2,896, with up to twice the CPU time per round. The first round costs about four times the CPU of a later one, because
the warm-up sends no messages. A profile of the event loops had no dominant method.

The first version accepted any deadline that was not too early. The simulator set the store's `Date` ahead, and the cell then reused a deadline that owners
refused, for as long as the date had been ahead.

## Restoring cells that differ

Every cell had two keys that differed, of about 400 bytes together. The fleet used under 3 of its 8 cores, and the time includes the start of the command.

| Cells | Cells/s in batches of 192 | Of 384 | Of 768 |
| --- | --- | --- | --- |
| 60,000 | 4,499; 4,568; 4,570; and 4,100 beside other load | 4,723 beside that load | 4,696 beside that load |
| 96,000 | | 6,254; 6,686; 6,593 | |

About 6 s do not depend on the number of cells: two scans of the backup and the restore's record each need a chain of store round trips. Batches of 768 doubled the slowest
write to other cells, to 456 ms, so 384 is used.

## Wrong guesses

- Four receivers looked like four times the parallelism. But the outbox is ordered by receiver, so one receiver got the whole page, and ran it in series.
- One acknowledgement for a page looked cheapest. With 1,024 keys it was a large change, which costs an upload before its commit.
- One run seemed to lose messages. It read the totals once `messages_delivered` had reached the number sent, but that counter includes repeated deliveries.
  A second run waited for the receivers' totals, and they were exact in all six rounds.

## Not built

A page still waits for its delivery and its acknowledgement in turn. Larger pages would gain more, but take [memory](message-limits.md) from other senders.
