# A message ran after `pending discard` had reported it as discarded

**Found by** an independent model tester of workflows (`discarded_message_runs_later`).

**How it showed.** A failing message's retry waited behind a slow command of its receiver. The discard got 200, the operator read a balance of 0, and the balance then became 500.

**Cause.** The discard only marks the sender's entry, and was answered at once. A delivery that had already been sent stayed valid until its deadline.

**Fix.** The route answers 200 only once the sender has recorded the receiver's receipt, which is the message's or the discard's. After 6.3 s without it, the answer is 504 `discard_pending`, which the command repeats four times.
So a discard that a damaged receiver cannot confirm is no longer reported as done either.

Delivering the discard from the route itself was rejected: it would repeat the rules for order and deadlines that the wakeups have.

**Test.** `PendingWorkEndpointTest`.

**Cost.** A message's discard takes until the sender's next retry, up to about 4 s. A node of 0.4.0 on either side still answers at once.
