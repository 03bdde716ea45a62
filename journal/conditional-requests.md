# Conditional requests

**Decision.** A cell's entity tag is its version. The owner evaluates `If-Match` and `If-None-Match` after the idempotency lookup, on the state on which the
method would run. Versions that differ only in the bookkeeping of messages match each other.

## The problem

`If-Match` was ignored. Two clients that each read a cell and wrote with the version that they had seen both got 200, and the first update was lost.

## Bookkeeping

Acknowledging a message and releasing its receipt are writes. So the version with which a command sends a message is outdated a few commits later, and
with a plain comparison the command's own `ETag` would nearly always get 412.

| Option | Result |
| --- | --- |
| Compare exactly, and document it | Safe, but a cell that sends messages needs a read before each write, and that read can be too early as well |
| A second counter in each `CellChange` | Every change pays for it. 60a4fa4 merges changes by copying the older one, so it would attach an outdated counter to a newer version |
| Find the bookkeeping in its idempotency records | They expire after 170 s, sooner than a user fills in a form |
| **A system key with a range of versions** | Only bookkeeping writes it. It counts only while it ends at the cell's version, so any other write by any release invalidates it |

Only those two steps extend the range. A delivery or an alarm counts as a write even if its handler changes nothing. So does a command that only sends a
message: of two checkouts with one tag, one must fail.

**A mistake.** The key `0x04` fell into the range that `CellLimits` counted as receipts. All unit tests passed, but with the simulator's limit of 45 bytes a
cell never received a message again, in 3 of 6 seeds. The runtime's keys of a fixed size now count towards no limit.

## Repeats

- The lookup precedes the check. Otherwise the repeat of a successful command would get 412 because of its own write.
- A 412 is [recorded](recorded-failures.md). A false precondition can become true, for example `If-None-Match: *` after a deletion.
- The fingerprint includes the precondition, if there is one. A client that reads again but keeps its key gets 422, which names its mistake. Without that it
  would get the old 412 for ever. The versions are sorted, so the header's spelling does not matter.
- A 412 has no `ETag`. A replay's would be outdated, and a client that copies it into a retry has defeated its own check.

A deleted cell keeps its version, so a tag from before the deletion never matches the recreated cell. Only a fleet that starts on a backup reuses versions.

## What is refused

- **Mixed fleets.** An owner of 60a4fa4 drops the field, so an entry node answers 503 until the cluster version is finalized. Checking only the owner's
  release would allow more, but the old entry nodes still ignore the header, so the feature would only seem to work. For the same reason the Java client
  sends no precondition until the routes have `isFinalized`.
- **304.** A query's result can change without a write, through the time or a deploy. `If-None-Match` on a query therefore gets 400 if it could match. A tag
  of another origin, which a web framework may pass on from a browser, never matches, and the query runs.

A bare number counts as its quoted form, because a shell removes the quotes of `-H "If-Match: "7""`. A quoted `"*"` gets 400: as the foreign tag that it formally is, it
let a creation overwrite an existing cell, which a review found. A weak tag gets 412 as RFC 9110 requires, with a detail that names the cause.

## Checks

A tenth of the simulator's commands name the latest version that a client has seen. `PreconditionsHold` requires that such a write commits only on that
version, and that no later request finds a version that was refused. `PreconditionTest` and `PreconditionHeadersTest` cover the cases above.

## Independent check

A model that had not written the code tested it on real processes.

- **Held.** Twelve clients raced with 480 guarded commands: 47 succeeded, each on another version, and the counter was 47. No tag matched after a restore or a deletion.
  A paused node of 60a4fa4 got 20 commands with a stale tag after the finalization, and applied none when it resumed. Commands were checked through nginx with `proxy_cache` and `gzip`.
- **Broke.** `If-None-Match: "*"` overwrote a cell; see above. nginx with `proxy_cache` removes `If-Match` from a GET, so such a query runs unchecked. No node can detect that.
