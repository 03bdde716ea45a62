# The disk store served bytes that nobody wrote

**Found by** an independent model tester of backups.

**Symptom.** After the store had briefly been short of file descriptors, 44 to 59 of 960 GETs returned a body that began with a part of
the file's header.

**Cause.** A PUT replaced the file, and then failed to open the directory for its sync. The index kept the old size and ETag, and a
read seeks by that size.

**Fix.** The directory stays open. If its sync fails all the same, every later read or write of an object fails until a restart, which
syncs the directory and indexes the files.

Indexing the new version instead would be unsafe: the writer's retry would get a 412, read its own bytes, and take them for durable.

**Test.** `DiskStorageTest.servesNothingFromReplacedFileAfterFailedSyncOfDirectory`, which failed without the refusal. The tester's
script now finds 0 wrong GETs.

**Cost.** The store needs a restart after a failed sync.
