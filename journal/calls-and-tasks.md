# Calls, deferred replies and tasks

**Decision.** A call is a message whose receipt stores the callee's outcome. The caller stores a *continuation*, which collects outcomes and runs a
handler once. A task is a static method whose attempts are claimed by a commit. Each step starts when its cause is appended, not when it is durable, so
a checkout takes three commits, and four with a payment.

## The problem

With only messages and alarms, a paid checkout needed a gateway and a worker: 21 HTTP requests, 89 lines of plumbing and 1.6 s. With two workers, the
manual's recipe called the payment provider twice for every order.

## Choices

| Question | Built | Rejected, on paper |
| --- | --- | --- |
| How an outcome returns | In the delivery's response, and in the receipt for a repeat | A reply message: a second outbox, and a second round of receipts |
| When a gather is acknowledged | Outcome by outcome | Once complete: two gathers can fill each other's receipts, and deadlock |
| The status of an unfinished reply | 504 with `"applied": true`, which clients already repeat under their key | 202, which many clients take for the result |
| Where a repeat waits | In `ReplyWaiters` on the owner, for 2 s at a time, outside admission | In `ResponseGate`, which is on every command's path; in the cell's queue, where it would block the handler |
| A handler's `RejectionException` | A failure, which is retried | A final rejection: it rolls back the compensation, and loses stock |
| A task's idempotency key | 128 random bits, stored | Cell and sequence number: a restore rewinds the number, so the key could name another charge |
| An attempt during a handoff | Continues, and its result is routed as a command | Interrupting it: each deploy would repeat effects. Waiting for it: the provider would set the drain's duration |
| A copy of the bucket | `backup` pauses tasks, and the settings name the bucket that may run them | Only the pause: a copy made with another tool would charge real cards |

## Measurements

`bench --checkout-rate 100` ran once beside 1,000 other requests/s. Three nodes and the local store, at 20-150 ms, shared 8 cores.

| Checkout, p50 / p99 in ms | With a gateway and a worker | Steady | During a deploy |
| --- | --- | --- | --- |
| Without a payment | p50 743 | 169 / 213 | 202 / 579 |
| With a payment | p50 1,589 | 226 / 303 | 272 / 2,065 |
| Rejected, and compensated | | 319 / 503 | |

The first column comes from an earlier trial with slower commits, so not all of the difference is this design's. Through a deploy, a kill, a pause and a
full restart, the run placed 9,475 orders with 3,802 requests to the provider. Stock was conserved, each order ended once, and each payment had one key.
The slowest checkouts took 11 s: an attempt that dies with its node is repeated only after its expiry, 10 s for the example.

Spin checks `calls.pml` and `tasks.pml`, and each of their 15 faulty variants fails. The simulator's `checkout` mode detects all 15 mutations of these
features. A discard that ignores the receipt needed 38 seeds.

## Failures and wrong guesses

- A task's dates first came from the upper bound of the store's time, so that no attempt could start early. The simulator then set the store's `Date` an hour
  ahead, and a backoff of one second took that hour. A date now exceeds the lower bound by at most 5 s. A fleet of fewer than three nodes cannot
  [outvote a wrong `Date`](date-vote.md), so it can still be delayed.
- A mutation that omits the receipt of a rejection was detected by 1 of 97 seeds. A unit test replaces it.
- The benchmark charged those 11 s to the deploy, because orders of its last seconds were hit by the next step's kill. A step now waits for its orders.
- The test of task spans failed intermittently, because the OpenTelemetry SDK's random `service.instance.id` replaced the node's id.

## Independent check

A model that had not written the code read it against the manual, and ran small applications on real processes and in the test kit.

| Finding | Answer |
| --- | --- |
| A copy that preceded the first task charged a card again | [Fixed](bugs/wakeups/copy-before-first-task.md) |
| An older version used up the attempts of a task with a newer argument | [Fixed](bugs/wakeups/task-newer-argument.md) |
| The rollout gate passed a version whose tasks fail | Attempts are sampled like the responses of methods |
| Each cell with a task that could not start was woken four times a second, and so stayed in memory | The shard's index suspends it. While tasks are paused none is resumed, and otherwise 2,048 a second per node, in turn |
| An older handler ignores a newer field of a result, although the manual implied that it waits | The manual was corrected. Waiting would stall checkouts in every deploy that extends a callee's result, and the handler acts as it did before that deploy |
| A restore with `--allow-external-effects` need not read an unselected callee's receipt, so a received call can get `restored` | The manual was corrected. That `Failure` means "possibly applied" |

These held on real processes: a call to the caller itself; deleting the caller, the callee, or the cell in its handler, each with an equal replay; results with a null, a NaN or
an unpaired surrogate, which fail with the cause; a rejection of 100,000 characters; and a stack overflow in a task or a callee. So did a deleted
cell's task through a backup, a copy and a restore in place; 410 for a reply that a restore discards; and, beside 60a4fa4, messages in both directions and the refusal of a discard.

Two runs of `bench` through a deploy, a kill, a pause and a restart placed 2,441 and 9,049 orders without a violation. In the second, at 100 a second, the steady p50 was
168 ms, and 228 ms with a payment.

`WakeupBacklogTest` allows 1,280 running handlers instead of 512. Both numbers are exactly the scheduler's two limits, of which one rose from 256 to 1,024 for the alarm rate.

## Limits that remain

- A node that accepts a `Date` from the future postpones a failed task by that error. The simulator met this in about one seed of 100, in fleets of two nodes, and
  now discards exactly those tasks. A fix needs a wakeup that does not depend on the stored date, and so a load of every cell with a task after each move.
- A draining node starts no attempt, so its cells' tasks wait for the handoff.
