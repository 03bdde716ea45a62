# A new owner expired no idempotency record for 3 minutes

**Found by** independent model testers of cell state and of the cell API.

**How it showed.** After one deploy a busy cell refused all commands for 106 s. After a restart, records that had long expired
blocked a cell again. With a new owner every 150 s, deleted bytes were still stored after 842 s.

**Cause.** The horizon needs 170 s of samples of both clocks, and each incarnation began with none.

**Fix.** A joining node takes over the samples of its oldest peer, with their ages. Without a peer, records that are old by the
store's date alone are kept for lookups but do not count towards the limit, up to twice the limit in all. Storing the horizon in
the ownership record was rejected: a date that was once ahead would persist. A fleet that stops as a whole every 2 minutes still
erases nothing, because no clock but the store's spans its restarts.

**Test.** Both methods of `InheritedHorizonTest`, and `RepeatTest.newIncarnationHasRoomBesideRecordsThatAreOldByStoreDate`, fail
without it. On real processes 1,160 of 1,160 commands succeeded through the deploy, and the restarted node accepted its command (1
run each).

**Cost.** One more peer call per join.
