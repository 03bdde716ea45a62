# `doctor` passed a gateway behind which no recovery ends

**Found by** an independent model tester of the store connector.

**Symptom.** Behind a body limit of 1 MiB, `doctor` passed and writes were acknowledged. After a crash their cells got 503.

**Cause.** `doctor` wrote only 1,000 bytes, and nodes retry a 413 for ever.

**Fix.** It writes an object of 96 MiB, a node's greatest backlog. Layers have no fixed maximum, so no size proves a limit harmless,
and the manual says to set none.

**Test.** `DoctorCommandIT.failsBehindGatewayThatLimitsRequestBodies`, which failed before. The tester's script passes.

**Cost.** Each run uploads 96 MiB, which a bucket with versioning retains as a noncurrent version.
