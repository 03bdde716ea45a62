# The upgrade from 0.3.0, the fixtures of format 2, and the tutorial

A model did each of these as a user would, with unpacked release archives outside any checkout.

## Upgrading a fleet under load

Three nodes with TLS and tokens ran as in the tutorial of 0.3.0 (60a4fa4), on that release's local store with 20-150 ms of latency. The application was its starter project, unchanged and
built once. The load used its Java client, in one process from start to end.

The load was open-loop, at 100 operations a second, each of one to three requests: deposits, reads and transfers on 2,000 accounts of uneven popularity, rejected overdrafts, repeats with the same key, one account that all
share, transfers by alarms up to 90 s ahead, and deletions. Each reply was compared with a model: exactly, except for the shared account and the receivers of transfers, which had bounds.
Latency counts from the scheduled time. The five cores were shared with other work, so the latencies show only that no step stands out.

### First run, on 826cd9d0

| Phase | Operations | Exceptions | Wrong answers | p50 | p99 | Maximum |
| --- | --- | --- | --- | --- | --- | --- |
| Cold nodes and client | 4,540 | 0 | 0 | 360 ms | 16 s | 19 s |
| 0.3.0 | 3,520 | 0 | 0 | 173 ms | 617 ms | 822 ms |
| `backup` of 0.4.0, 188 s | 19,900 | 0 | 0 | 154 ms | 548 ms | 961 ms |
| Upgrade, 44 s | 4,860 | 0 | 0 | 174 ms | 648 ms | 1.3 s |
| 0.4.0, postponed | 2,540 | 0 | 0 | 150 ms | 557 ms | 961 ms |
| Rollback, 41 s | 4,540 | 0 | 0 | 164 ms | 599 ms | 985 ms |
| 0.3.0 again | 3,380 | 0 | 0 | 161 ms | 561 ms | 689 ms |
| Upgrade with the `rollout` of 0.3.0, 42 s | 4,540 | 0 | 0 | 171 ms | 659 ms | 1.8 s |
| `finalize`, 12 s | 1,580 | 0 | 0 | 139 ms | 681 ms | 1.3 s |
| Finalized, with the operations that the kill interrupted | 5,640 | 0 | 0 | 93 ms | 361 ms | 23 s |
| SIGKILL of all nodes, and their start | 3,520 | 0 | 0 | 2.1 s | 21 s | 25 s |

After the last alarm, all nodes were killed again. All 4,960 accounts then had the expected balance, and `doctor` found no damage. `doctor` of 0.3.0 accepted the backup, and the bucket after the rollback.
After the finalization, a node of 0.3.0 exited with the documented error. The old starter's source built against 0.4.0 and passed its 3 tests, with only `cellfleet.version` and the repository's path changed.

| Found | Answer |
| --- | --- |
| The backup waited 168 s, because the load deletes cells | As designed. The upgrade guide had not said so |
| After a rollback, the bucket's rollout record stays at "running, 2 of 3", because no node of 0.3.0 can store its end. `status` showed that after an upgrade by other means | Left, since the next `rollout` replaces the record |
| Through a node of 0.3.0, `status` and `finalize` name only that node as running the previous release | Left. That node does not report its peers' releases |

### Second run, on the release candidate d298c63f

This followed `docs/upgrading.md`, with the `rollout` of 0.4.0 throughout, and added a return to 0.3.0 after a crash of all nodes. `init` ran, but the tokens were not rotated.
The machine was overloaded: just afterwards, its host took 53% of the CPU time. An exception means that the client gave up after its 30 s. The load then repeated the request, with the same key if its outcome was unknown.

| Phase | Operations | Exceptions | Wrong answers | p50 | p99 | Maximum |
| --- | --- | --- | --- | --- | --- | --- |
| Cold nodes of 0.3.0, and a cold client | 3,660 | 6 | 0 | 24 s | 41 s | 46 s |
| `backup`, 191 s | 19,120 | 0 | 0 | 203 ms | 7.2 s | 25 s |
| Upgrade, 80 s | 10,420 | 0 | 0 | 241 ms | 2.2 s | 5.3 s |
| Rollback, 75 s | 9,760 | 0 | 0 | 306 ms | 3.9 s | 8.7 s |
| Upgrade, 82 s | 10,640 | 0 | 0 | 319 ms | 2.1 s | 4.7 s |
| SIGKILL of all nodes, and a start of 0.3.0, ready after 30 s | 5,780 | 694 | 0 | 12 s | 39 s | 42 s |
| Upgrade, 67 s | 7,360 | 0 | 0 | 275 ms | 1.5 s | 3.6 s |
| `finalize`, 17 s, and `init` | 2,500 | 0 | 0 | 254 ms | 1.6 s | 2.8 s |
| Finalized | 2,880 | 0 | 0 | 168 ms | 859 ms | 1.4 s |
| SIGKILL of all nodes, and their start, ready after 27 s | 5,580 | 295 | 0 | 7.2 s | 35 s | 38 s |

After a further kill, the clients of both releases read the expected balance of all 5,924 accounts, and `doctor` found no damage. The second upgrade replaced the rollback's stale record.
One `status` after the finalization showed a closed gate, because a node "does not answer all of its peers". No request failed then, and the cause was not determined.

## The fixtures of format 2

`format-2.zip` (171 KiB) is a crashed fleet of four nodes, and `format-2-backup.zip` (57 KiB) its incremental backup at a past time. Nodes wrote them in `FixtureGenerator`, which stalls chosen store requests
to leave the states that normally last milliseconds: a logged transfer and a prepared claim whose records are unwritten, a batch that exists only compressed, and one that exists only in marks.
The generator itself writes the rollout's JSON and one restore's lock, through a node. The fixtures lack a `lost_key`, an extended lease and a call's receipt.

Three guesses were wrong:

- A mark alone does not commit a write. So the write that is only in marks is an unacknowledged one.
- The first snapshot of a history waits for checkpoints, which the fixture's tuning postpones for an hour. The generator restarts the nodes.
- Opening the bucket two days later does not expire responses, because the monotonic clock must agree. Repeats got 200 from the layers, and no key file was read. The generator now waits 215 s and forces a merge.

The test fails if recovery ignores the batches in marks; other mutations were not tried. Between the commit that wrote the fixtures and the release candidate d298c63f, no `.proto` file and nothing under `core/.../storage` changed.

## The tutorial

A script extracted every command from the archive's own `docs/tutorial.md` and ran it in the unpacked archive. Only Maven's local repository was redirected. The script also repeated the checkout, fetched both pages, killed `node-1` and
sent SIGINT to `dev`, as the text describes. A model compared each output with the text. No browser was used.

| Archive | Result |
| --- | --- |
| From before 650d01f1 | **The stream ended at once with `owner_unavailable`.** That commit had already fixed the regression. `init` also warned that the store refused connections, so the tutorial now waits for the store |
| The release candidate, d298c63f | Every command succeeded, with the outputs in the text. The stream had 5, 3, 0 and 3, and an event can precede its command's reply. The deploy and its rollback took 65 and 87 s on a busy machine |

The archive lacked nothing that the tutorial needs.
