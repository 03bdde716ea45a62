# A running node read the resources of the next version

**Found by** two independent model testers, of the programming model and of deploys.

**Symptom.** After a new JAR was renamed over the old one, as the manual advises, a node of version 1 stored and acknowledged 200,000 instead
of 11,900. It had read the tax rate of version 2. `ServiceLoader` likewise found the provider of version 2.

**Cause.** Only class files were read at start-up. A resource had a `jar:file:` URL, which the JDK opens by path on use. JARs in a manifest's
`Class-Path` were opened late too, and the default version label came from a second read of the files.

**Fix.** Each JAR, also those of a `Class-Path`, is opened at start-up and stays open. Its URLs have a handler that reads that open file
(`ApplicationJar`). The label is computed before and after loading, and a node whose JARs changed in between does not start.

A private copy was rejected, because a node needs no disk and a cleaner of `/tmp` would remove the copy. Holding all entries in memory would
charge large resources to the heap.

Overwriting a JAR in place with `cp` still damages the open file, and a directory in a `Class-Path` is still read on use.

**Test.** `ReplacedJarTest`, whose three tests failed before. The race with the label has no test.

**Cost.** One file descriptor for each JAR, and one more hash of the JARs at start-up.
