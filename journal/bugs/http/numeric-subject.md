# A numeric `sub` merged users

**Found by** a model's independent test, `numeric_subject`.

**How it showed.** Two subjects of 21 digits reached the cell as the same "1.1016948447438627E20". The TypeScript client also missed a change of a numeric subject between attempts, and applied a command twice.

**Cause.** Nimbus converts a number in `sub` to a string, through a `double` if it is large.

**Fix.** A node refuses a `sub` that is no string, as RFC 7519 requires. It also ignores a key whose `key_ops` has neither `verify` nor `sign`, which the same model saw verify a signature.

**Rejected.** Accepting small integers: an issuer's tokens would work until its ids grow, and each client would need the same conversion.

**Cost.** A signer that writes numbers must change before the upgrade.

**Test.** `ScopedTokenTest.refusesSignedTokenWithInvalidClaims` and `acceptsOnlyKeyWhoseOperationsIncludeSignatures`.
