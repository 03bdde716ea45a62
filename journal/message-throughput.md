# Throughput of messages, alarms and restores

**Decision.** A sender may have 1,024 commands in flight instead of 128, and one command releases up to 256 receipts.
A finished wakeup is replaced within 5 ms. Alarms skip the read barrier. A restore writes in batches.

## The problem

Each rate was a fixed window divided by a commit's latency, not a limit of the CPU or the store.

| Per second | Cause | Before | Now | Target |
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

## Wrong guesses

- Four receivers looked like four times the parallelism. But the outbox is ordered by receiver, so one receiver got the whole page, and ran it in series.
- One acknowledgement for a page looked cheapest. With 1,024 keys it was a large change, which costs an upload before its commit.
- One run seemed to lose messages. It read the totals once `messages_delivered` had reached the number sent, but that counter includes repeated deliveries.
  A second run waited for the receivers' totals, and they were exact in all six rounds.

## Not built

A page still waits for a barrier, a delivery and an acknowledgement in turn. Using the acknowledgement's commit as the next page's barrier would gain an
estimated 13%. Larger pages would gain more, but take [memory](message-limits.md) from other senders.
