# Confirming reads without the bucket

**Decision.** The owner and one peer on another machine confirm a read, in one network round trip.

**Since replaced.** Two machines that were suspended together served a stale read, so the default is now [a barrier in the
log](read-barrier.md). The witness remains as `--read-check witness`.

## Problem

A read must not come from a node that has been succeeded, even if that node was paused with its clock stopped. A GET of the lease
proves that without any clock, and costs a store round trip: the baseline's reads had a p50 / p99 of 87 / 157 ms on one machine
against a target p99 of 10 ms, and 60 nodes made 2,383 GETs a second for them.

## Options

| Option | Messages per check | Survives | Verdict |
| --- | --- | --- | --- |
| Trust the owner's lease timer | 0 | No stopped clock | Unsafe: a suspended VM serves stale reads |
| GET of the lease | 1 to the store | Any clocks | The fallback, and `--read-check bucket` |
| Two peer witnesses | 2 | One wrong clock | Not built |
| The owner and one peer on another machine | 1 | One wrong clock | Chosen |

Two witnesses are needed only so that two independent clocks bound the grant. The owner's clock can be one of them, which halves
the messages, exposes a read to one peer's pauses instead of two, and works in a fleet of two. The price is that a recovery must
wait about 3 s whenever that one peer has failed too. The model in `spec/` checks this variant.

"Another machine" is decided by the kernel's boot id, because containers on one host have different addresses and one clock. A
fleet on a single host with a routable address uses the bucket: a node on a second host could join and take over while the first
host is suspended.

## Result

| | Read p50 / p99, ms | Store reads/s |
| --- | --- | --- |
| 60 VMs of 2 cores, bucket | 98 / 177 | 2,383 |
| The same size, witness | 13 / 80 | 228 |
| Two nodes on one VM, witness, 63 runs on different VMs | 0.7-3.9 / 3.5-75 | 5 |

A read crosses the network three times (client, owner, witness), and a round trip between these VMs took 3-4 ms under load. The
spread of the last row, with equal reads and no network, shows how much of the p99 belongs to the machine.

The grant was first 1.6 s. At 1.45 s, twice the grant is below 3 s, so the store's date, with its resolution of a second, has to
advance by one second less before a recovery proceeds.
