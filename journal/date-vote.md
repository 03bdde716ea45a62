# Checking the store's `Date` against the members' wall clocks

**Decision.** Statuses carry each node's wall clock. `StoreClock` widens its [interval](cell-time.md) to the median of those clocks, so an
alarm is due only once the `Date` and the median have both passed it. While the two differ by over 5 s, the `Date` is *disputed*, and cell code
gets no time. A node that is disputed while most of its peers are not is an *outlier*: it expires no idempotency record, enters the
state `wrong_date`, and gives its shards away. Fleets of one or two members got [their own rule](bugs/wakeups/small-fleet-date.md) later.

## Problem

Two nodes held 120 carts with an alarm in 300 s. A third node started behind a gateway whose `Date` was 600 s ahead, took its share of the
shards, and deleted about a quarter of the carts at once. `StoreClock` only noticed *jumps*: it accepted the first header, and any that lasted 90 s.
We had [called that impossible](known-bugs.md) to fix, because one node cannot tell a wrong store from its own wrong clock. A fleet can. With the vote, the same
processes lost 0 of 120 carts (1 run).

## Options

Only the last one was built. The others failed on paper.

| Option | Why not |
| --- | --- |
| Compare the `Date` with the node's own wall clock | One wrong wall clock would stop a node, and a gateway on the node's machine has the same error as that clock |
| Compare with the peers' `Date`s, which 60a4fa4 already sends | It misses a store that is wrong for all. And a peer's date stands still during a store outage |
| Correct the `Date` by the median, and serve on | Two of three nodes can share a machine, whose clock would then fire alarms early. The simulator has that fault |
| Every disputed node gives its shards away and expires nothing | A MinIO without NTP makes all nodes disputed at once. The fleet would be unready, and busy cells would fill with records and refuse commands, also in an application that never reads the time |
| Replace the rules for jumps by the vote | Fleets of one or two nodes, and those with nodes of 60a4fa4, still need them. So the vote only widens the interval, and confirms nothing |
| Only an outlier gives its shards away | Chosen. If all nodes see the same wrong `Date`, their stamps and horizons agree, so only the methods that read the time fail. Alarms whose handlers do not read it still fire, never early |

## Details that were easy to miss

- **A status can be arbitrarily old.** One that waited in a socket during a pause shows a clock that is behind. So only the response to
  this node's own request counts, as an offset from the monotonic clock with the round trip as its error. It stays valid while the peer is paused.
  A round trip of over 5 s is dropped, since it would agree with any date within it.
- **The wall clock must not carry a sample forward.** The rest of `StoreClock` spans both local clocks. Here a step of the wall clock would then make every
  sample agree with a gateway on the same machine, which steps with it.
- **A restart of a healthy peer leaves two members,** and the outlier would trust its `Date` again and take half of the shards. So a dispute
  lasts until the remaining peer's wall clock agrees.
- **A handoff passes the source's date on,** and the target refuses deadlines by it for 8 s. An outlier therefore sends the median instead. It
  also stamps records with at least the median, so that a lagging date makes no successor expire them early.
- **An outlier must not sample its horizon either.** My first version only returned 0 for it. After the gateway was corrected, the node took
  shards again and refused their commands, because the samples had made every deadline invalid.
- **Key files need the median even when all nodes see the same `Date`.** The horizon's monotonic window protects 170 s, not 24 hours. While they
  expired by the plain horizon, a store that was three days ahead for 10 minutes deleted all of them.
- **A node asks four peers a second,** so in a fleet of 600 a status is up to 150 s old. At first only the latest eight samples voted, which [was wrong](bugs/wakeups/date-vote-minority.md).
- **When the `Date` jumps for all,** each node is an outlier until it hears its peers' results. It waits 5 s before it gives shards away, except at its join.

## Tied votes

With an even number of voters, either middle clock used to confirm the `Date`. So a node that joined with a wrong `Date` and wall clock beside one
like it and two correct nodes took shards. Each node now retains the last median with which more than half of *all* members agreed, as an offset from
its monotonic clock. At a tie the middle clock closer to it wins. A node without one disputes its `Date`.

| Rejected on paper | Why |
| --- | --- |
| Every tie is a dispute | Two wrong nodes among four would take the time from the two correct ones |
| Peers that report a dispute abstain | If two nodes become wrong together, a correct one may notice first, abstain, and so hand them the majority |
| Retain any median | A joining node's first three samples can have a wrong majority |

The cost: a node with a correct `Date` that joins at a tie owns no shard until the tie ends. The rule replaces a disputed node's abstention.

## Tests

`WrongDateTest` has the fleets, and `StoreClockTest` the single rules. The simulator's fault `GATEWAY_DATE` starts a node with a wrong `Date`,
and excuses nothing while that node has two healthy peers. Its three mutations were detected by the 2nd, 5th and 5th focused seed. The Spin models have no clocks, and
no step of the ownership protocol has changed: an outlier leaves by ordinary handoffs.

The tests' `TestFleet` had wall clocks that showed 1970 beside a `Date` of 2027, and the fixture buckets shifted only the `Date`. Nothing
had compared the two before. Both now set the wall clock too.

## Independent check

A model that had not written the code read it, and ran fleets of 5, 15 and 60 nodes in virtual time. [Three cases broke](bugs/wakeups/date-vote-minority.md), all with
more than one wrong node. The earlier tests had at most four nodes, and the simulator's fault has one. By reading alone, it found no early expiry through the
stored samples: their ages are lower bounds, and an older lease only lowers the horizon.

## What remains

If the store and most wall clocks agree on a wrong time, nothing can tell. A fleet whose store is over 5 s from its nodes' clocks
served the store's time before, and now refuses the methods that read it until a clock is corrected.
