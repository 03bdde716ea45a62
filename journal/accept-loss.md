# Accepting the loss of an object

**Decision.** The operator's process rewrites each affected shard from what remains, and publishes it as released. A cell returns to the last state that its
intact changes give without a gap. Nodes only refuse to claim a record that the command has locked.

## Problem

One damaged layer, roll-up or ownership record failed its cells for good, unless the bucket had versions. The only way out was to replace the whole fleet by a
backup, which loses every cell's writes since then.

## Options

| Question | Option | Verdict |
| --- | --- | --- |
| Who repairs | The nodes, after a declaration in the bucket | They could use resident cells. But each claim, load and merge would need a second, rarely run path, and the names would need a stored report |
| | **The command** | It uses conditional writes and fences, which are safe at any moment |
| The changes after a lost one | Apply them anyway | It keeps more bytes, but yields a state that never existed: a map's count would differ from its entries |
| | **Discard them** | Except a deletion, or deleted data would return |
| The version of an affected cell | Keep it | A later write would reuse a version, which `If-Match` trusts. A task would reuse its idempotency key, and a provider would drop the new payment |
| | **Add 10⁹ to it and to the message sequence** | Also if the loss is only possible |
| Which cells to name | The object's whole hash range | A flush spans its shard |
| | **Those without a continuous change after the gap** | Intact blocks are found by their frame headers and checksums, so this needs no index |
| The layers of a lost ownership record | **Every layer that starts in the shard, and all recovered records** | Versions order them. Only the record's inline changes and key files are lost |
| Its owner | Ask the admin API, or add the owner to the version mark | Neither sees a claim whose write has been applied and whose node is paused |
| | **Fence every node, one at a time** | Slow in a large fleet, but it needs no assumption |
| History | Publish the repair as changes | The feed's consumers would see a gap in versions either way. The command refuses while history is on |

A fenced owner's shards are claimed within milliseconds, so the command would lose every race for the record. It therefore first sets `lost_key`. Safety does not
depend on that field, because the final write is conditional.

The command runs the whole repair twice, the first time without writing. That preview is also the proof that each key is damaged and needed.

## Tests

`AcceptLossIT` runs a node process with a damaged layer beside concurrent writes, with all roll-ups, segments and marks of a crashed node damaged, and with two
ownership records and a version mark. `CellFileTest` damages a file with a paged cell at every 3,001st byte. `CorruptionScenarios` accepts the loss after each of its kinds of damage on four nodes, but has not run since.

## Not done

- A damaged lease. Without it, the logs that its node used are unknown, so all would have to be sealed.
- The simulator does not run the command.

## Verdicts on the limits of 0.4.0

The reasons are a model's. A second model read them, and proposed the fixes that are marked as not built. None of those has been tried.

| Limit | Verdict |
| --- | --- |
| A cell that was only in the lost object is not named, and reuses its versions | [Fixed](bugs/damage/lost-cell-numbers.md) for versions and messages, by a floor that replaces the 10⁹ above. Unless the cell is resident, it is not named. **Not built:** a second object with each layer's names, which doubles the PUTs of checkpoints and merges, and which an owner of 0.4.0 would not write. A backup names the older cells, through `restore --dry-run` |
| A damaged segment that is a batch's only copy, or the last one, fails all cells of the failed nodes | The lost bytes were the only record of which cells they changed, so serving any of those cells could return an older state. They fail loudly, and `accept-loss` keeps every other write. **Not built:** a filter of the previous segment's cells in each segment, so that only those fail. It needs no further PUT, but adds bytes to every commit, and a recovery that finishes for only some of a shard's cells. The last segment has no fix without another copy on the commit path |
| A damaged lease cannot be repaired or accepted | A refusal before any change: the command takes no key under `leases/`. A repair would be a new feature, which must seal every log of the fleet |
| Resident cells, and intact writes after a gap, are discarded | [Fixed](bugs/damage/accept-loss-resident-cells.md) for whole resident cells. A write after a gap has no state to apply to, unless a backup holds exactly the version at the gap's end. **Not built:** reading a backup during the salvage, and printing the discarded writes. Both are new features, and the first helps only a cell that had no write between the backup and the gap's end |
| Pending work takes effect twice, other cells keep the effects of lost writes, and a lost record forgets its keys | The [keys](bugs/damage/accept-loss-keys.md) are fixed. A task [keeps its key](task-keys.md), also if its handler runs again. A message is not sent again if any remaining change shows its delivery (`CellSalvageTest`). Otherwise only the lost bytes knew that, since a receiver forgets a message after 3 minutes: dropping it could lose it, so it is sent, and the cell is printed with `pendingWork`. **Not built:** message keys in the key files, which adds a stored entry to every delivery for the whole retention, or each sender's highest sequence in the receiver, which grows with the senders and can never expire. A receiver on 0.4.0 would keep neither. Undoing an effect in another cell would discard that cell's acknowledged writes |
| The repair of a key file makes all cells forget their older keys | [Fixed](bugs/damage/accept-loss-keys.md) |

## Independent check

A model that had not written the command read it against claims, logged handoffs and prepared claims, and ran nothing. A rewrite fences the owner and the successor, and skips both their generations. It found no lost write or
second owner, apart from [one order that depended on a clock](bugs/ownership/prepared-claim-after-accepted-loss.md), which is fixed.

A [later review](release-review.md#accept-loss) ran the command on a fleet under load.
