# A busy cell ended tasks as `attempts_exhausted` that had not run, or had succeeded

**Found by** the [release check](../../release-check.md) of 0.4.0, in 56 of 236 tasks with a timeout of 1 s, and by an independent model tester (`task_exhausted_without_attempt`).

**How it showed.** Three commands of 1.9 s were queued before a task's claim. The task had one attempt, ran 0 times, and its handler got `attempts_exhausted`.

**Causes and fixes.** An attempt counts from its claim, and an expired claim was taken for a lost attempt, whatever its node was doing.

| Cause | Fix |
| --- | --- |
| The attempt's time counted from the sending of the claim, including its wait in the cell's queue. The stored expiry counts from the claim's execution | The store's date also counts as evidence that enough time is left |
| An attempt without enough time was shortened or silently skipped, and so was one whose claim had an unknown outcome | An attempt starts with its whole timeout or not at all. The node reports one that it has not started, and that does not count |
| A result was dropped after eight refusals, or after one in a stop | It is repeated while the error is temporary, and in a stop until attempts are interrupted |
| The claim after the expiry overtook a result that was still being repeated | The task stores its `claimer`. Nobody claims again while that incarnation is a member, for up to 2 minutes after the expiry; on the claimer itself, without a limit |

A shortened attempt that does not count if it fails was rejected: `maxAttempts = 1` must mean at most one run.

**Test.** `BusyCellTaskTest`, with a claim that commits 6 and 12 s late, and a result that cannot reach the next owner for 100 s.

**Cost.** A task stores 18 more bytes while it runs. After a crash, the next attempt starts 10 s after the timeout instead of 5 s, and also waits for the fence of the claimer.

**What went wrong.** The first fix kept that margin at 5 s, so no attempt started while commits took over 4 s. With commits of up to 7 s, a second model tester saw 5 of 14 and 3 of 13 tasks run, against 10 of 11 on 0.4.0, and
`pending list` showed nothing. The margin now exceeds a request's deadline, and an attempt that is given back is listed.

**Limits.** An attempt still counts if its node crashes between the claim and the start, because nobody can tell that from a crash after the start. An owner of 0.4.0 ignores `claimer`.
