# A token's expiry time could overflow

**Found by** an independent model tester, who compared the code with Nimbus's source.

**Symptom.** A signed `exp` of now + 100 + 2^61 s was accepted until the wrapped time. A null `sub`, `exp` or `grants` was refused with the text of a
`NullPointerException`.

**Cause.** Nimbus converts seconds to milliseconds without a check, and takes a null claim for present.

**Fix.** The raw claims are checked first, `nbf` too.

**Cost.** The payload of a new token is parsed once more, after its signature has been verified.

**Test.** `ScopedTokenTest.refusesSignedTokenWithInvalidClaims`. The memory limit of input that awaits verification, which had no test, now has
`closesOldestConnectionWhenInputThatAwaitsVerificationExceedsItsMemory`.
