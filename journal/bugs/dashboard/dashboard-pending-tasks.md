# A lookup omitted pending tasks and handlers

**Found by** a model's independent test of release 0.4.0 in Chromium.

**Symptom.** A cart whose payment task kept failing showed "Pending messages none", and no other work.

**Cause.** `StateExcerpt` read only the alarms and the outbox.

**Fix.** The lookup has the lists `tasks` and `handlers`. An owner of 0.4.0 omits them, and the dashboard then says so.

**Test.** `StateExcerptTest.describesTasksAndHandlers` and `DashboardTest.showsPendingTasksAndHandlersOfCellWithoutState`.

**Cost.** Two more lists of at most 50 entries in a lookup.
