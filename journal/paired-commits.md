# A commit in one round trip

**Decision.** A mark holds the batches that no segment has confirmed, so its PUT overlaps the segment's. A batch commits once a segment and a mark
cover it. The log's writer confirms reads by GETs of an empty slot. Each kind of PUT starts every 2.7 ms, and a GET every 1.35 ms.

## Problem

Marks made a deleted segment detectable, and doubled the commit: `tenth`'s deploy had a write p50 / p99 / p99.9 of 120 / 195 / 284 ms, against a
p50 of 50 without them. On 60 machines, 94% of a write was those two round trips ([where-time-goes.md](where-time-goes.md)).
[The bug's entry](bugs/damage/deleted-log-tail.md) argued that a mark must follow its segment, since a mark that merely announces a slot cannot
tell a deletion from a crash. That is true only of a mark without data. With the data, the two cases need not be told apart.

## Options

Latencies are p50 / p99 / p99.9 in ms, from a Monte Carlo model of the store alone: 20-150 ms, uniform and independent.

| Option | PUTs; with deletes, per second | Commit | Verdict |
| --- | --- | --- | --- |
| A segment, then its mark | 570; 1,070 | 102 / 167 / 185 | Before finalization only |
| No marks | 500; 1,000 | 38 / 66 / 75 | Loses writes silently if the newest segments are deleted |
| **A segment and a mark at once** | 667; 1,000 | 50 / 79 / 89 | Chosen, at 741 PUTs |
| The same, twice as dense | 1,333; 2,000 | About 41 / 63 / 71 | Twice the price. `--commit-interval` offers it |
| A ring of overwritten keys, in which any two copies commit | 687; 707 | 45 / 68 / 76 | Putting back several keys under one prefix loses writes, which is harmless today |
| A ring with one copy in each of two prefixes | 687; 707 | 50 / 79 / 89 | [Built, compared and removed](ring.md) |

## Details that the first sketch lacked

- **A mark has a byte budget:** 512 KiB, less while 7.5 MiB are in flight, and none on a congested store. A recovery reads all 48 marks, so
  unbounded ones could have been 200 MB. With a budget of 0, the same code is the previous protocol, which an unfinalized fleet needs.
- **A budget lets a new mark cover less than the one that it replaces,** after which a batch could commit with only its segment. So each mark covers at
  least what is already marked, and a new set replaces the old one only once it covers as much. The model has both mistakes as variants.
- **A trailing mark** names the slot 50 ms after the last record. Without it, a quiet log's newest segments could be deleted unnoticed for half a minute.
  The recovery would restore their batches but seal too low, and a paused writer could then pass the seals. With it, that window is as short as before.
- **Marks now hold cells' bytes,** so one that has held batches for 30 s is overwritten, and a stopped log deletes its marks.
- **A lone write gets three segments and three marks,** if recent latencies predict a gain of 10%. One of each has a calculated p50 of 112 ms,
  and three of each a simulated 78 ms. Four writes a second then cost $15 a day in all.
- **The pacer priced milliseconds,** so on a store of 4-10 ms it chose its longest interval. It now prices the logarithm of the latency.
- A timer run that starts no request no longer uses up the interval, which had delayed a quiet log's next write by up to 11 ms.

## Reads

A barrier used to travel in a segment, so fewer segments would have made reads slower. A complete sealing covers every slot that the writer may start
next. A GET that finds one of them empty therefore proves as much as a conditional PUT, for a twelfth of the price. It also works on an idle log, so a
node rarely reads its own lease. A barrier now has its own call to the writer, because it is answered sooner than the records beside it.

**Wrong guess.** The GET first read one byte, to keep a hit small. `tenth` then billed 885 writes a second, 100 more than the simulator. I suspected the
standby log. In fact the S3 client verifies a body without a frame header by a listing, which is billed as a write. The GET now reads the header.

## Measurements

| Run | Write p50 / p99 / p99.9 | Read | Billed writes/s |
| --- | --- | --- | --- |
| `simulator/scale`, six nodes at 3,000 requests/s: steady; a deploy with the previous handoff | 53 / 83 / 93; 53 / 82 / 207 | | 756 |
| `tenth` on 8 busy cores, one run: the same | 56 / 88 / 100; 70 / 159 / 277 | 39 / 65 / 81 | 821 |
| `tenth` on 32 cores, steady, three runs at 9cc34c21 | 52-54 / 81-83 / 91-94 | 36 / 54-55 / 60-64 | 853-876, with the listings |

So this change alone halves the median, and leaves the deploy's tail to [the handoff](logged-handoff.md). [Performance](../docs/performance.md) has the
alternating runs at ceed451f. Three figures there miss their targets:

- An idle write's p50 is 79-87 ms against 85, from about 150 writes per run. Its three PUTs were 11 ms apart, because the pacer used one interval for both
  purposes. They are now 2.7 ms apart while the load is low, which costs nothing. That has not been measured again.
- On the fast store a write takes 13 ms against 11. The pacer chose about 4.6 ms between segments there. The price now falls with a store's latency below 25 ms, so it
  chooses 2.7. One run on busy cores then had 12.5 ms, of which the store's stage was 9.9. The rest of the gap is that minimum interval, and 2.6 ms of hops.
- After a kill, the slowest write took 1.7-1.9 s, against 1.0-1.7 s before. [That was the writer's log](writer-takeover.md).

## A link that is too slow

On 60 machines the writer needed 115-120 MB/s, not the 67 that I had calculated: records with idempotency keys are larger. While its link carried
that, the store's stage took 55-60 ms. For six minutes the link carried only 50-65 MB/s, and the stage took 150-290 ms
([where-time-goes.md](where-time-goes.md#after-paired-commits-and-logged-handoffs)). A slower commit leaves more records unconfirmed, which makes each PUT
larger, until 15 MiB wait in the link's queue. `UploadBackoffTest` reproduces that in virtual time. The figures are the commit's p50 / p99 in ms, one seed.

| Control | 1,000 MB/s | 80 | 60 | 30 | Problem |
| --- | --- | --- | --- | --- | --- |
| None | 48 / 76 | 201 / 278 | 326 / 451 | 489 / 982 | |
| Lengthen the interval by 20% while the lowest latency of 48 PUTs is 20 ms above the usual | 48 / 76 | 90 / 203 | 290 / 422 | 486 / 794 | A full window already spaces the PUTs further than that |
| Limit the bytes to 85% of the delivered rate, and add 2% per round | 48 / 76 | 68 / 134 | 70 / 116 | 137 / 261 | By reasoning, one stall would lower the rate for minutes |
| The limit doubles within 3 s | 48 / 75 | 71 / 156 | 105 / 285 | 199 / 785 | It overshoots before the queue shows |
| Within 8 s, with rounds of 24 | 48 / 75 | 68 / 114 | 74 / 129 | 219 / 457 | A large PUT's own time counted as a queue |
| Within 6 s, without that time | 48 / 75 | 65 / 126 | 77 / 145 | 142 / 312 | A stall of 300 ms cut the limit to 10 MB/s |
| **The same, measured only from the third round** | 48 / 75 | 66 / 128 | 78 / 142 | 130 / 355 | Chosen |

The first three rows were measured for 4 s, the fourth for 6 s and the others for 10 s. This has not run on real machines yet. [Compression](log-bytes.md) reduces the bytes themselves.

## One write per second and key

R2 has that limit. In virtual time, a log then used its 48 marks within 130 ms, and committed nothing for the rest of each second: the write p50 / p99 was
127 / 916 ms. `KeyLimitDetector` spaces the marks by 26 ms once 24 of them were throttled and no segment was, which gave 88 / 158 (`KeyRateLimitTest`). A limit of the
whole bucket throttles segments too, so it does not trigger that. Each new log needs about two seconds to notice the limit.

## Found on the way

The simulator's seeds changed, and one showed an older bug. A claim read a record, waited 3 s for its mark, and merged it with records that the owner
had logged after a later checkpoint. The gap ended the claimer's incarnation before its conditional write could fail. It now reads the record again.

## Independent check

A second engineer read the marks' writer and reader and the GET barrier, and tested them in virtual time, not on processes. No acknowledged write was
lost and no read was stale in the [runs that also tested the handoff](logged-handoff.md#independent-check). In 40 of them, both nodes crashed under load and
the newest 3-13 objects of each log were deleted: 21 recovered every acknowledged write, and 19 reported the damage.

A later check recorded requests [on real processes](logged-handoff.md#on-real-processes). The first found one defect, which is fixed: [a reader of the bucket could see a write that the fleet then discarded](bugs/backup/delayed-mark.md).

`LogMarkTest` had come to allow 96 marks where 56 exist, and now allows 56. Its cases that accept either a recovery or a report have a strict case for each.
