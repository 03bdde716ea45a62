# A fleet id in the tokens

**Decision.** `cellfleet init` stores a random id in the object `fleet`, and prints tokens `cf_<id>_<secret>`. A node that has such a token,
secondary ones included, reads that object before it writes anything, and exits unless the ids are equal. No node creates the object, and no backup
copies it.

## Problem

An empty prefix is a new fleet, so a typing error in `--bucket` started a node that answered every query with an empty cell and
acknowledged writes. And a staging fleet that was started on a backup with production's environment accepted production's clients. The
[id that the Java client checks](client-fleet-id.md) is learned from the first node that it reaches, so it helps neither a new client nor `curl`.

## Options

None was measured. The check costs one GET at the start of a process.

| Option | Verdict |
| --- | --- |
| A fleet name in a flag, on nodes and clients | A second setting that every client must send, and that is copied along with a configuration |
| A flag `--create` for the first start | It stays in the unit file, and then protects nothing. It does not help clients |
| Hashes of the tokens in the bucket | Every rotation would need a write to the bucket, in step with the deploy |
| The id in the token | Chosen. Nodes and all kinds of clients already carry a token, and a node compares it as before. Since a fleet cannot start with another's token, it answers that fleet's clients with 401 |

## Choices within it

- **A token without an id keeps working, also on a new bucket.** Refusing it on a listener off loopback would protect more users, and would break
  every script that follows the manual of 60a4fa4. Such fleets keep the [checks against copies](fleet-identity.md). They gain the id with an ordinary rotation.
- **`init --fleet-id` requires data under the prefix.** It is typed during a disaster, and on a mistyped prefix it would recreate the original fault.
- **`init` on a prefix that has an id prints new secrets for it.** So it is safe to repeat, and serves for rotations.
- **`doctor` only warns if the prefix has data but no id,** because operators verify backups with the fleet's variables exported. My first version
  recognized a backup by its having no lease. It has one, which makes a missing root record count as damage.
- **`dev` and `bench` skip the check.** Their nodes inherit the shell's tokens, and use a bucket of their own.

A copy that other S3 tools make includes `fleet`, and so accepts the original's tokens. `FleetIdIT` has the other cases.

## Variables that nobody expanded

`CELLFLEET_BUCKET=s3://cellfleet/shop-${STAGE}` from systemd or Kubernetes started a fleet under `shop-null`, because picocli interpolates default values.
Taking the text literally, as the flag does, would silently move the fleets in which `STAGE` was set and the interpolation worked. So such a
variable is now an error (`MainTest`).

My first fix also called `setInterpolateVariables(false)`. picocli defines the names of its own help options by interpolation, so every `--help` printed
`${picocli.help.name.0:--h}`, and the test that rendered each help text did not look at that. Now only the defaults are escaped, and the test checks it.

## Independent check

A model that had not written the code started nodes with a fleet's tokens on a misspelled prefix, one in other case, a backup and another fleet's
prefix. Each node exited, and the misspelled prefixes stayed empty. A trailing slash, and a token that merely starts with `cf_`, worked. So did the tutorial,
from the release archive, and `doctor` and `backup` of 60a4fa4 after `init`. [Two forms of a token's text](bugs/backup/token-text.md) broke.
