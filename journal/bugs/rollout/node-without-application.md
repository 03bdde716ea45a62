# A node without an application kept the application's cells unavailable

**Found by** an earlier [review](../../bugs.md), and reproduced by an independent model tester.

**Symptom.** A node without `--app` started before the first nodes with the application. It kept its shards, and 60 of 60 cells got 503.

**Cause.** The checks run only when a node starts. At that time the bucket had neither a schema nor a lease with cell types.

**Fix.** A node without an application drains as soon as it sees a member whose lease names cell types, and logs why. It then stays unready, and the
start-up check refuses it until it has `--app`.

Refusing the application's nodes instead is impossible: a lease of 9fe86a9 names no cell type either.

**Test.** `ApplicationCheckTest.nodeWithoutApplicationDrainsWhenNodeWithOneJoins`, which failed before.

**Cost.** If a fleet that runs the examples gets its first application, all its other nodes drain at once instead of one by one.
