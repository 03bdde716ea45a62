# `inspect` exited with 0 after a failed write of its output

**Found by** an independent model tester of backups.

**Symptom.** With a limit on the file's size, `inspect --json` wrote 440 of 1,000 lines and reported success.

**Cause.** The listing took every write error for a reader that had exited, and the other commands but `export` did not check at all.

**Fix.** Any command that would exit with 0 exits with 1 if a write to stdout has failed, unless stdout is a pipe. The check is at the
end, so a full disk does not interrupt a rollout or a restore.

**Test.** `BucketCommandsIT.failsIfOutputFileCannotBeWritten`, which failed before, and `inspectSucceedsIfReaderOfItsPipeExits`. The
tester's script passes.

**Cost.** None.
