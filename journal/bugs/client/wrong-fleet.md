# By default, nothing kept clients and nodes from the wrong fleet (KI-2)

**Found by** a model's review of the clients and of the manual's caveats.

**Symptom.** With tokens that had no fleet id, a mistyped prefix served empty cells, and every client wrote to any fleet that shared its token.
A plain copy of a bucket accepted even the original's tokens with an id.

**Cause.** `init` was optional, and the object `fleet` was valid wherever it was copied to.

**Fix.** A node with a listener beyond loopback refuses to start unless its API and admin tokens have an id. `fleet` records the
[bucket's origin](../../bucket-origin.md), so a node with such tokens refuses a copy until `init` has run on it. No client changed: another fleet answers 401.

**Cost.** An upgrade step for fleets with other tokens, and one command after a bucket has moved. A node's start has up to five more GETs. The first start on a bucket waits up to 1 s.

**Tests.** `FleetIdIT.refusesListenerBeyondLoopbackWithoutFleetId`, `plainCopyWithSameNameServesOnlyAfterInit`, `initGivesPlainCopyAnotherId` and
`nodeAddsOriginToIdOfPreviousRelease`. The two expected failures in `ForeignFleetTest` give two fake fleets one token, so they now show assumption A-10.

**Upgrade.** Two nodes went to the new code, back and forward again, one at a time, under one client that kept its token: from 0.4.0 with plain tokens and with an id,
and from 0.3.0. Each of the 767, 767 and 813 commands applied once. `doctor` and `backup` of the earlier release worked in between, and a plain copy was refused afterwards.
