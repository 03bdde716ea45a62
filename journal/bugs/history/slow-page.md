# The feed never advanced past a page that took over 9 s

**Found by** a model's independent test of the clients, as the case `feed_page_timeout`.

**How it showed.** With 1.5 MiB/s from the store and one change of 20 MB, every request got 504 for 90 s. A throttled store did the same with small changes.

**Cause.** The listener answered after 9 s, and the page that arrived later was discarded. The repeat read it again.

**Fix.** After 8 s the request gets 503 `history_unavailable`, and its read goes on. `PendingPages` gives that read, or its page, to the next request with the same position, for up to two minutes after it has finished.
A page that another page needs the memory of is dropped earlier.

**Test.** `HistoryEndpointTest.repeatedRequestGetsPageWhoseReadOutlastedItsPredecessor`, which uses the new class. The case passes, with one 503.

**Cost.** An unclaimed page stays in the budget of results for those two minutes. A consumer that never returns to the same node within them still does not advance.

**Rejected.** A longer timeout only moves the limit, and load balancers have their own. Returning the finished part of a step does not help with one large change.
