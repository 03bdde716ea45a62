# A cluster version gates the storage format

## Problem

Recorded failures, key files and restores with locks store things that release 60a4fa4 would misread without an error: it would replay a
recorded 500 as a success. Two adjacent releases must still share a fleet during a deploy, and a deploy must be reversible.

The only gate was `hasOlderRevision`, a Boolean from the current membership. It had three faults. It could become true again, after new data
existed. It told nothing to a process that started later. And 83c3b02 and 60a4fa4 have the same `protocol_revision`.

## What the old code allows

60a4fa4 cannot be changed, so its behavior sets the options:

- It rejects a frame whose version is not 1, as corruption, and then changes nothing.
- It reads `schema` once per process. A fenced process rejoins without reading it, so a pause of any length defeats a gate that is only there.
- It ignores unknown fields, and takes an ownership record from a handoff message without any frame.

## Options

| Option | Result |
| --- | --- |
| A flag on each node | One wrong or forgotten flag writes format 2 beside an old node |
| Frame version 2 on `schema` only | A resumed process claims a shard and misreads it |
| On `schema` and on each ownership record | The first design. A resumed process can still fence and *recover* a new node. That is harmless for today's records, whose unknown fields it copies, but would forbid any change to the log |
| On each lease too | Chosen. The old process's fence is a conditional write on a version that it could read, so it loses against the upgrade or precedes it |

`format_version` is a field of the message, and the frame's version byte is derived from it. So handoffs, claims and splits preserve it by
`toBuilder()`, and no caller passes a version. The checksum does not cover that byte, so the reader compares it with the field.

## What I missed at first

**Unreadable leases break an assumption of the old recovery.** If a log writer's lease is corrupt, `LogSealer` seals without the floor, since
"the floor cannot rise" while the lease is damaged. To 60a4fa4, a healthy lease of format 2 is corrupt, and its floor does rise. An old process that
recovers a client with a lease of format 1 could put its seals into deleted slots, and miss a record that the client then acknowledges. I found
this by reading every place where the old code tolerates corruption; `KEEP_SHARED_LOG` and `USE_NEWER_LOG` in the model show it.

| Fix | Why not |
| --- | --- |
| Upgrade the writers last | A writer and its standby are each other's clients |
| Hold the floor while such a client has records | A client can first append after the listing |
| Check the client's format in each append | Adds to the commit path for ever, and leaves the appends in flight |
| Stop the shared log at the upgrade; the next one takes only upgraded clients | Chosen. Clients use their standby or own log meanwhile |

**A node must not own a shard of format 2 before its own lease has it.** Treating such a shard as format 1 meanwhile would skip records and key
lookups that its clients rely on. So the claim and the handoff wait instead.

**An old process cannot be told to exit.** It sees no readable lease, so it calls nobody, believes that it is alone, and reports readiness after
its 8 s cold start. It would then answer `data_corrupt`. The existing listing of `members/`, every 20 s per node, is too slow for a small fleet, so
one node lists every 3 s. That costs 0.9 million LIST requests a month, and can go when 60a4fa4 is no longer the previous release.

## Finalization

It is automatic, because a default that needs a command leaves most fleets with the old bugs. Its conditions, no older or postponing lease for
10 minutes, only protect the rollback. Safety holds for any moment, so the model finalizes without them. The postponement is in the lease and
not in the bucket, so it ends with the nodes that ask for it. The command `finalize` [waits for the shards](bugs/idempotency/finalized-before-upgrade.md) too.

A fleet with an application whose `schema` is missing refuses to finalize, because an empty object would conceal the deletion.

## Older releases

A lease without `renewal_count` is from 9fe86a9 or 83c3b02. A crashed fleet's leases are live too, so a starting node refuses only if one is renewed
within 3 s. Such a lease never becomes a member, and is fenced when seen. That removed witness revocation with its model, the copying of large changes
into a recovery result, and the fallbacks for absent fields. A backup still refuses a live node of 9fe86a9, which would ignore its pause.

## Evidence

- `spec/cluster_version.pml`: 195,127 states without a violation, and ten variants that each violate an assertion.
- `FinalizationTest` fails for each of six removed rules.
- The simulator detects five mutations, within 1 to 51 seeds. The claim and the handoff need a peer whose lease writes are delayed.
- On four real nodes at 400 requests/s and a store of 20 to 150 ms, all leases had format 2 within 160 ms of the first, and all shards after 5 s.
  No request failed. For 3 s, the median latency rose from about 120 ms to at most 200 ms, and p99 from 230 to 530 ms. That is one run, and includes
  the start of the command's JVM on the same four cores. A large fleet was not measured.
- A paused process of 60a4fa4 that resumed after the finalization was fenced 0.5 to 2 s after each of three joins, and never reported readiness.
- An idle node finalized 607 s after the last node of 60a4fa4 had left. That release then failed in `inspect`, `doctor` and `backup`, and the bucket
  stayed intact. It opened a backup from before the finalization, and refused one from after it.
- Beside a running node of 9fe86a9 or 83c3b02 the start failed with that node's id. After a `SIGKILL` of that node, its writes were served.

## Independent check

A model that had not written the code ran real processes of all four releases, once for each row. No answer was wrong.

| Attempt | Result |
| --- | --- |
| Checkouts in a mixed fleet; then `settings`, `init`, `backup` and `restore` of this release; then a crash of all nodes | The nodes, `doctor`, `inspect`, `export`, `backup` and `restore` of 60a4fa4 worked, and the stock was exact. Its node also opened this release's backup |
| Nine starts that alternate the two releases, with an added field, a widened `Optional` and `@StoredAs` | All started. 60a4fa4 replays a reply with the explicit nulls and quoted decimals of its first attempt |
| A backup of 60a4fa4, restored into a finalized fleet or opened by this release | Whole. Opening it does not finalize it at once |
| `backup` and `export` of 60a4fa4 on a finalized fleet | They exit with 1, and name the format |
| Three paused nodes of 60a4fa4 resume 0.3 s after the finalization, whose node is killed, under load | No lost write or stale read. They stay unready while a new node runs. Once none does, they report readiness and answer `data_corrupt` |
| Three nodes of 83c3b02, and of 9fe86a9, under load with large changes | A new node refuses to start. If they are paused, it takes over, and they stay unready beside it after they resume. No lost write or stale read |
