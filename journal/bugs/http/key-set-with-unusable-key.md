# One unusable key kept a revoked key valid

**Found by** an independent model tester, with the case `jwks_unsupported_curve`.

**Symptom.** After a key was removed from a set that also had a brainpool encryption key, its token still got 200 after 20 s.

**Cause.** Nimbus throws for the whole set if one key has an unknown curve, and a node keeps the previous keys while its file is invalid. A malformed key, a
private key, and a set without any usable key had the same effect.

**Fix.** Each key is parsed by itself, and ignored with a warning if that fails. A running node uses every file that is a JSON object with `keys`. Only a
starting node refuses a private key, or a set that has keys but no usable one.

**Cost.** A set whose only signature key is malformed now refuses every token, instead of keeping the earlier keys.

**Rejected.** Revoking all keys while the file is not JSON: a half-written file would end every stream. Ignoring a private key: its public part is still listed,
so the mistake would become an outage.

**Test.** `ScopedTokenTest.revokesRemovedKeyWhateverOtherKeysTheSetHas`.
