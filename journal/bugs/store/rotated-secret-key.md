# A rotated secret key stopped the fleet

**Found by** a model that tried scenarios from other systems' public bug reports.

**Symptom.** MinIO's secret changed under the same access key. The node's `credential_process` did not run again, and queries got 503 46 s
later. When the access key changed too, service returned in 9 s.

**Cause.** The [earlier fix](credentials-refresh.md) replaced the provider for five listed error codes. MinIO answers `SignatureDoesNotMatch`
here, and has `InvalidTokenId` where S3 has `InvalidToken`.

**Options.** Two more codes would have fixed this store and missed the next one. The status is what stores share, so every 401 and 403 now
counts, whatever its body. Only status 400, which has many other causes, keeps a list. A wrong guess, such as a 403 for a skewed clock, costs
one call of the credential chain per 10 s, and the old credentials stay in use if that call fails.

**Test.** `S3ObjectStoreTest.recognizesRejectedCredentials`.
