# Recording failures under their key

**Decision.** On a shard of format 2, the owner records every final outcome of a keyed command, not only 200 and 409. The Java client calls a failure
definite only if it is recorded, or if no attempt can have been applied.

## The problem

A proxy held the first try of a POST, and repeated it. The repeat threw, so the client reported `CellFailedException`. The user added stock, the
first try arrived, and it succeeded: a command took effect after its definite failure. Hedges and the entry node's own retries could not cause this,
because each knows its uncertain attempts. A proxy's tries leave no trace in the response.

[An earlier entry](bugs/client/client-proxy-retry.md) called this impossible to fix. It tried each half alone:

| Option | Result |
| --- | --- |
| The client reports every failure through a proxy as unknown | Correct, but no call behind a load balancer can fail definitely, and no repeat resolves it |
| The owner records exceptions | Leaves the errors that no owner sees, and those that it cannot record |
| **Both** | The common failures are recorded and so definite. The rest are unknown, and are temporary or can be decided before sending |

## What is recorded

`FinalFailures` lists the kinds that are, so a new kind of error is unrecorded until someone decides otherwise. The record is a rejection with two more
fields, and the error's detail is its body. So its memory limit, its erasure after a deletion, its renewal and the `applied` bit of the
[key files](idempotency-keys.md) needed no change. 60a4fa4 would replay it as a 409 with a malformed body, hence format 2.

A record also blocks every repeat for 24 hours, which harms a caller whose key is an order number. So these are never recorded:

- `cell_quarantined` and `data_corrupt`, although their status is 500. The timeout that starts a quarantine is recorded.
- A 400, 404 or 405 while the members have different application versions, because the new version may accept the request. That test visits every
  member, so it runs on the event loop for these failures only, and not in the snapshot that each command takes.
- The failures of alarms, messages and restores, which the runtime retries.

A 500 during a deploy **is** recorded, although an old version can fail on a value that the new one stored. The owner cannot tell that from a bug, and
without a record a plain HTTP client behind a repeating proxy would get the original wrong answer during every deploy. The caller needs a new key.

## Errors of the entry node

An unknown method is final only until a deploy adds it, and after a deploy has removed it a repeat must still get its reply. So the entry node forwards a
keyed POST for an unknown method, a handler or a query, with its refusal attached. The owner replays the key or records the refusal.

Letting the owner's executor find the method missing looked simpler. But the executor keeps state for each method name, which clients would then choose,
and an owner with another version would run a command that the entry node had not checked. Names that no application could have are not forwarded.

A 401 cannot be recorded. A client with a wrong token gets it for its first fetch of the routes, and now fails the call there, unsent. After a token's
rotation, a 401 through a proxy is unknown.

## Status 410 in the client

A repeat after 2 minutes can learn that its command was applied, without the result. Every `CellException` but `OutcomeUnknownException` promises
that nothing was applied, so a new sibling class would make existing handlers send the command again. `ResultExpiredException` is therefore a subclass
of `OutcomeUnknownException`, with an `InvalidRequestException` as its cause, at which the documented retry loop already stops.

## Cost and checks

A keyed failure takes a commit instead of a read barrier, and the memory of a record. A command without a key, and every success, costs what it did.

The simulator's `FailuresAreFinal` requires each final failure to be recorded and each temporary one not to be. Its state-dependent failure used to
check that a 500 settles no other attempt; that operation now fails with `cell_quarantined`, so the check remains. `bench` needed no change, since any
400 or 500 already violates its rules. `RecordedFailureTest`, `MethodRefusalsTest` and `DefiniteFailureTest` cover the rest.

A proxy at a node's advertised address was [taken for the node](bugs/client/client-proxy-at-node-address.md) at first.

## Independent check

A model that had not written the code read it, and tested it on real processes.

- **Held.** 480 guarded commands were each sent three times at once through two nodes. All three attempts always had one outcome, and exactly one was no replay.
  By reading, only the first command of a batch can fail, and a caught refusal of the time, the schema or the heap stays temporary.
- **Broke.** Failures were [unrecorded for seconds after the finalization](bugs/idempotency/finalized-before-upgrade.md).
- **Checkers.** No rule of the simulator or of `bench` has become looser. The simulator would accept a 410 with `applied` false for a late repeat whose earlier attempts were all refused.
