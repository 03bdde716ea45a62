# A backup omitted a damaged segment that MinIO did not list

**Found by** an independent model tester of clients and connectors.

**How it showed.** After one flipped bit in the metadata of a crashed fleet's newest segment, `doctor` and `backup` exited 0, and
the copy lacked an acknowledged write.

**Cause.** A reader that does not seal a log took its end from the listing alone. MinIO omits such an object, and fails a GET of
it.

**Fix.** Those readers also request the window of slots after the listed ones. If the file is empty, MinIO answers 404 and accepts
a seal, which is a [deleted segment](../damage/deleted-log-tail.md).

**Test.** `LogReaderTest.readsNewestSegmentThatListingOmits` fails without it.

**Cost.** Up to 40 more GETs for each log that such a reader opens.
