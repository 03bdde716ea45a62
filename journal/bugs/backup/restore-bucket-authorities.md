# `restore --ca-certificate` could not read a bucket with a public certificate

**Found by** an independent model tester of the operator commands, by reading.

**Symptom.** The admin API had a private CA, and the store a certificate that the JDK trusted. `restore` exited with 1 and "unable to
find valid certification path" before any write. It worked only with a file that held both authorities.

**Cause.** The flag replaced the JDK's authorities for every connection of a command. `backup` between two stores shares that code, and
so does every command that reads the bucket while `CELLFLEET_CA_CERTIFICATE` is set for the admin API.

**Fix.** Connections to a bucket trust the file and the JDK's authorities, which the nodes trust for it too. Connections to a node
still trust only the file.

**Test.** `BucketTrustTest.restoreTrustsBucketWithAuthorityOfJdkOrFlagOnly`, which failed before. On real processes, with the store behind
TLS, the restore failed before and succeeds now (1 run each). A store with an unknown authority is still refused.

**Cost.** The flag no longer excludes other authorities for a bucket. `-Djavax.net.ssl.trustStore` in `JAVA_OPTS` does.
