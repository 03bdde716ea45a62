# The fleet id that clients check

**Decision.** Nodes agree on an id in memory. The Java client takes it from a seed and sends it with every request, and a node
answers 421 to any other id.

## Problem

An idle client kept a node's address, a node of another fleet took that address, and 99 of the next 100 writes went to the wrong
fleet. With the id, 100 of 100 reach the right one, with equal or different tokens.

## Options

| Option | Why it was not built |
| --- | --- |
| An id in the bucket, or the bucket's name | A copy has the same id, and two stores can have the same name |
| Check a header of the response | The write has been applied by then |
| Probe an address again after idle time | Leaves a race, and sends a low-rate client's requests through its seed |
| Fetch the id on every new connection | Also covers nodes of the first release, but adds a round trip just when a latency spike grows the pool |

## Details

- The smallest id wins and starts with the store's date, so a joining node does not change the id of a running fleet.
- The id is checked before the token. Otherwise a fleet with another token answers 401, which no client retries.
- Asking only the seeds after a mismatch was the first design. But a client can outlive its seeds' addresses, and would then follow
  whichever fleet took one. So a known node that still has the id also keeps it, although only seeds can supply a new one.
- Seeds that disagree supply none. Preferring the oldest id would choose a foreign fleet over one that has just restarted.
- At first no request waited for the id, and any id of the seeds replaced a vanished one. [That lost writes](bugs/client/client-foreign-fleet.md).

A foreign node of the first release ignores the header, and takes requests until one of its tables reveals that it has no id.
