# A node logged a false invariant violation at its shutdown deadline

**Found by** an independent model reviewer of the testers' unconfirmed suspicions.

**Symptom.** With a throttled store, 3 of 4 nodes logged "Invariant violation; the node will rejoin" as they exited.

**Cause.** The threads were stopped while the core still ran, so a store retry reached a terminated thread.

**Fix.** The cleanup first closes the core's scopes on the event loop, and waits at most 200 ms for that.

**Test.** `FleetNodeFactoryTest.stopsCoreBeforeClosingItsServices`, which failed without the fix. In the original case, none of 4 nodes
logs the message.

**Cost.** None.
