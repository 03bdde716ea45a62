# A long map key stopped the PostgreSQL sink

**Found by** an independent model tester of the history.

**Symptom.** The example cart accepts a SKU of 4,000 bytes. The manual admitted that the sink stops at one, which let any shopper stop it for good.

**Cause.** The key was part of the primary key, and an index row holds about 2,700 bytes.

**Fix.** The primary key has the key's SHA-256 instead.

**Test.** `PostgresSinkIT` now writes such a key.
