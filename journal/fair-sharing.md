# Tenants share queues and budgets

**Decision.** Each request carries the hash of its tenant: the cell, or the cells whose ids are equal up to `--tenant-separator`.
Queues serve tenants in turns (`FairQueue`), and a budget refuses a tenant that uses more than three times what is free (`TenantUsage`).
A heavy tenant's changes are uploaded beside the log (`ChangeUploader`).

All figures are from one shared machine with a load average of about 50, and each is one run.

## The problem

Nine small nodes served 600 requests/s, and one further cell got 400 writes/s of 30 KB. That cell filled its owner's log budget, which had
one counter, so the owner refused every command. The workers and the admission queue were FIFOs with the same fault.

| Build | Other cells' p99 before; beside the noise, ms | Ratio | Their refused requests |
| --- | --- | --- | --- |
| Before | 209; 647 | 3.1 | 163 |
| Fair sharing | 195; 233 | 1.19 | 0 |
| Later, with commits of one round trip | 95; 157 | **1.65** | 0 |

The target of 1.25 was missed again once commits became twice as fast: the noise adds 40-60 ms, whatever the baseline is. In `bench`'s step
`noisy:400:30000:15s` on six nodes, the slowest 1% of writes exceeded the median by 137 ms in the forward, 55 in the hop to the log, 48 at the entry
node and 30 in the store, and about half of them crossed one node. Its JVMs were still compiling. The store received 167 MB/s instead of 9, because every segment repeats the
unconfirmed records. So what remained was the work for those bytes on the owner, the writer and the store, which no budget divides.

## Uploads beside the log

| Option | Verdict |
| --- | --- |
| A log of its own for the tenant | Not built. An owner has one sequence of records, so its other cells would still wait for the tenant's |
| A limit on each tenant's byte rate | Not built. It would also limit a tenant on an idle fleet |
| Upload each change, as for those above 32 KiB | A cell's next command waits for the upload, so it serves about 11 a second |
| **One object for the cell's batch of commands, and for other heavy cells** | Kept. A reference names one block, so readers are unchanged |

It applies to changes of 8-256 KiB, above 1-2 MB/s per tenant and node. A node writes at most 20 such objects a second.

| Build, on 8 cores | Other cells' p99 before; beside the noise, ms | Ratio | Their refusals | Noisy writes served, of 8,000 |
| --- | --- | --- | --- | --- |
| Before | 96; 150 | 1.56 | 0 | All, with retries: p50 5 s |
| Shared uploads | 95; 112 | 1.18 | 0 | 1,570 |
| **Also 1 MiB for a later command of a batch** | 93; 112 | 1.20 | 0 | 5,485, with retries: p50 21 s |

The first version had batches of one command, although it passed in virtual time. On a heap of 384 MiB, a write of 30 KB needs a reservation, and a later command of a batch gets none.
Commands that still run alone, such as messages and those with large results, therefore stay in the log while their cell has a queue, and slow their neighbors as before.

**The noisy cell pays:** on these nodes, without the optimizing compiler, it serves about half as many writes a second, because a batch ends after 10 ms and then waits for its upload.
Running further batches during the upload would lift that, and was not built. A recovery reads each referenced change with a GET of its own.

A simulator mutation that deletes the object with its first change was detected by one seed in 289, and by none of 60 with a focus. `SharedUploadTest` forces that order instead.
A change below 8 KiB costs three more comparisons, and no store request.

## Options

| Option | Verdict |
| --- | --- |
| A fixed share of each budget | Not built. It wastes the budget of a fleet with one tenant, and many tenants at their share still fill it |
| A dynamic threshold: used at most three times free | Kept. One rule serves six budgets. It costs a sole tenant a quarter of each |
| Exact bytes per tenant in the backlog | Not built. Commits, roll-ups, checkpoints, splits and handoffs would each have to release them |
| The tenant's share of the latest changes, times the bytes in use | Kept. It needs nothing from the log |
| One row of 1,024 hashed counters | By calculation, one cell in a thousand shares the noisy one's refusals. Two rows make it one in a million |
| A cap on a tenant's workers | Not built. Two hanging cells would stop their whole tenant. With turns, another tenant waits for about one call |
| A regular expression for the tenant | Not built. It would run on every request, and a separator covers prefixes |

Turns at the workers are checked by `FairWorkersTest`, but their latency was not measured. Cell code that uses all CPUs still slows its node.

## Refusals that no neighbor caused

A node with 512 MiB refused 27-37% of 7 MB/s of writes from 32 clients, for "log bytes". That was wrong: checkpoints had covered the records.
Only a roll-up drops them from the lease, every 2 s, and it then waited up to 1 s for the next renewal. The budget of 27 MiB holds under 4 s of such writes.

| Variant, 25 s each | Acknowledged | Refused |
| --- | --- | --- |
| Before | 8,629 | 3,538 |
| An early roll-up from half of the budget | 8,738 | 3,741 |
| Also checkpoints of the oldest shard first | 8,483 | 1,385 |
| Also an early roll-up after an eighth of the budget | 9,038 | 3,857 |
| **Also renewing the lease at once** | 9,437 | **0** |

Three guesses failed before a trace of the retained bytes showed the wait for the lease. The last row's change was not measured alone.
Below those two thresholds it sends no further store request.

## Cost in steady state

Each request adds an entry to a hash map in each of two queues, and updates about ten counters. That was not measured alone. Three nodes on one core
served 2,560-2,980 requests/s in a closed loop with all changes (three builds), and 2,820 before, which is within the noise.
