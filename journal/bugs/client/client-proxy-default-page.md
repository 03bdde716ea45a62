# Behind a proxy whose default page has status 200, a command reached another fleet

**Found by** an independent model tester of the client's fixes.

**Symptom.** HAProxy passed `/v1/cells/`, and answered other paths with a page of status 200. The client sent neither `Cell-Fleet` nor
`Cell-Deadline`. After another fleet had taken the backend's address, it applied the client's command.

**Cause.** `RouteFetcher` tried `GET /v1/cells/fleet` only if `GET /v1/routes` had a status other than 200.

**Fix.** Every response that is neither a valid table nor a node's refusal leads to the second path.

**The same mistake elsewhere.** If the second path got a retryable failure, as from a proxy whose backends are down, the client kept the
first response. It concluded that the proxy passes neither path, and sent commands without both headers until its next refresh. It
now retries the fetch.

**Test.** `ForeignFleetTest.checksFleetThroughProxyThatPassesOnlyPrefixOfCells` with status 200, and
`sendsNoFirstCommandWhileSuchProxyHasNoBackend`. Both fail without the fix. `ProxyPageTest` now counts only commands: the requests for
the second path had used up its two pages.

**Cost.** A client does not start behind a proxy that passes the cells' paths but permanently answers 502, 503 or 504 for
`/v1/cells/fleet`, unless it passes `/v1/routes`.
