# Remembering idempotency keys for 24 hours

**Decision.** Replies still last 170 s. In addition, each client's key leaves a 24-byte entry in sorted files in the bucket, and its owner keeps a
filter of 18 bits per key. A late repeat gets 410 with `applied`. The files have the [common layer format](layer-format.md).

## Problem

A phone that repeated a key after ten minutes added its item twice, and so did an attempt that a proxy held for 220 s. That was listed as
impossible to fix without `Cell-Deadline`. It is impossible only while keys expire within minutes. Stripe and Restate keep them for 24 hours.

The customer sends 15,000 keyed commands per second, which is 1.3 billion keys a day, and up to 2,000 per second go to one cell.

## Options

Calculated. The last column follows from the measurements below. A stored reply of a counter has 80 bytes.

| | Keep replies for 24 hours | Resident 8-byte hashes | Files with Bloom filters of 24 bits | **Files with Elias-Fano filters** |
| --- | --- | --- | --- | --- |
| Bucket | 104 GB | 10 GB | 25 GB | 39 GB |
| Memory of a typical node, of 60 | 1.7 GB | 173 MB | 65 MB | 57 MB |
| Memory for the hottest cell | 14 GB, and 429 after 21 minutes | 1.4 GB | 520 MB | 460 MB |
| False answers | None | A collision refuses a new command | None | None |

The last column includes expired keys that wait for their run to expire, an eighth more. Without them it has 51 and 406 MB.
A node of the Kubernetes example (4 GiB) has a memory limit of 1.2 GB, so only the last two fit.

## What changed from the first design

| First design | Problem | Now |
| --- | --- | --- |
| Derive the entries from the replies, and cap the expiry horizon at an "indexed through" date | Four places expire replies, one of them on the previous owner, and each would need the cap | The change carries its entry, and `UnindexedKeys` holds it until a record lists it. No clock is involved |
| Entries of 16 bytes in digest order | After a split both children need the whole filter, so adding nodes frees nothing for a day | The sort key starts with the cell's hash, and each block has a filter |
| One date per file | A quiet shard's file spans days, so a key that is reused weekly would get 410 at random | A date per entry |
| A file with each checkpoint | 32 PUTs and as many deletes per second, and a PUT in each claim | Up to 1,024 entries stay in the ownership record |
| About 40 files per shard | The hottest shard's would have 500 MB each | Runs of files of at most 6.6 MiB, merged in the background |
| A plain hash of the arguments | It outlives erasure, and confirms a guessed phone number | It is masked with bits that derive from the key |
| The source of a handoff streams the filters | A second path beside the load after a crash | The target reads them from the bucket before the freeze |

Beyond the memory budget, a node could drop filters and pay about 15 GETs per command. At the customer's rate that is 40 times the store's limit, so it answers 429.

## Measurements

[`KeyRetentionBenchmark`](../core/src/test/java/io/cellfleet/core/shard/keys/KeyRetentionBenchmark.java) runs one node's production classes for 28
virtual hours at the default retention, and fails if the node would refuse a key or misses a sampled one. It adds each checkpoint's entries
at once, so it runs no commands. Each column is one run, on busy cores. The memory limits are the defaults of machines with 4 GiB, and 16 GiB for `dense`.

| | Typical node of 60 | Node with the hottest cell | `dense`, with that cell |
| --- | --- | --- | --- |
| Keys per second; shards | 249; 17 | 2,208; 17 | 6,120; 21 |
| Peak of the filters; budget | 57; 721 MB | 505; 721 MB | 1,401; 2,885 MB |
| After 28 hours: filters; measured heap, with merge buffers | 52; 68 MB | 467; 499 MB | 1,295; 1,330 MB |
| Bucket; files | 0.6 GB; 237 | 5.2 GB; 920 | 14.5 GB; 2,320 |
| PUTs; GETs of merges, per second | 0.24; 0.24 | 1.4; 1.7 | 3.9; 4.4 |
| Bytes written per byte of entries | 4.8 | 7.7 | 7.1 |
| Lookup of a new key after 24 and 28 hours, on the busiest shard | 2-3 µs | 8-15 µs | 10-12 µs |
| New keys that need a GET | 0.02% | 0.03% | 0.03% |
| Largest ownership record | 23 KB | 58 KB | 58 KB |

No node would have refused a key. The fleet of 60 thus adds about 16 PUTs, as many deletes and 20 GETs per second. A command also hashes twice, at 0.44 µs each.
Both that and the lookup run on a worker thread. Its log record grows by 27 bytes.

A `dense` fleet does not fit machines of 4 GiB: by calculation, the budget would last about 14 hours, and the forecast would warn within the first hour.

Three real nodes on four shared cores served 800 keyed commands per second through a deploy without a refusal, and kept every promise through a kill and a pause.
The load of 460 MB of filters, before a handoff or after a crash, was [measured later](full-caches.md#a-hot-shards-key-filters). At 1 Gbit/s it takes at least 3.7 s.

## Failures and wrong guesses

- **Small merges starved.** The policy chose the longest suffix of runs. If that was large and the one large merge was already running, nothing
  was merged, and the hottest shard reached 65 runs, which is a GET for 0.1% of its commands. It now chooses among the suffixes that it may start, and the peak is 33.
  The table is from before that change. A second run of its middle column afterwards had the same memory, bucket size and request rates, within 3%.
- **The simulator's first five failures were correct expiries.** Its pauses can last for over a day. Its clients now stop repeating after 24 hours.
- **Key files hide an early expiry of replies,** which used to show as a second application. `LateRepeats` therefore fails on a 410 within the window of replays.
- **Defaults are unsafe while `settings` is unread.** A node would expire after 24 hours what the fleet keeps for a week. Until its first intact read it assumes the maximum.
- **An ownership record can list a swept file,** after the fleet was stopped for a day. A file that is missing after the date in its key therefore counts as empty.

## Limits

- A missing or damaged file fails all keyed commands of its shards once their owner changes, because no filter can exclude a key. The index could be rebuilt from intact data blocks, but is not.
- A handoff or split discards a running merge. A shard that moves every minute would never finish its largest ones, and would collect runs.
- If the store's date and most wall clocks are ahead by the same amount for over 170 s, keys expire early by that amount.

## Independent check

A model that had not written the code read it, and found no key that is lost or taken for another on a shard of format 2. Each test ran once.

| Test | Result |
| --- | --- |
| 23,000 keyed commands with six kinds of outcome on real processes, across splits, a kill, a drain, deletions and a crash of the whole fleet | Each late repeat got 410 with the right `applied`. None of 2,000 new keys got 410 or 422 |
| The first 21,000 of them, on a fleet that started on a backup | The same 410s |
| Both nodes killed at 45 different writes of records and key files, during splits and handoffs, in virtual time | The restarted fleet and its backup knew every acknowledged key. `KeyCrashPointTest` keeps three such points |
| The Java client of 60a4fa4 | It reports a 410 as an unknown outcome, with a cause at which its documented retry loop stops |

One promise broke: [a fleet was reported as finalized before its shards remembered keys](bugs/idempotency/finalized-before-upgrade.md).

A split without loaded filters [counted every key twice](bugs/idempotency/split-key-count.md).
