# A paused node left an old cart marked as live

**Found by** a model's independent test of release 0.4.0 in Chromium.

**Symptom.** After SIGSTOP of the node with the cart's stream, the page showed the old cart and "Live" for the whole pause.

**Cause.** A paused node closes no connection, and the page had no timeout after a stream's first event.

**Fix.** The page probes its node's `/readyz` every second. If that fails or takes a second, it says "Connecting", probes all nodes, and moves its streams and
commands to the first that is ready. A slow node that is still the first keeps them, so load alone aborts no request on a single node. The first click after a pause
showed after 1.8 s, and the next two after 0.09 and 0.15 s.

**Rejected.** A timeout on the stream: an `EventSource` hides the node's comments, which also come only every 15 s.

**Test.** `ShopPageIT.keepsTwoWindowsCurrentThroughKillAndPause` and `servesMoreWindowsThanOneNodeHasConnectionsAndReportsItsPause`.

**Cost.** One probe a second for each tab.
