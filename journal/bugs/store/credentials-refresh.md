# Expired credentials were never replaced

**Found by** an independent model tester of the store connector.

**Symptom.** A node whose clock was 20 minutes behind kept its expired token. So did one whose `credential_process` hung once. Both
answered 503 from then on.

**Cause.** One thread polled one provider of the SDK, which judges expiry by the host's clock and has no timeout for a process.

**Fix.** The next refresh uses a new provider after the store has rejected the current credentials, which includes `AccessDenied` for a
revoked session. Each call has its own thread and a timeout of 60 s, or twice the previous call's duration, after which a new provider is
tried.

**Test.** `S3ObjectStoreTest.usesNewProviderAfterStoreRejectsCredentials` and
`CredentialsCacheTest.replacesProviderWhoseCallNeverReturns`. Both failed without the fix. With the lagging clock, the node served again
10 s after the expiry.

**Cost.** A node that lacks a permission fetches credentials every 10 s. A hung process and its thread remain, because the SDK gives no
handle to it.
