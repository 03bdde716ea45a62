# Replies without a write

**Decision.** A client's command that returns or rejects is always logged. Without mutations, its change has equal versions and
holds only the idempotency record.

## Problem

Only a write recorded its key. An attempt of `removeTag` waited in a paused entry node, its retry found no tag and got 200, the
client added the tag, and the first attempt then removed it. The manual documented this ("a repeat runs again"), and both history
checkers allowed it, which is why no seed had failed.

## Options

Only the last was built.

| Option | Outcome |
| --- | --- |
| The client marks retries, and only those are recorded | Needs a header, which curl and proxies that retry by themselves do not send |
| Remember the key in the owner's memory | Lost in a failover, which is when retries happen |
| Log it as a write | `Cell-Version` would advance without a write |
| A second counter for changes, beside the version | The first release checks the chain of versions, and would drop the counter in a merge |
| A change with equal versions | The first release merges and loads it unchanged. The commit also replaces the ownership check |

## Consequences

- **A version no longer tells whether a state has a change.** A handoff's target therefore applies such a change whenever the
  versions match, since applying it twice is harmless. The first version of that rule failed 6 of 400 seeds: after a split, it
  compared with the applied state but changed the committed one. Without the rule (`drop-record-in-handoff`), 4 of 206 seeds fail.
- **The first release replays any record as a success.** A rejection's key has one more byte, so that release's exact lookup
  misses it, and the same seek finds it here. Three real nodes were upgraded and rolled back one by one: all 20 rejections were
  replayed after a crash of the whole fleet, and stayed 409 after the rollback. An older owner may run such a key again and write,
  so a lookup returns the latest record. Rejections are recorded only without older nodes, and `Cell-Rejection-Recorded` tells a
  client with another attempt in flight which case it has.
- **A cell that was never written can have records.** A merge drops a change that has neither a new version nor a live record, and
  the owner drops the cell from memory. In an idle shard the bytes stay until the next merge, like any expired record. A scheduled
  purge would rewrite every shard every five minutes under an ordinary load of rejections.
- **Two kinds of command stay unrecorded.** An alarm's or message's record would count as its receipt. And a command without a
  client's key needs none unless the entry node has an earlier attempt with an unknown outcome.
- **Cost.** Rejections now count towards a cell's limit on idempotency records, with their problem document.

Removing the record of a rejection, or of an empty command, fails each of the first three seeds.
