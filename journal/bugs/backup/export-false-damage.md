# A slow `export` reported damage in an intact fleet

**Found by** an independent model tester of backups.

**Symptom.** Into a pipe that took 5 MB/s, it exported 18 to 23 of 30 cells of 20 MB, and reported 8 to 14 damaged objects.

**Cause.** The scan read an ownership record and then waited for its buffer, while the fleet replaced the layers. Each retry waited
again, and any fourth failure counted as damage.

**Fix.** A retry keeps the buffer and starts from a fresh record. An object is damaged only if it fails again although a fresh record
or lease names it. After 50 replacements during one read, the command fails and says that the link is too slow. Logs follow the same
rule, and `doctor` verifies large changes one by one, so that a replaced one does not restart the rest.

**Test.** `BucketCommandsIT.exportReportsNoDamageWhileLayersAreReplacedRepeatedly`, which failed before. The tester's script exports 30
of 30 cells.

**Memory.** `backup`, `export` and `doctor` each succeeded with heaps of 512 and 256 MiB on a crashed fleet of two nodes with 50 cells
of about 20 MB, four of them with 570,000 entries (one run each). `backup` also holds the inline changes and log records of all nodes
at once, which was not measured on a large fleet.

**Cost.** None.
