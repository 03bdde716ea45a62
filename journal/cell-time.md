# The time that cell code sees

**Decision.** `StoreClock` estimates the store's time as an interval. Alarms fire and idempotency records expire by its earliest time. Cell code
reads its latest time, rounded up. While a jump of the `Date` is unconfirmed, the interval spans both sides, and methods that read
the time get 503 `time_unavailable`. A call gets the time only after a store round trip that began after its arrival
(`DateCheck`); calls that do not read the time never wait. No stored or transmitted date has changed its meaning.

## Problem

Cell code sets alarms relative to `getCurrentTime()`, so a time that is behind empties a cart early. The store's `Date` is the only
time that nodes share, but a node knows only the last one that it has seen, and a header can be wrong. Four
[audit rounds](final-audit.md) in a row found a stale time. The simulator found only one case, because it had no wall clock.
Even without a fault, the last `Date` is a lower bound, which is safe for firing an alarm and unsafe for setting one. With a store
latency of 20-150 ms, 9fe86a9 fired 14 of 24 alarms of 5 s early, after 4.23 to 5.35 s.

## Options

Each row adds to the ones before it.

| Design | Largest lag that an audit reproduced |
| --- | --- |
| The entry node stamps a clock that follows jumps of the `Date` gradually | A whole suspension, for 90 s |
| The wall clock or a peer confirms a jump | 19 s, until the store's first response |
| The lease must be live by the wall clock too | 14 s, also after a plain store outage: the stamp preceded the wait for the lease |
| Only the owner stamps, after that wait | 1.5 s in those trials, but 20 s after two suspensions in a row |
| Both stamp the raw `Date`; the gradual clock only decides whether to refuse (9fe86a9) | See round 9 of the audit |

The first four tried to guess whether the store or the node was wrong, and each guess left a case open. A node cannot know, so it now
answers 503 `time_unavailable` to the methods that read the time, and serves all others. The price
is up to 90 s of refusals for those methods when clocks disagree.

The interval replaced the gradual clock and the lease's wall clock check, and kept that refusal. Alarms of 5 s then fired after 5.53 to
6.63 s (14 alarms). In a fleet of one old and one new node, the new owner's 15 alarms took 5.67 to 6.51 s through either entry
node, and 6 of the old owner's 9 were still early.

These alternatives were rejected without being built:

| Alternative | Reason |
| --- | --- |
| Take the latest time from the last header alone | It is 1 to 2 s ahead after rounding. Intersecting the headers finds the start of the store's second, and gives under 0.8 s on average with one request a second. |
| Extrapolate the earliest time too | Alarms of an idle node would be about 0.5 s less late, but would rely on its clocks. |
| Let cells read the earliest time, and add a margin to alarms | A time that a cell stores or sends to another cell loses the margin. |
| Take request deadlines and lease expiry from the bounds | A node whose clocks both jump would refuse every request, and expire no lease, for 90 s. Both keep the plain `Date`, and are also timed by the monotonic clock. |
| Let every peer confirm a jump at any time | One process that starts under a wrong `Date` would spread it to the fleet. |

## A suspension of both clocks

A node whose clocks both stopped is in the same state as one that was never suspended, until a message arrives. So only a store round
trip between a request's arrival and its execution can exclude the old time. We first kept this as a limit, because that round trip
seemed to block the cell's queue. It need not: a call first runs without a time, and if it asks for one, it ends, leaves the queue
and runs again after the next lease GET of `BucketBarrier`. The header of that GET, plus one second, bounds the arrival whatever the
node's clocks did. The cost is one GET for all waiting calls, at most 40 a second per node. A query costs no more round trips than
before, since the GET is also its read check.

| Alternative, not built | Reason |
| --- | --- |
| Check the date in the commit's own response | The alarm is durable by then, and the owner can crash before it corrects it. |
| Store the time that was read, and shift the alarm later | The runtime cannot tell a relative alarm from an absolute one, and a time in the state or in a message stays wrong. |
| Ask a peer instead of the store | Machines are suspended together, and a fleet may have one node. |
| Remember which methods read the time, and skip their first run | Calls of such a method that do not read it would wait too. |

Two details were easy to miss. A message that leaves the queue is overtaken by its successor, which then fails as out of order, so that
failure waits for the check too. And cell code can catch the error that ends its first run, so the context remembers it.

The simulator no longer excuses any lag for a node's clocks, only for a wrong `Date`. Without the check, 3 of 18 focused
seeds fire an alarm early. Three older mutations, which ignored the store's latency, the wall clock and a stale header, now fail none of
150 seeds each, because the bound no longer depends on a clock. We removed them; unit tests still cover those rules.

## Wrong guesses

- I removed the entry node's stamp and wrote an upgrade step for it. An audit then ran a mixed fleet: the older owner saw the time 0,
  and emptied all 50 of its carts. The stamp is back, for older owners only.
- The first version of the refusal went on for 8 s after the store had corrected a date that was ahead, and for 90 s after one that
  was behind. Two audit checks failed. A date that matches the node's wall clock now needs no other confirmation.
- The failing simulator seed 16870 passed after that change, but only because its trace had changed. The
  [check was wrong](simulator.md), and its correction was tested with the older core.
