# Telling a bucket from a plain copy by the store's date

**Decision.** A bucket's origin is its name, its prefix and the `Last-Modified` date of the object `origin`, which nothing rewrites. The fleet id and
the permission to start tasks each record the origin for which they hold. A node that listens beyond loopback needs tokens with a fleet id.

## Problem

A plain copy has every stored byte, so it [accepted the original's tokens](bugs/client/wrong-fleet.md) and [ran its tasks](bugs/wakeups/plain-copy-tasks.md).
The [fleet id](token-fleet-id.md) was also optional, so the default protected nobody.

## Options

The options were not measured.

| Option | Verdict |
| --- | --- |
| Record the store's URL | Nodes reach one store by different URLs, and two stores have the same URL in two networks |
| The ETag of an object | It is the MD5 of the body, so a copy has it too |
| A version id | Only with versioning |
| The date of `fleet`, recorded inside it | It is known only after the write, so it needs a tolerance. And a fleet on loopback has no `fleet`, but has tasks |
| Checks in each client | Three implementations, and none for `curl`. A new client has nothing to compare with but its token |
| The date of an object of its own | Chosen. The comparison is exact, and the store sets the date on every write |

## Choices within it

- **A date has whole seconds,** so whoever creates the object waits for the store's next second. That costs up to 1 s, once in a bucket's life.
- **A copy serves on loopback without tokens,** as before, so that `dev` and a look at a copy need no step. It starts no task.
- **One token of each pair needs an id.** With both required, clients and nodes would have to change at the same instant.
- **A record of 0.4.0 gets the origin of the first bucket on which a new node sees it,** unless `settings` name another bucket. Requiring `init` again would
  have stopped the upgrade of the fleets that had followed the manual. So a copy from before the upgrade is recognized only by its name, and with paused tasks it accepts the tokens under any name
  ([KI-95](bugs/client/copy-before-upgrade.md)).
- **`task_origin` repeats the location,** because `tasks resume` of 0.4.0 changes only `task_bucket`. The stale date would pause those tasks in the upgrade.
- **Plain `init` on a copy gives it a new id,** as on a backup. `--fleet-id` keeps the old one. Neither resumes tasks.
- **The object also proves that `settings` have existed,** which makes [their deletion](bugs/damage/deleted-settings.md) detectable.

A clone that keeps names and dates, such as a snapshot of the store's disks, has the same origin. Nothing in the S3 API tells it from the original, so that is assumption A-10.
