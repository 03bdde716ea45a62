# Modelling the protocol as built

**Decision.** Spin models describe the protocol as it is built, and each safety rule has a variant without it that must fail.

The core departs from the first design in four ways, each of which had only an argument in a comment.
The [models](../spec/README.md) were written from the code to check them. All four hold at the
models' bounds.

| Departure | Why it holds |
| --- | --- |
| Sealing does not list again, deletion removes seals up to the floor, and a closed log is not sealed. | Every slot below the last data slot started earlier, so its batches are in that slot, in its cover, or released. A seal that replaced a deleted segment is exposed by reading the floor afterwards. |
| The owner is its own second witness. | Two witnesses were needed only for their two clocks, and the owner has one. |
| A writer drops records when their owner reports a roll-up. | The owner reports only what its lease has published, and the fenced lease is no older. |
| A checkpoint holds committed records, a handoff all, and the target replays on a snapshot. | The shard is held exclusively from the snapshot to the conditional write. Without that, `CHECKPOINT_AFTER_SNAPSHOT` loses a write. |

| Model | States | Failing variants |
| --- | --- | --- |
| `log_sealing` | 14,010,166 | 13 |
| `shared_log` | 2,713,208 | 7 |
| `read_path` | 1,209,416 | 13 |
| `ownership` | 334,771 | 11 |

## Choices

- **Records are deltas.** If a record holds the whole new value, replaying old records is harmless
  and the sequence filter looks redundant. The core logs deltas, so the model asserts each one's
  previous state.
- **One tracked record.** The sealing model follows one record and treats all other batches as
  releasable, instead of keeping a set for each slot. Its first version also let the owner roll that
  record up, and exhausted 2 GB after about 18 million states. A rolled-up record cannot be lost, so
  that branch checked nothing. Removing it and resetting dead variables gave 14 million states in
  36 s. The two changes were not measured separately.
- **A variant is a constant, not a preprocessor branch.** The rule and its removal are one
  expression, and `spec/check` reads the list of variants from the model, so none can be forgotten.
