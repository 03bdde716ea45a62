# Two tabs used up the connections to a node

**Found by** a model's independent test of release 0.4.0 in Chromium.

**Symptom.** With two tabs, each click took 12 s after one of three nodes was killed. With one node, clicks failed.

**Cause.** A browser has six HTTP/1.1 connections to a host, and each tab held four streams. Every command also started at the first node.

**Fix.** A stream needs one of four Web Locks per node, which all tabs share. A query without a lock is polled every 500 ms, and at once after the tab's own command.
Locks are per origin, so the page at `localhost` calls the nodes under that name. A tab keeps its node until that fails. With two windows on a busy machine, the first click
after a kill showed in the cart after 1.0 s, and the next three after 0.09 to 0.16 s.

**Rejected.** Closing the streams of hidden tabs does not help two windows. Sharing streams through a worker still needs one for each `?user=`.

**Test.** `ShopPageIT.keepsTwoWindowsCurrentThroughKillAndPause` and `servesMoreWindowsThanOneNodeHasConnectionsAndReportsItsPause`.

**Cost.** A polling tab sends up to eight queries a second, and sees others' changes up to 500 ms later.
