# Final audit

**Result.** Each round checked the promises on real processes and is recorded below, the latest last. The checklist of rounds 1 to
11 missed the lost writes and wrong answers that [the list of bugs](bugs.md) links to.

Language models that wrote none of the product checked its promises with real node processes, on one shared machine with the local
store. All verdicts are model-labelled. `bin/test-faults promises` repeats the new scenarios of round 12; the cell types, client, TCP
proxies and checker of the earlier rounds are not in this repository.

Each cell appends every effect to one list, with which the checker compares every response. Each of its 20 rules reported a
violation that was inserted into the real history, such as a lost write or a stale read, and so did the second round's other rules.

| Round | Commit | Checks | Failed |
| --- | --- | --- | --- |
| 1 | 87ecc4b; repeated at f498619, 10e62b1 and 3546bc3 | 62 | 1, and none in the repeats |
| 2 | 636bc23, with 246,302 attempts in checked histories | 250 | 5, of which one was the audit's error |
| 2 | 80b609f, with 233,444 | 251 | 4, from three causes |

Round 2 includes round 1. Up to six fleets shared six cores, and its new fleets ran without warm-up or optimizing compiler.

## Faults

Reads and writes also went straight to each paused or partitioned node. Promises 1 to 3 held under all of these faults.

| Fault | Result |
| --- | --- |
| A deploy, a rollback, SIGKILL of one and of all nodes, pauses of 1.5-23 s, 20% lost store responses, a store outage of 12 s | Service within 10 s after each |
| Cut from peers: both ways, each direction of bytes and of connections, two nodes from three | Takeover in 8.6-11.4 s; the node rejoins, and no other loses its lease |
| One blocked link; connection resets every 300 ms | No other node loses its lease |
| Cut from the store: both ways, responses only, or requests delayed until after the takeover | Takeover in 7.0-8.8 s, and **once 10.6 s** |
| Cut from both, alone or together with the witness | Takeover within 11 s |
| A monotonic clock that stops, jumps 1 h, or runs at 0.6, 0.85 or 10 times | Answers within 10 s at 0.85, but **12.7 s at 0.6** |
| A `Date` that is a day ahead, a day behind or stopped for 23 s, with a partition | Keys deduplicate; alarms are up to 37 s early, as documented |
| A `Date` that is 1 h ahead for 200 s | **Requests stayed refused after the correction**; see below |
| Deleted, truncated and bit-flipped ownership records, layers, leases, roll-ups, large records and segments of a crashed fleet | The latest state or `data_corrupt` with the key; `doctor` names it; restoring it restores the cells |
| A deleted lease, and damaged records and layers, of a running fleet | Drains end; every cell returns once the objects are restored |
| Deploys and crashes with state at 0.9 and 2 times the memory limit | Balancing returns no shard, and ends within 7 s of the last join |
| Five back-to-back drains at 50 and at 25 store writes/s | Each under 5 s, with no range load and no lost lease |
| A bucket of d154ebd; a fleet mixed with it, under crashes and partitions; a rollback to it | Every write and idempotency record is kept |

## Promises

| Promise | Verdict |
| --- | --- |
| 1-3: durable writes, one order, fresh reads, no write by a former owner | Hold |
| 4: an answer within 10 s | Holds, at most 9.3 s, unless the entry node is paused or its clock is slow |
| 5: a drain takes under 40 s; ready only with a live lease | Holds; without the store, the exit takes 39 s |
| 409, 429, 500 and 503 are never applied; a repeat within 2 minutes is not applied; another body gets 422 | Holds |
| Alarms and messages take effect once, in order and not early; a rejecting handler rolls back | Holds |
| A handler that loops or overflows the stack, and 3,000 failing alarms, block nothing else | Holds since f498619; a loop delays requests by 3-4 s, and **once 5.3 s** |
| A deleted cell reads as new, and its bytes leave within about 10 minutes | Holds; 514-521 s at the worst phase, with a crash and a deploy |
| Stored fields survive an upgrade and a rollback; `method_unavailable` during a deploy | Holds |
| The limits on ids, keys, headers, bodies, cells, results, alarms, writes, call time, queue time, pipelining, requests and bytes in progress, idempotency records and connection times | Hold |
| Resident state stays within `--memory-limit` | **104% in 1 of 3,909 samples** |
| The gate for K = 1, 2, 3; `rollout`'s order, concurrency, rollback and four stop conditions | Holds |
| TLS, tokens, no token in a log; answers after a wall clock step; `inspect` of a crashed fleet; `doctor` | Hold |
| Latency and cost; over five nodes; the limits on waiting command count, load wait, workers, allocation and the accept backlog; `--gate-timeout`; certificate renewal; peer authentication; `dev`, the Java client, the test kit, metrics, the dashboard and deployment files | Not audited |

Two documented exceptions were reproduced, which also shows that the audit detects real violations:

- With the clocks of an owner and its witness both stopped and the pair cut off, 264 and 287 reads were stale. None was with
  `--read-check bucket`.
- After deletion of a crashed fleet's 60 newest segments, 46 and 58 of 120 cells lost acknowledged state, and `doctor` passed.

## Findings

- **A `Date` that moved back made owners refuse every request until it had caught up**, while `/readyz` answered 200. A step back
  of 60 s was enough. With e30b6c5, service returned after 177 s. Only that check was repeated, at c01945c.
- The manual required only that the entry node's clock advances, and said that a node which reaches half of its peers keeps its
  shards, although it releases them if they cannot reach it. Both sentences are corrected.
- The takeover of 10.6 s and the delay of 5.3 s missed the audit's bounds of 10 and 5 s at 636bc23. Nodes logged a shortage of CPU
  during the first. The next run had fewer fleets at once and met both; the product was not changed for them.
- Four checks of round 2 were wrong and were replaced: two ended a partition before any takeover, one counted the records of split
  shards as owned, and one used a throttle of 150 writes/s that the fleet never reached.
- **Alarms starved behind 1,024 failing ones in a cell that keeps sending messages.** In 30 s, 0 and 7 of 300 fired; the rest did once
  the messages stopped. `WakeupScheduler` dropped its position in the due alarms after any progress, and an outbox step is progress.
  With f498619, 281 fired within the 30 s. Every check that was run, except deletion, was repeated there and at 10e62b1, and passed.
- The manual omitted four behaviors, and now states them: the close after `clock_step`, that the gate ignores drained nodes, 429
  behind a command that waited 3 s, and balancing of an overloaded node during a deploy. Round 1's first checks of the
  first two assumed otherwise and failed. They were replaced with the checks above.

Reading the changes since 25c59c1 in `membership`, `placement`, `witness`, `recovery` and `StoreClock` found no safety bug. Leases
from peers lack logs or roll-ups, but every recovery reads the lease from the bucket. A late witness answer releases only requests
that preceded its check. `LateObjectSweeper` deletes no segment above a log's floor, so it keeps the seals.

## Changed tests

Each was compared with its predecessor by reading.

| Change | Verdict |
| --- | --- |
| `ZombieScenarios.survivesWrongWallClock` (247c65d) | Stricter: a dropped connection is no longer excused |
| `OperatorCommandsIT` (d763e6e) | As strict: `doctor` must name exactly the damaged objects, and at least three. Unreferenced objects are no longer damaged |
| `bench`'s checker (0e07b99) | Stricter in both rules. As before, a remote node whose probe times out is excused from the 10 s deadline |
| The simulator's `Date` excuses (0a10a4c) | Stricter for every fault that it draws. The new excuse for a `Date` that is ahead for over 90 s is wider, but no such fault lasts over 60 s |
| `EventLoopStallTest` (978d9f8) | As strict: the second request still must not run, and a clock step must now get 503 |

## Round 3

One run of round 2's checks at 2c549bf, on 12 cores of the shared machine: **249 of 250 passed**, with 215,246 recorded attempts.
The failure was the audit's own. An inserted violation delayed a cell's last write, which breaks no order; on a cell with later
writes, the checker reports it. The deadline at a clock rate of 0.6 is no longer checked, because the manual now excludes that rate.
Reading the changes since d154ebd found nothing that loses data or gives a wrong answer. No later commit was run.

| Finding at 2c549bf | State at a78c979, by reading |
| --- | --- |
| **The simulator missed `expire-key-without-clock` in 3,000 seeds**, and had not detected `expire-key-without-date` after 130 s. `ExpiryHorizon` now ends the incarnation, which masks both. With that disabled too, seeds 24 and 11 detect them | Open |
| `simulator/mutate` aborted, because the text of `read-without-sealing` matched twice. Ten other mutations were run, and detected | Fixed |
| **Readiness waits up to 8 s for the restore, so each deadline of 10 s from readiness allowed 18 s from the join**: seven callers of `restartFleet`, and the recovery of the two large cells from the loss of all nodes | They count from the last join. The simulator's `Convergence` still counts from readiness |
| The cold start scenario sends no request while no node is ready, so its restore begins without load. Clients that ignore `/readyz` are not tested | Open |
| A rejoining node fenced its predecessor only after the restore. Alone, it served after 5.2-5.4 s of virtual time instead of 1.6-2.0 s | Fixed |
| The manual gave load shedding a period of 300 ms instead of 200 ms | Fixed |

No assertion or invariant was loosened in its text. Restarts of a whole fleet, one run each, met the 10 s from the join too:

| Seconds to service | From process start | From the last `Joined as` | From readiness |
| --- | --- | --- | --- |
| The audit: SIGKILL to five nodes | 12.8 | 4.1 | 0.3 |
| `DrainScenarios`: cold start with 28,000 cells | 11.4 | 6.6 | 0.9 |
| `CrashScenarios`: SIGKILL to six nodes | 8.3 | 3.8 | 0.4 |
| `CrashScenarios`: the cell with 100,000 writes | 7.7 | 3.8 | 0.1 |

## Round 4

One run at d533e15, on 12 cores of the shared machine: **247 of 250 checks passed**. No history violated a rule, in 216,148 attempts.
The audit had one change: the inserted write-order violation now delays a write that has a successor in its cell.

| Failed check | Diagnosis |
| --- | --- |
| Requests beside a looping handler are served: **1 of 252 got 429** | The manual. The preceding command had waited 3 s, a limit in `http-api.md`, but `writing-cells.md` mentions only a delay |
| That cell runs 84 alarms: it ran 83 | The same 429. Each of the 83 accepted writes had its alarm |
| Resident state stays within `--memory-limit`: **100.3% in 1 of 1,726 samples** | The check. The manual allows a brief excess |

At a fill of 0.9, the last shard moved 26.7 s after the last join, against the audit's bound of 30 s and round 2's 7 s.

Reading the changes since 2c549bf found nothing that loses data, gives a wrong answer or delays readiness by more than the documented
8 s. These findings are open at d533e15, and none was reproduced:

- `OrphanScanner` leaves ownerless shards to stalled, lapsed and isolated peers too. Each can delay a claim by a turn of 1.2 s or more.
- `HandoffReceiver` also ignores the date of a current notice if the shard was activated from the bucket first, as after a lost notice.
- While the store's `Date` is stopped, `DeletionQueue` repeats no delete and keeps one more entry per flush, without a bound.

| Changed test | Compared with d154ebd |
| --- | --- |
| Four definitions in `simulator/mutations.txt` | As strict. All four were run and detected, by seed 75 at the latest, which closes round 3's first finding |
| The deadlines in `FleetScenario` and `CrashScenarios`, by reading | As strict. A rejoin would restart the 10 s, but a healthy node's lost lease fails the scenario |
| The cold start under load, by reading | **A lighter workload**: no request is sent until a node is ready, and readiness now waits for the peers' restores too |

## Round 5

One run at 8d3a39b, on 14 cores of the shared machine: **329 of 336 checks passed**. No command that got 503 or 429 was applied.
The 86 new checks cover five HTTP clients that race with a stop, also over TLS and a delaying proxy; fleet restarts with clients
that ignore `/readyz`; overload; slow receivers; and a hot shard. As a control, d154ebd failed 22 of 42 stop and restart checks.

| Failed checks | Diagnosis |
| --- | --- |
| 5: a command that races with a stop has a known outcome | **Python's `http.client` lost 7 of 620 connections, and Node's `http.Agent` 1.** They miss the unsolicited 503, as the manual now says. None of these commands ran. curl, `fetch` and the JDK client lost none |
| 1: three alarms were missing from a history | Probably the audit: it read them 1-2.5 s after setting them for 2 s later. That fleet was gone, so this is unproven. It now waits for them |
| 1: a hot shard moves at most three times | **It moved four times**, the last by balancing, which the documented limit does not cover. It never returned |

An earlier run at ff8310c passed 312 of 316. Two failures were Python's, and in one a node got a stop signal of unknown origin. The
fourth is open: **repeating a finished `rollout` can exit with 1**, because without an old node its baseline error rate is 0%.
Two new checks were wrong at first, and were corrected: one expected known outcomes after SIGKILL or a pause, and one did not allow
for curl repeating a request by itself.

At 587413a, only the parts for clocks, restarts, overload, slow receivers and handlers were run: 99 of 99 checks passed.

Reading the changes since 58a801b found nothing that loses data or gives a wrong answer. A rejoining process takes the cell time of
any one peer, so it can adopt a short `Date` error in full; that was not reproduced. Changed tests are as strict, except that two
cases of `LoadShedderTest` need later timers, because the limit was widened; a new case covers the former delay.

## Round 6

One run of round 5's unchanged checks at b69c241, on 16 cores of the shared machine: **329 of 336 passed**. No history violated a
rule, in 332,468 attempts. No later commit was run.

| Failed checks | Diagnosis |
| --- | --- |
| 6: a command that races with a stop has a known outcome | Not promised. **Python's `http.client` lost the connection for 11 of 620 commands, and Node's `http.Agent` for 7.** None ran. The manual says to treat that as a 504, although `check` counts a running node's lost connection against promise 4 |
| 1: no shard moves 30 s after the last join, at a fill of 0.9 | A minor defect. **One moved after 35.4 s**, to a node at 80% of its limit, probably once it fitted. No shard returned. 9f446f2 adds hysteresis for this |

Against a mock server, Python read the 503 in 0 of 20 attempts with the product's linger of 50 ms, and in 20 with 1 s; it sent
200 ms after the 503. Node's agent discards a response on an idle connection, so no linger helps it.

The hot shard moved once. Round 5's fourth move broke no promise: the limit of three applies only to offloading, not to balancing.

Reading b0bdb79 and the changes since 587413a found no lost write and no hang. These findings were reproduced at b69c241:

- **Cell time is wrong just after one node's suspension.** After 35 s with a stopped monotonic clock, 18-30 commands that entered
  there before its rejoin were acknowledged with a time 34 s behind, in each of three trials. Alarms for 25 s later fired after
  55-217 ms. The deadline comes from `StoreClock`, which is current before `CellClock` is. SIGSTOP alone did not cause it.
- After a suspension of all nodes, the documented lag also makes such alarms early: one for 60 s later fired after 23 s.
- `rollout` still uses a baseline error rate of 0% if its only remaining node is stopped. It exited with 1 without starting it.

The first attempt to reproduce these gave four fleets the same ports, and was discarded.

## Round 7

One run of the unchanged checks at 93ea88f, on 14 cores of the shared machine: **331 of 336 passed**. No history violated a rule, in
330,176 attempts. All five failures are the race with a stop, which promise 4 now excludes: **Python's `http.client` lost the
connection for 26 of 620 commands, and Node's `http.Agent` for 1.** None ran. No later commit was run.

| Round 6's finding | At 93ea88f |
| --- | --- |
| A late move at a fill of 0.9 | The last move came after 5.2 s, in one run |
| Cell time after one node's suspension | No stale time in three trials. With its wall clock stopped too, the lag was at most 3.9 s |
| Early alarms after a suspension of all nodes | An alarm for 60 s later fired after 59.3 s. That trial waits 3 s after the resume; see below |
| `rollout` with a stopped last node | It runs the restart command |

Reading the changes since b69c241 found no lost write and no hang. These findings were reproduced at 93ea88f, the first three with a
fleet of one node. None affects promises 1 to 5, but the first four contradict that commit's manual.

- **After a suspension of all nodes, cell time is behind until the store's first response**, even with a correct wall clock. After
  18 s, 12-17 commands got a time 19 s behind in each of three trials. After 35 s, that happened in one of three, and an alarm for
  25 s later fired after 200 ms. SIGSTOP alone did not cause it.
- **The lag persists if the store is unreachable for 2.5 s after the resume**, and an older response arrives first: `CellClock`
  accepts the wall clock's step for only 2 s. All 300 commands of one trial were 72 s behind.
- **A short `Date` error is now believed in full if the wall clock jumps with it.** With both a day ahead for 5 s, an alarm for 12 h
  later fired after 0.7 s. With the `Date` alone, it did not fire.
- `getCurrentTime()` is no longer always the time of entry: a forwarded request that waited 5.8 s got a time 2.6 s after it was sent.
- `rollout` still uses a baseline error rate of 0% if its only old node is drained, and exits with 1.

The owner's correction of a forwarded time came without a test, and the simulator has no wall clock.

## Round 8

One run of the unchanged checks at c0b264a, on 14 cores of the shared machine: **329 of 336 passed**. No history violated a rule, in
342,632 attempts. No later commit was run.

| Failed checks | Diagnosis |
| --- | --- |
| 6: a command that races with a stop has a known outcome | Not promised. **Python's `http.client` lost the connection for 17 of 620 commands, and Node's `http.Agent` for 5.** None ran |
| 1: the negative control must record stale reads | It recorded none. It stops only monotonic clocks, and `CellAccess` now checks the wall clock too. A separate run that also stopped the wall clocks recorded 290, and none with `--read-check bucket` |

| Round 7's finding | At c0b264a |
| --- | --- |
| Cell time just after a suspension of all nodes | No stale time after 18 s or 35 s, in three trials each. **Open for shorter ones**; see below |
| The lag if the store is unreachable after the resume | No stale time in 300 commands, in one trial |
| A `Date` error with the same wall clock step | Unchanged, and now documented |
| A time later than the request's entry | Unchanged, and now documented |
| `rollout` with a drained old node | It runs the restart command. The fix has no test |

Reading c0b264a found no lost write and no hang. These findings were reproduced, and affect none of promises 1 to 5:

- **`getCurrentTime()` can precede the request's arrival by up to about 15 s**, contrary to the manual. `Router` sets the time before
  the request waits for a lease renewal, and only its deadline bounds the error. After a suspension, SIGSTOP or store outage of 12 s
  for all nodes, 8-203 commands got a time 10-14 s behind in each of ten trials. Alarms for 25 s later fired after 11.5-13.5 s.
- A wall clock step of 5 s forwards delays that node's requests until its next renewal, by up to 1.04 s in three trials.

The changed tests are as strict, and both fail with the previous core. Seed 1 detects the changed mutation, `skip-own-grant`.

## Round 9

### At bf0b116

This audit found no error in 157,518 results that it compared with a model, 40,000 alarms, 5,626 checkouts and a certificate
rotation. It judged the simulator's former check of late erasure [wrong](simulator.md). It added 12 checks of cell time, and replaced
the negative control with one that also stops the wall clocks. Round 8's lag of 15 s was fixed. It reproduced three findings:

| Finding at bf0b116 | At d1ce111 |
| --- | --- |
| **Data loss in a fleet with d154ebd, without any fault.** The entry node no longer set the time, so the older owner ran commands with the time 0. All 50 of its carts expired at once | Fixed: all 100 carts were intact |
| After two suspensions of a lone node for 20 s, with no store in between, all 261 commands got a time 20 s behind | Fixed: 503, then a correct time |
| After both clocks of one node stopped for 3-5 s, the first 2-13 requests got a time 4.4-6.0 s behind; the bound is 4 s | Unchanged (5-15 requests, up to 6.1 s), and now documented |

### At d1ce111

One run of those checks, unchanged, on 14 cores of the shared machine: **344 of 348 passed**. No history violated a rule, in 361,840
attempts. All 3,100 commands that raced with a stop had a known outcome, also with Python's and Node's clients.

All four failures are **a loss of availability from the new 503 `time_unavailable`**. The audit's commands read the time, and each
`Date` error lasted 23 s.

| Failed checks | Diagnosis |
| --- | --- |
| 1: service within 10 s after a `Date` that was ahead | It took 10.6 s, against 0.1-0.2 s in earlier rounds. `StoreClock` keeps the wrong date for about 8 s more |
| 2: the same after a `Date` that was behind or stopped | It took over 30 s and 18.3 s. `CellClock` treats the correction as a `Date` that is ahead |
| 1: keys deduplicate across a stopped `Date` | The refusals after the previous error outlasted 40 s of retries, so 8 commands had no first result to compare. None was applied twice |

All nodes were also suspended with both clocks stopped, once for each duration. No command that got `time_unavailable` and was read
back had been applied, and methods that do not read the time were served throughout.

| Suspension | Requests with the earlier time, all in the first 0.1 s | Their alarms for 30 s later fired after | Only correct times after |
| --- | --- | --- | --- |
| 12 s, three nodes | 2 | 18 s | 4 s |
| 75 s, three nodes | 4 | 13 s | 49 s |
| 130 s, one node | 2 | 11 s | 80 s |

Reading the changes since da1965a found no lost write and no hang. `time_unavailable` did not occur without a clock fault, also with
store responses delayed by 3.5-14 s and with 170 s of random pauses. These findings were reproduced, and affect none of promises 1 to 5:

- **The refusals do not end while nodes see different dates**, contrary to the manual's 90 s. With one node's `Date` 10 s ahead,
  requests that entered there were refused throughout a trial of 150 s.
- After a `Date` that was 1 h behind for 45 s, the refusals lasted for 98 s. The manual does not mention that cause.
- A short error still gives cell code a time that is ahead: a `Date` 60 s ahead was believed after 33 s.

### At a1d5379

That commit accepts a `Date` that matches the wall clock, and documents the first two findings. Only the checks of wrong dates and of
cell time were repeated: **all 27 passed**, including those four. Service returned 0.1-0.8 s after each correction, and no refusal
followed the `Date` that was 1 h behind. The suspensions and the other two findings behaved as before. No later commit was run.

By reading only: after a suspension of both clocks, an older response that follows a newer one matches the stopped wall clock. Cell
code then gets the earlier time until the next response.

## Round 10

### At 2caa1f2

One run of the unchanged checks, on 14 cores of the shared machine: **346 of 348 passed**. No history violated a rule, in 333,707
attempts. Reading the changes since d1ce111 found no lost write and no hang.

| Failed check | Diagnosis |
| --- | --- |
| A wrong token gets 401 during an overload | **9 of 60 got 429**, because 0384349 refused before the token check. 1e4cb65 fixes the order, and passed the 9 overload checks. That run had idle cores, so its sweep may never have been starved |
| A hot shard leaves a slow owner | **It never moved**, although its owner was paused for 60 of every 85 ms. The median round trip was only 3.1 ms, against 1.1 ms. The owner counted as slow after 10.3 s, and the documented rule needs that within 10 s. The slowest recorded request took 234 ms |

By reading only: above about 2,000 requests/s, one pause between two inputs while the sweep is overdue counts as starvation. The rest
of that pass over the sockets gets 429.

### The replaced overload scenario

The audit recomputed the raw data of [the overload runs](overload.md), and judged a2042ee.

- **The former scenario was wrong on those VMs.** Within a VM, the capacity was proportional to the core's speed (exponent 1.04,
  correlation 0.85). Over all variants, 22 of 86 runs failed when the core slowed by over 10%, and 10 of 192 at a steady speed.
- **The replacement is as strict at twice the capacity.** Its limits are the same, and so is its load at a constant speed. In 76 runs,
  its load averaged 0.99 of the former one. A separate probe put it at 1.5-2.5 times the measured capacity, with a median of 2.0.
- **It can fail**, as the table shows for one run each on the shared machine.
- **It does not explain every failure.** With the current admission limit, on builds before 0384349, it passed 73 of 76 runs, half of
  them with an earlier probe. Two failures had a refusal p99 of 1.4 and 1.8 s. On the VM of constant speed, the nodes served 54% and 49%.
- Both scenarios often understate the capacity, and then offer less than twice. The overloaded nodes served more than that capacity in
  22 of 76 runs of the replacement, and in 144 of 395 of the former one.

| Build | Failed checks | Share of the capacity served | Refusal p99, ms |
| --- | --- | --- | --- |
| 2caa1f2 | 0 | 66% | 431 |
| Without the admission limits for a shortage of CPU | 4 | 40% | 2,463 |
| With 100 µs more per refusal | 3 | 21% | 1,671 |

## Round 11

### At 1e4cb65

One run of the unchanged checks, on 14 cores of the shared machine: **347 of 348 passed**. No history violated a rule, in 339,855
attempts. Reading that commit found no fault. All 60 requests with a wrong token got 401 during the overload, but the run does not
record whether the sweep was starved, and the commit adds no test.

| Failed check | Diagnosis |
| --- | --- |
| A hot shard leaves a slow owner | **It never moved, as in round 10.** The owner counted as slow only after 18-19 s, with a median round trip of 3.1 ms against 1.0 ms, and the documented rule needs that within 10 s. No lease was lost, and the slowest recorded request took 235 ms |

**The detection of short pauses is unreliable**, which affects none of promises 1 to 5. By reading, a heartbeat that becomes due during
a pause starts after it, so its round trip omits the pause. The median of an owner that is paused for 60 of every 85 ms then stays near
the required 2 ms above that of its peers. Adding the heartbeat timer's lag to each sample might correct that, and was not tried.

The shard moved in all six runs before round 10, and in the last four of them the owner counted as slow after 3-6 s. Placement and the
detector have not changed since the last of those. The builds were not compared, so an indirect effect of other changes is not excluded.

## Round 12

**20 of 21 runs passed, and none lost a write or gave a wrong answer.** They cover 16 scenarios, of which nine are new, at commits from
e4edd53 to 0731003, on a shared machine with a load average of up to 100. The passing runs checked 626,102 operations, and 158,244 answers
and 41,202 reads of the new ledger cell. `LedgerHistoryTest` shows that its checker reports 11 inserted violations.

| Scenarios | Runs | Failed |
| --- | --- | --- |
| An upgrade from 9fe86a9 with crashes and pauses; a rollback halfway; its crashed bucket and a full rollback. Each before and after 594984a | 6 | 0 |
| Short pauses and partitions, with 12 takeovers by vote; large writes | 3 | 0 |
| A node on a copied bucket; 1,379 gateway pages; a refused schema | 4 | 0 |
| The existing pauses of 1-12 s, and the suspension of an owner with its log's writer | 6 | 0 |
| Alarms during a rollback that removes their cell type | 2 | **1** |

The failure was the test's. Its rollback also added a cell type, which the schema check rightly refuses as a rename. It now only
removes one, with the same assertions.

Reading the changes since 9fe86a9 to the log, takeover, checkpoint, handoff, idempotency, S3 response and client code found no lost
write. Two findings were not reproduced:

- A node of 9fe86a9 takes a recovery result with references for damaged. It can meet one after a rollback during an unfinished recovery.
- The Java client reports a proxy's own status 200 as a success at version -1, because it does not require `Cell-Version`.

Not audited: the new time bounds, the exhaustion of result and backlog budgets, damaged objects, and the placement and rollout
changes after 055ede8. The large writes do not assert that a transfer was spilled. The rest of `promises` was not run.

| Changed test | Verdict |
| --- | --- |
| `markAffectedProcesses` | Wider, as majority votes require. Tightened: a process without an incarnation no longer counts towards the larger side |
| `ExactlyOnce`, `RealTimeOrder` | Stricter, except that a replay counts from its first attempt. Tightened: replays have equal bodies, and a query is never a replay. With all three changes, 400 seeds pass |
| `DateErrors` | Stricter for a short error: 15 s instead of 300 s. Wider for a process that cannot verify the date, as documented |
| The purge check | **Weaker, as is the promise**: a replayed acknowledged PUT is exempt. Seeds 3 and 1 detect `delete-only-once` and `keep-late-objects` |
| `bench`: status 421, abandoned attempts | **Too wide**: 421 was legal for ever after one stop, and any abandoned attempt counted as answered. Now 30 s, and only beside a reply |
| `PeerRequestFuzzTest` | **Its four cases of extreme shard ids had become vacuous**, because a request without a sender is refused. Fixed |
| `StoreClockTest`, `RestartTest`, `ExpiryHorizonTest`, `DeletionQueueTest`, `UpgradeTest` | As strict or stricter |
| `WakeupSchedulerTest` | As strict for the scheduler. Its alarm counts from the earliest time, so it does not bound the delay that cell code sees |
| `S3ObjectStoreTest` | Stricter, except that no timeout covers endless empty pages with distinct tokens |
| Safety assertions and deadlines | The limits are unchanged. **CI no longer fails on a deadline or a healthy node's lost lease.** It also ignored a connection that a running node dropped, which fails again |
| `CellCodeScenarios`, `ZombieScenarios` | As strict for the intended 413 and the faster takeover. No scenario asserts any more that a very short pause keeps the lease |

## Round 13

A model that wrote none of the code ran `bin/test-faults promises` at `c12cfaa`. The 26 histories, of 849,789 operations, had no lost
write, wrong answer or missed deadline. One scenario, `keepsOneOrderThroughShortPartitions`, failed because the relay could not
bind its port again after the fleet was killed, so its checks of the ledger, alarms and messages did not run. The probable cause is
that `RelayNetwork.detachNode` returns before the socket is released. A test reproduced that later, and the relay now waits for the port.

## Round 14

**No run lost a write or gave a wrong answer, and 8 of 23 failed for other reasons.** This round tests what changed after 78c5134c, at
commits from a6f74c19 to 61b19ef1. Its histories have 1,968,759 operations. `bin/test-faults promises` includes its nine new scenarios.

| Scenarios | Runs | Failed |
| --- | --- | --- |
| The log's writer and its standby are paused or killed, in turn and together; an owner dies with batches in two or three logs | 4 | 1 |
| Such faults during an upgrade from 9fe86a9 and a rollback to it | 3 | 1 |
| Concurrent duplicates on a hot cell, a third of which read the time, through a deploy and crashes | 2 | 1 |
| Backups during deploys and crashes, of a crashed fleet, and paused until the nodes revoke them. A staging node on each of 34 copies conserved the money | 7 | 1 |
| The existing `BackupScenarios`, which also kills a backup | 2 | 1 |
| Repeated restores of a cell under writes, retries, pauses and crashes | 2 | 1 |
| The evacuation of a log's writer that is paused for 60 of every 85 ms | 3 | 2 |

With nodes that pause no message, both copies of a further run had wrong sums, so that check can fail. Only the last seven copies were
taken with the slow backup requests that this needs.

The first six failures came while seven fleets shared 18 cores with other work, at a load average of about 80. Four of those runs ended
before their final checks of ledgers or copies. All six passed at a load average of 40-60.

| Failure | Diagnosis |
| --- | --- |
| A backup and a restore ended with "unavailable after 3 s of retries" or 4 s | **Fixed.** One attempt in a cold process exceeded the timeout for a store that has never answered. It now takes three, and throttling counts as an answer |
| Service took 11-20 s after a crash, in four runs | Nodes lacked CPU time, and so timed out each other's calls and sealed live logs. With less load it took at most 5.4 s |
| A client gave up after 60 s, in two of those runs | The whole fleet was down for most of that time. One scenario was wrong to back up a crashed fleet while clients waited, and now stops them first |
| No evacuation with 4 nodes | The scenario was wrong: a fleet below 10 nodes evacuates none |
| No evacuation with 10 nodes | A healthy writer counted as slow and was the only node to be evacuated. The scenario passed after 26a7f55d. **Among more slow nodes than may be evacuated, the incarnation still decides, not the slowness** |

Reading the changes to the log, command evaluation, the date check, backup and restore found no safety fault. The runbook named the
wrong object for a backup's write permission. Not tested on real processes: `export` beyond `BackupScenarios`, wrong clocks together
with the date check, several shared logs, and a backup to another store.

| Changed test or mutation | Verdict |
| --- | --- |
| `seal-below-floor` | **Narrower.** It covers the takeover's shortcut (4 of 94 seeds), but nothing covered a listed log any more. The old one still fails 3 of 94, and is back as `seal-listed-log-below-floor`, with a case in `LogSealerTest` |
| `release-before-roll-up`, `confirm-refused-barrier`, `use-log-before-lease`, `acknowledge-across-gap` | As strict: 3 detections took 3, 3, 8 and 22 seeds. None covered the standby log, so `drop-standby-before-roll-up` is new (3 of 270) |
| `use-stale-speculation`, `admit-fenced-barrier`, `join-running-barrier` | As strict: 41, 5 and 27 seeds |
| Three removed mutations of the clock, and `spill-without-purge-date` | Each fails a unit test when applied |
| `SlownessDetectorTest` | **Weaker, as is the detector**: four pauses must last 90 ms instead of 60. A new row requires five of 60 ms |
| `HttpServerStopTest`, `NodeServerTest` | **The large body that arrives separately was lost**, and is back. Otherwise stricter: 200 where 503 was allowed |
| `DateErrors`, `StoreClockTest`, `ResultBudgetTest`, `OperatorCommandsIT`, `RolloutCommandTest`, `CellApiTest` | As strict or stricter |
| `LoadShedderTest`, `SweepLagTest`, `ErrorRateCheckTest` | Removed with their classes, whose successors have tests |
| `CellLimitsTest`, `IsolationTest`, `S3ApiTest`, `FleetClientTest` | They follow an intended change of a code, a count or a header |
| The pinned seeds of `SimulationTest` | Replaced by a mutation and a case in `TransferBuilderTest` |

## Round 15

**No run lost a write or gave a wrong answer, and 5 of 59 missed a deadline on a saturated machine.** A model that wrote none of the
code ran and judged this round. Its histories have 3,794,886 operations. The runs shared 24 cores, with 6-8% steal on average.

| Commit | Scenarios | Load average | Runs | Failed | Operations |
| --- | --- | --- | --- | --- | --- |
| 38b767e | `bin/test-faults promises`, four fleets at once | 40-85 | 36 | **5** | 2,046,117 |
| 38b767e | The six new scenarios, beside that run | 60-85 | 6 | 0 | 721,903 |
| 6349eab | Those five, once more; the hot cell, cell code, six zombie scenarios and four new ones. Three fleets at once | 15-45 | 17 | 0 | 1,026,866 |

| Failure | Diagnosis |
| --- | --- |
| All five: service took 10.2-17.7 s from the last join, after every node was killed | Every shard was claimed after 4.0-5.9 s, and no node grew its heap. The cold nodes then answered 429 `overloaded` while the clients' retries arrived. In the second run it took 2.5-4.8 s, but both the load and the commit differed |
| One of them, `keepsOneOrderThroughShortPartitions`, also had 305 late or lost responses | The test's JVM, which holds every fleet's clients and the relay, had used all 20,000 file descriptors for 3 s. All 110 timeouts began in that interval. The scenario ended before its checks of ledgers, alarms and messages |

### New scenarios

| Scenario | Result |
| --- | --- |
| SIGTERM, SIGKILL, a pause and the loss of all peers, each while a joining node grows its heap | Exit after 3 s. **Service took 9.7 and 11.0 s after the loss of all peers**, which the scenario only records |
| Wall clocks 1 h ahead and behind, and monotonic clocks at ten times the rate, with a crash and a pause | No early or repeated alarm. Each of 3,297 times was after its request's start, and at most 2.6 s ahead |
| Up to three busy logs, whose writers are paused and killed | Every version is as expected. One of eight samples found only one busy log |
| Exports of a running fleet, through a deploy and crashes | All seven had every acknowledged write |
| A backup during a crash, to a second store that fails 10% of requests and drops 10% of responses, and back | The copy conserved the money |
| Two full nodes, a third, and at once two deploys | Drains returned 9 shards, and balancing none. The deploys moved each cell 1.34 and 1.64 times, and nothing moved 30 s later |

The first version of the last scenario passed too, but deployed before balancing had begun. It now waits 20 s, and has half the state.

**A benchmark's slow pause is probably the report's error.** One run gave 8.2 s and 224 `connection_lost` at healthy entry nodes for
`pause:8s`. A fault's window lasts 25 s, and counts the node of a later fault as healthy. `pause:8s,lose:8s` reproduced the figures,
with 8.3 s and 258, while a lone pause in the same run had 1.5 s and none. The original history was not available.

### Promises and their checks

| Promise | Check with recorded clients, on real processes |
| --- | --- |
| 1 to 3 | Every scenario's history and read-back; `CrashScenarios`, `SharedLogScenarios`, `TakeoverScenarios`, `ZombieScenarios` |
| 4 and 5 | The history's rules for deadlines, refusals and readiness; `DrainScenarios` reads the ownership records |
| No restore storm; no zombie; no ping-pong | `drainsBackToBackOnThrottledStore`; `ZombieScenarios`; `MemoryScenarios` |
| Idempotency, alarms, messages, time, erasure | `LedgerClients`, `AlarmClients`, `MessagingScenarios`, `ClockScenarios`, `DeletionScenarios` |
| Backup, restore, export, copies | `BackupScenarios`, `StagingScenarios`, `CopyScenarios` |
| Upgrades, schemas, gateways, damage, overload, defective cells | The scenario class of each |
| **None** | A wrong `Date` of the store, which only the simulator has; a clock at 80% of the true speed; a drain without the store; `rollout --surge`; a slow link; a real load balancer |

Not run in this round: the scenarios outside `promises`, among them the throttled drains, the two larger memory fleets, damage,
erasure, overload and MinIO. Nor was a fleet above ten nodes, so the longer interval of `BucketBarrier` has only its unit test.

### Review

Reading the product changes since 61b19ef found no safety fault. A drain's return adds no move, so it cannot cause ping-pong, but the
benchmark counts it as forced and not among the returned shards. These findings concern the heap's growth:

- SIGTERM does not cancel it, and a lone survivor recovers no cell until it ends. Each can cost up to 10 s.
- With G1, 256 MiB and 64 processors, the allocation alone ended in `OutOfMemoryError` in 1 of 3 runs, and in 0 of 10 after f486863.
  ZGC passed all 18 runs with 128-512 MiB.
- G1 returns the memory in the final collection, so with it the step only costs time.

| Changed test | Verdict |
| --- | --- |
| `PlacementPolicyTest`, "no return" | **Weaker, as is the policy**: its former input now returns the shard. Three rows fix the new boundary |
| `conservesMoneyInBackupsDuringDeploy` (0c21ce2) | **Weaker, which round 14 does not say**: two restarts instead of eight. `BackupScenarios` still has one backup in a whole deploy |
| `conservesMoneyInBackupsDuringCrashes` (0c21ce2) | **Weaker**: messages, but no command of an account, are in flight when the whole fleet crashes |
| The delayed backup requests (4cae3bf, 3a94778), `HeapPreallocatorTest` | Stricter. The latter covers only ZGC |
| 7a73c98, 15fe16e, 40eaafa, `TakeoverTest`, `BucketBarrierTest`, `RetryLimitingStoreTest` | New or as strict. A scenario with `LogWriterFaults` lets every node lose its lease, so it detects no false takeover |

## Round 16

**Each of promises 1 to 5 held in all 45 histories of ac58747. One scenario failed.** A model that wrote none of the code ran and
judged this round. The runs overlapped on 32 cores, and none was repeated.

| Scenarios | Runs | Failed | Operations |
| --- | --- | --- | --- |
| `bin/test-faults promises`, including upgrades from 9fe86a9 | 42 | **1** | 2,309,110 |
| `OverloadScenarios` | 1 | 0 | 7,130 |
| `bench`: kills, pauses and deploys of three overloaded one-core nodes | 2 | 0 | 2,939,124 |

In `bench`, 2,421,235 attempts got 429, and the slowest drain took 27 s. The generator lagged by up to 3.4 s, 5.2 million attempts
were never sent, and 1,552 requests exhausted their retries.

| Finding | Diagnosis |
| --- | --- |
| **`conservesMoneyInBackupsDuringCrashes` timed out** before checking its accounts and copies | Its clients retry for 60 s, but it keeps every node down during a deliberately delayed backup, which took 92 s |
| **Refusals can outlast an overload** | Each refusal renews `AdmissionQueue.standing`, and an idle queue never clears it. With a simulated clock, bursts averaging 20% of the capacity had 25% refused throughout the next minute; at 87f6ffd, none after 5 s. Smooth load ended it |
| `predictsEveryRefusalOfStandingQueueAndThenRecovers` is **weaker, as is the policy** | It allows 1,100 ms for recovery instead of 500. The other changed tests are new or as strict |

Reading the admission changes found no safety fault. d9e49c8 restored both backup workloads that round 15 found weakened.

After this round, 99a0aed removed the change of admission control, so the product is again that of 6349eab, and its tests are as they were.

An independent check found `conservesMoneyInBackupsDuringCrashes` **as strict after 9f3877d**: its assertions, load, crashes and three
delayed backups are unchanged. Only the backup of the killed fleet is faster, which shortens the outage. Its single run **passed** with
104,693 operations and four consistent copies. That backup took 21 s of the clients' 60 s. All product sources and the server tests equal
those of 6349eab.
