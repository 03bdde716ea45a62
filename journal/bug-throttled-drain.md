# Open: a drain on a throttled store can reach its deadline with a shard left

**Found by** `DrainScenarios.drainsBackToBackOnThrottledStore`, which is not in CI.

**Symptom.** The store allows 50 writes a second. The first of six drains ended with one ownership record that still named the
node, and service returned 8.6 s after the exit. The history had no violation.

| Commit | Fleets on the machine | Drains, in seconds | Records left |
| --- | --- | --- | --- |
| edfc010 | 5 | 38.6, 5.9, 3.2, 4.9, 4.1, 3.7 | 1 |
| 2b44c9e | 4 | 24.4, 4.5, 3.7, 3.9, 3.1, 3.6 | 0 |
| 83c3b02 | 4 | 17.0, 15.4, 4.5, 4.1, 5.3, 3.2 | 0 |

The second run was made for the comparison; no fix lies between the first two. Three runs do not show whether 83c3b02 differs.

**Cause.** Not established. The node's log shows that the store throttled its PUTs of ownership records, one for more than 10 s, and
that it changed its log writer repeatedly during the drain.

**Fix.** None. To try: give the PUT of an ownership record precedence over the fleet's other writes while the store throttles.
