# A long drain got commands refused

**Symptom.** In one of two deploys of `dense`, 32,174 attempts got 429 near the end of a drain of 18 s. At 45,000 requests/s, bursts of refusals came about 5 s apart in each drain's tail.

**Cause.** A draining node scheduled no checkpoints, and only the shard that was about to move got one. So the log behind its remaining shards grew until it filled the backlog's budget of 96 MiB.
The drains were also twice as long as in earlier releases: shards had grown to about 60 MB, two or three of them fill a drain's 128 MiB, and each had only 2 MiB in flight. The first cause
is reproduced in virtual time. The second is inferred from those limits.

**Fix.** A node that gives its shards up checkpoints those that retain half of the budget. A shard's stream has a tenth of its bytes in flight, from 2 to 8 MiB.
`LongDrainTest` fails without the first change. The [release's figures](../../release-figures.md) have the runs before and after.

My first version ignored the limit on a shard's unmerged runs, and `PeakMemoryTest.failedHandoffsAddFewLayers` found 10 layers where it allows 7. Both kinds of checkpoint before a move now share that limit, so a drain
whose handoffs keep failing can still get commands refused. On real processes the gain is not shown: only one deploy at 30,000 requests/s followed, without a refusal, and its longest drain still took 13 s.
