# Alarms and messages in the cell API

**Decision.** An alarm or message names its target by a method reference, so a mistake fails the sender. One with an argument
field that the receiver does not know waits instead of losing that field.

**Since replaced in part.** List elements are matched by [`@ElementKey`](new-user-trial.md), and the window of 64 entries [is now
1,024](messages.md).

## Naming the target

An alarm or message runs long after the call that made it, and a failing one is retried without end. A mistake therefore has to
fail the sender.

| Option | Outcome |
| --- | --- |
| Type and method as strings | A misspelling or wrong record is found only when that line runs. |
| A proxy, as in `context.getCell(Inventory.class, id).addStock(...)` | Looks like a call with a result, and needs an interface or a generated subclass per type. |
| A serializable method reference | Chosen. The compiler checks the method and the argument type, and the test kit uses the same form. |

The price is that an IDE renames a handler without any sign that stored alarms hold the old name. They then wait and are logged.

## An argument with a field that the receiver does not know

Stored values ignore unknown fields and keep them on a rewrite. The same leniency for a message would lose data, because the handler
consumes the only copy. Such a message now waits, like one for an unknown method. After a rollback that blocks its pair of cells
until the next upgrade, which is loud and reversible, whereas a dropped field is neither.

The first implementation also refused *missing* fields, so an upgrade that added one blocked every older message. The run on real
processes below passed anyway, since it covered only the other direction. `UpgradeTest` found it.

A changed `List` element used to lose its unknown fields. Matching by index would give them to the wrong element after a removal,
and refusing the write would stop any bounded history list after a rollback. Elements are now matched by equality, and then by
their first component.

## Blame in a batch

A cell's waiting commands run speculatively in one trip to a worker, and a timeout was charged to the first. Charging the running
one is wrong too: it may be a repeat that would never have been applied, and the earlier ones have used part of its time. The batch
is now cut 200 ms after its first command has finished, the finished prefix is returned, and the slow command runs again as the
first of the next batch.

## Measurements

Three nodes and a store with 20-150 ms of latency, on 8 cores of a shared machine. One run, with at most 10 closed-loop HTTP
clients for the table. Outcomes were polled every 5 ms.

| Operation | Count | p50 ms | Maximum ms |
| --- | --- | --- | --- |
| `addItem`, for comparison | 200 | 110 | 179 |
| `setExpiry` | 200 | 90 | 174 |
| `deleteCart`, one item | 200 | 102 | 171 |
| `deleteCart`, 20 MB | 3 | 121 | 132 |
| From the sender's response until a message's effect is readable | 100 | 70 | 154 |
| From an alarm's time until its effect is readable | 100 | 177 | 411 |
| Checkout until confirmed, 1 line | 100 | 363 | 543 |
| Checkout until confirmed, 100 lines | 10 | 389 | 490 |
| `/v1/routes` | 100 | 1 | 16 |
| `/v1/openapi.json` | 100 | 1 | 37 |

10,000 alarms of one cell that were due together took 6.8 s. 2,000 messages between one pair of cells took 14.3 s, with a window of
64 outbox entries per receiver.

A second run made 1,901 checkouts and 1,901 scheduled transfers during an upgrade, a SIGKILL and a rollback, and ended with a
SIGKILL of all nodes. Every order ended, stock was conserved and the receiver got exactly 1,901 cents. A field and an alarm
argument that only the new version knew were intact after the next upgrade.

On an idle `dev` fleet, a marker in a deleted cart was in no file of the store 101 s after the deletion.
