# Concurrent fault scenarios exhausted the test's file descriptors

**Finder.** A model auditor's run of the whole fault suite, in [round 15](../../final-audit.md).

**Symptom.** With several fleets at once, the test's JVM reached its limit of 20,000 file descriptors. Unrelated scenarios then failed in
the same second, one with 305 late or lost responses that no node had caused.

**Cause.** One JVM held the clients and relays of all fleets, but the limit applies to a process. Each load client allows itself 85% of it,
the probes' connections have no bound, and the relay needs two more descriptors for each connection. On a busy machine, one scenario with
a relay peaked at 12,767 descriptors and another at 10,022, so these two alone can exceed the limit. Scenarios without a relay peaked at
1,434 to 3,799.

**Fix.** `bin/test-faults` starts one JVM per fleet, each with its own range of ports. Smaller connection pools were rejected, because
requests would wait in the client instead of reaching a paused or isolated node.

**Test.** None forces the exhaustion. Each scenario records the descriptors at its start and at its peak in `results.txt`.

**Cost.** The JVMs take whole classes, so a run lasts at least as long as its longest class.
