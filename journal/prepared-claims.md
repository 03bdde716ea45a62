# Claims that are prepared during the recovery

**Decision.** At the fence, the node that will claim a shard names itself as the successor in its ownership record. It serves as soon as the recovery is
published, and writes the claim afterwards, like the target of a [logged handoff](logged-handoff.md).

## Problem

A claim and its version mark are two serial writes, and a failed node has about 20 shards. The slowest of them took about 250 ms in the simulator, and 500-650 ms
after four SIGKILLs on `tenth`. That was the largest step of a takeover after the detection and the log's recovery.

## Options

| Option | Verdict |
| --- | --- |
| Answer before the mark | A put-back record would silently discard those writes, which is detected today |
| Write the mark beside the claim | A claim that never arrives would then look like damage |
| Send each conditional write three times | The write that is applied first wins, and not the one that is answered first. A 412 says nothing without a read |
| Claim before the result is published | Two recoveries can find different unacknowledged records, and shards must agree on them |
| Shorten the vote | Healthy nodes stall for 260-410 ms |
| The recovery adds a transfer record for each shard | Readers would need no new rule. But the recoverer must choose the successors and bound the changes, and a put-back lease would revoke the transfer |
| **The claimer prepares the record** | One flag, `successor_claims`. Every claim of such a record is made for the successor |

A preparation doubles a claim's writes, so nothing is prepared if more than two nodes have failed. A third of 600 nodes would otherwise need 1.8 s more of the store's limit, by calculation.

## What each change gains

Six simulated nodes, 18 seeds. The time until all 400 cells have acknowledged a write, median / slowest in ms, without CPU time.

| | SIGKILL | Pause | Cut from peers |
| --- | --- | --- | --- |
| Before | 664 / 1,463 | 1,034 / 1,159 | 1,053 / 1,408 |
| Prepared claims, with the records read during the vote | 596 / 825 | 925 / 1,085 | |
| The recoverer prefetches its own result | | 844 / 973 | |
| A node without heartbeats delays its renewals | | | 841 / 1,260 |

The slowest SIGKILL before was a log's writer, whose sealing varies; that is no gain of this change. The third row was a bug: the notice of a pending result went to every node
but its sender. The slowest cuts are those in which the node wrote its own log before the seals, so it now delays that too.

In steady state nothing is added. A suspicion costs two GETs per shard of the suspect.

## Real processes

One run of `bench` with six nodes on eight cores, at 1,000 requests/s and with every connection through its proxy. The rest of the machine was running CI. Times are in ms from the fault.

| Fault | Fence | Publication | Slowest request for the node's cells | Target |
| --- | --- | --- | --- | --- |
| Pause | 652 | 994 | **1,348** | 1,000 |
| Cut from peers | 496 | 740 | 1,002 | 1,000 |
| SIGKILL | 369 | 821 | **973** | 600 |
| One broken link | | | 563, without a refusal | 1,000 |

From the publication to the slowest answer took 150-350 ms. Claims used to end 500-650 ms after it, though in runs at three times this load. The pause came 12 s after the load began. Its fence was probably late because the permitted
silence grows with the round trips of young JVMs, and its claims because their code had never run. Neither was traced, nor was the late fence after SIGKILL. **Three alternating runs are still missing:** an attempt
ended every run at a timeout that I had set too low.

## What went wrong

- **A fenced owner could overwrite the preparation.** A review found that the target of a handoff adopts a conflicting record with its own route, and so gets the ETag. It could then
  hand the shard off while the successor served it. An owner now never replaces such a record. The first model lacked that write.
- **A rival's claim can spill the changes into a layer.** A successor therefore serves early only if its own claim adds no file, and ends its incarnation if the stored one does.
- **A slow successor lost its owner's last writes,** if [the owner had retired meanwhile](bugs/ownership/prepared-claim-after-retirement.md). It now serves early only from a recovered lease.
- **A successor drained while a record still named it,** which the simulator found. A drain now finishes its prepared claims, and a preparation is cancelled after 3 s.

If the owner's recovered lease is put back before the claim is stored, a second recovery can find other unacknowledged records. The cell's versions then have a gap, which fails loudly.

## Not done

The result could stay in the lease, which would save one more request. A hot cell's key filters still take [3.3 s](full-caches.md#a-hot-shards-key-filters), which is their size over the link.

## Independent check

A model that had not written the code read it, and found that [a slow successor lost writes](bugs/ownership/prepared-claim-after-retirement.md). After that fix, it delayed each of six kinds of the
successor's requests or their responses by 3 or 14 s in virtual time, and also killed or drained that node. In those 72 runs with 22,000 writes, no version was lost or given twice, and no query or read of the bucket was stale.

The five [runs on real processes](logged-handoff.md#on-real-processes) without a violation had 1,042 prepared claims, and did not find that defect. The check first counted a claim as decided once its owner was recovered, and so reported 15
records in another run. Each followed a further write in the old generation, as a cancellation is. That is legal until the successor serves, so the check now permits it if the successor writes it.

By reading, it also found that one order with `accept-loss` depended on the 3 s. That was [reproduced and fixed](bugs/ownership/prepared-claim-after-accepted-loss.md) later.
