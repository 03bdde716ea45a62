# Fewer bytes per commit

**Decision.** The log's writer deflates each chunk of 2 KiB or more on a worker thread. Its first PUT has it uncompressed, and the other thirty or so have it compressed.

## Problem

`rumbold`'s writer needed 120 MB/s, because each record of 227 bytes is in about 31 PUTs. On a link of 60 MB/s, the store's stage took 150-290 ms instead of 55-60
([where-time-goes.md](where-time-goes.md#after-paired-commits-and-logged-handoffs)).

## Options

Compressed size as a share of the original, for 1,465 real batches of `tenth`. About a third of a record is hashes, which no method shortens.

| Batches compressed together | Bytes | Deflate, level 1 | Level 6 | Zstandard, level 1 | LZ4 |
| --- | --- | --- | --- | --- | --- |
| 1, as a client could | 267 | 0.93 | 0.92 | 1.02 | 1.03 |
| 5 | 1,305 | 0.75 | 0.74 | 0.76 | 0.81 |
| **20, about a chunk of `rumbold`** | 5,234 | **0.61** | 0.59 | 0.60 | 0.67 |
| 200, about a third of a segment | 52,243 | 0.52 | 0.49 | 0.49 | 0.58 |

- **Wrong guess:** I had planned to compress at the clients, to spread the CPU time. A batch has 1.2 records, so that gains 7%.
- Whole segments would compress best, but every byte would be compressed 31 times.
- Zstandard is faster at the same ratio. It needs a native library, and only one node of the fleet compresses, 3.4 MB/s. The JDK's deflater suffices off the event loop.
- Omitting from a mark what a stored mark holds would save 13% of the marks' bytes, by calculation. Replacing a mark could then uncover a batch, so it was not built.

A chunk that does not shrink stays as it is. At most 256 KiB are being compressed at a time, so a bulk load of large values skips most of this. Small fleets rarely
reach 2 KiB per chunk, and pay nothing. Only a log that was opened after finalization is compressed.
