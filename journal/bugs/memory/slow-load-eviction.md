# A cell that loaded slowly was evicted before its use

**Found by** an independent model tester of cell state.

**How it showed.** With a full cache and a load of over 7.5 s, an alarm had not fired after 5 loads.

**Cause.** The request had expired before it recorded an access, so the cell was the first to be evicted.

**Fix.** After a load of over 5 s, the requested cell stays for 6 s, which outlasts a wakeup's backoff. The expired attempt is
still refused.

**Test.** `BlockedAlarmTest.firesAlarmOfCellWhoseLoadOutlastsDeadlineWhileCacheIsFull` fails without it. On real processes the
alarm fired (1 run).

**Cost.** Other cells are evicted instead.
