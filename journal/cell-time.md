# The time that cell code sees

## Problem

Cell code sets alarms relative to `getCurrentTime()`, so a time that is behind empties a cart early. The store's `Date` is the only
time that nodes share, but a node knows only the last one that it has seen, and a header can be wrong. Four
[audit rounds](final-audit.md) in a row found a stale time. The simulator found only one case, because it has no wall clock.

## Options

Each row adds to the ones before it.

| Design | Largest lag that an audit reproduced |
| --- | --- |
| The entry node stamps a clock that follows jumps of the `Date` gradually | A whole suspension, for 90 s |
| The wall clock or a peer confirms a jump | 19 s, until the store's first response |
| The lease must be live by the wall clock too | 14 s, also after a plain store outage: the stamp preceded the wait for the lease |
| Only the owner stamps, after that wait | 1.5 s in those trials, but 20 s after two suspensions in a row |
| **Both stamp the raw `Date`; the gradual clock only decides whether to refuse** | See round 9 of the audit |

The first four tried to guess whether the store or the node was wrong, and each guess left a case open. A node cannot know, so it now
answers 503 `time_unavailable` to the methods that read the time, and serves all others. The price
is up to 90 s of refusals for those methods when clocks disagree.

## Wrong guesses

- I removed the entry node's stamp and wrote an upgrade step for it. An audit then ran a mixed fleet: the older owner saw the time 0,
  and emptied all 50 of its carts. The stamp is back, and also gives a suspended owner a second opinion.
- The first version of the refusal went on for 8 s after the store had corrected a date that was ahead, and for 90 s after one that
  was behind. Two audit checks failed. A date that matches the node's wall clock now needs no other confirmation.
- The failing simulator seed 16870 passed after that change, but only because its trace had changed. The
  [check was wrong](simulator.md), and its correction was tested with the older core.
