# Version numbers, known issues and the manual of 0.4.0

**Decision.** Releases have version numbers. Known issues have one page and stable ids, which their tests repeat. Each page of the manual gives its purpose first,
and leaves out mechanisms that a user cannot act on.

## Problem

A model's review of 60a4fa4 found that 71% of the README was a table of known issues, that one release had 54 upgrade rows in the changelog, and that the pages on the Java client and
the command line had grown by one sentence per bug fix. A model that tried the archive as a new user could not tell which release it had: the manual said `83c3b02`, and the archive `0.1.0-SNAPSHOT`.

## Version numbers

| Version | Commit |
| --- | --- |
| 0.1.0 | 9fe86a9 |
| 0.2.0 | 83c3b02 |
| 0.3.0 | 60a4fa4 |

Only `--version` reads the string. Leases carry `protocol_revision`, and the gate compares application versions. The journal keeps the commits, since many entries measure one between two releases.

The new archive's Maven repository has only 0.4.0, so a starter project of 0.3.0 must change one property when it is pointed at that archive. Publishing the artifacts as `0.1.0-SNAPSHOT` too was rejected on paper:
Maven would keep using its cached JARs of that name, which already needed an upgrade step.

## Known issues

The table had 29 rows. All tests that it named existed, and all 30 expected-failure tests had a row there or among the assumptions. Seven rows describe the JVM, nginx, MinIO's settings or the design itself,
and are now listed as permanent limits. They share one series of ids with the bugs, so that an entry can change its class and keep its id. No issue that gives a wrong answer was reclassified.

Three triggers had no test of their own, and a deterministic one seemed possible:

| Trigger | Attempt | Result |
| --- | --- | --- |
| A node pauses while its peers are busy (KI-20) | The peers report a queueing delay of 50 ms, in virtual time | Reproduced. The takeover took 4.6 s, and under 1 s without the delay |
| Many messages wait for a slow receiver (KI-11) | 40 senders with five messages each | Not reproduced: up to 256 senders wait in the background |
| | 400 senders with one message each, and then one for another cell | Reproduced. 104 of 400 arrived within 3 s, and all with 100 senders |
| A clock below 20% of the true speed (KI-9) | 10% and 15% | Not reproduced. The entry node could not even find a cell's owner. At 15%, with the cell found through a peer, it answered within 10 s |

The other issues under load have no deterministic test. They depend on CPU time, which neither the simulator nor the test fleet models, and their entries say so.

KI-21 was retired before the release. It said that filling a fleet with 120,000 cells took 14 minutes and timed out. In one run each on overloaded cores, that now took under 8 minutes and passed, and 60,000 cells took 4.5.
Nobody traced the cause; paged cells probably removed it.

KI-32 and KI-33 had been recorded only as cautions in the runbook and the page on tasks. They repeat or lose an effect, so they are listed as bugs. That was noticed after the code was frozen, and their tests were added afterwards.

## The examples

The Java blocks of the README and of the client's page were extracted, compiled against the archive's JARs and run on `dev`, except the one with a production URL, which was only compiled. The surge script of the command line's page
ran as printed, on other ports. Its first run failed: `cellfleet store` reads `CELLFLEET_BUCKET` too, and refuses the `s3://` form that the other commands need. The example therefore passes `--bucket`.
