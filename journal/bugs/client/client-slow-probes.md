# A silent backend delayed the client's switch to its restarted fleet

**Found by** an independent model tester of the client and load balancers, as a lead. It was a regression of the
[foreign fleet's fix](client-foreign-fleet.md).

**Symptom.** All nodes restarted behind a TCP load balancer that sent every second connection to a backend that never answered. The client
took the new fleet id after 30.5 s, and a command succeeded after 38 and 44 s, which exceeds the default retry timeout.

**Cause.** `FleetIdVerifier` sent its 16 probes of each seed in sequence, and each could wait for its timeout of 2 s.

**Fix.** The same 16 probes run in two rounds of 8. The client then took the id after 10 and 14 s, and the command succeeded after 16 to
26 s in three runs. Its other fetches and its own attempts still reach the silent backend half of the time.

**Test.** `ForeignFleetTest.followsRestartedFleetAlthoughProbesReachSilentBackend` fails without the fix.

**Cost.** A verification opens up to 8 connections to a seed at once, as a new client does.
