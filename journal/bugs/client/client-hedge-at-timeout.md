# A hedge delay that equals the attempt timeout did not disable hedges

**Found by** a comparison of `docs/java-client.md` with the code.

**Symptom.** With both settings at 200 ms, a call to a silent server started a second attempt while its first was in flight. The manual
says that such a delay disables hedges. No command applied twice, since both attempts have one key.

**Cause.** The hedge's timer starts with the attempt, but the attempt's timeout starts only when the request is written to a connection.

**Fix.** `Call` compares the two settings.

**Test.** `HedgingTest.sendsNoHedgeIfDelayEqualsAttemptTimeout` fails without the fix.

**Cost.** None.
