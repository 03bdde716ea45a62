# A node did not trust the authority that `doctor` had accepted

**Found by** a model that tried scenarios from other systems' public bug reports.

**Symptom.** With `CELLFLEET_CA_CERTIFICATE` set, `doctor` passed. A node with the same environment never completed a TLS handshake.

**Cause.** Commands and nodes built their TLS settings separately, and only the commands read the flag.

**Fix.** Both call `TrustOptions.createBucketTlsContext`. It also reads `AWS_CA_BUNDLE`, which users of the AWS CLI already have. The CLI lets
that bundle replace its authorities; here it adds to them, so that a bundle meant for another service cannot stop a node that works today.
A missing file is an error and not skipped, since the handshake's failure would hide the cause.

**Test.** `StoreAccessIT.nodeTrustsPrivateAuthority`, for the variable of the flag and for the bundle.
