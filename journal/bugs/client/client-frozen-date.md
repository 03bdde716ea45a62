# A node without the store gave the client an old date, and commands failed on a healthy fleet

**Found by** two independent model testers of the client. It was a regression of the [deadline](client-delayed-request.md).

**Symptom.** One of three seeds had lacked the store for 50 s. In new clients, 5 of 12 commands with their own key got `request_expired`
from healthy nodes for 30 s. After a store outage of 60 s, all 62 calls from its last 12 s failed likewise in a running client.

**Cause.** `GET /v1/routes` reports the last date that the node has seen. The client adopted it although `hasLiveLease` was false, so
the deadline had passed when it was computed. A call keeps its deadline once an attempt may have run.

**Fix.** Only a table with a live lease supplies a date. A running client carries its last one through an outage on its monotonic
clock. A new client prefers a live seed, and sends nothing while it has none. It retries meanwhile, and the time counts against the
call's deadline. The same rule stops a first command without a fleet id and a deadline to a seed that has never joined.

**Rejected.** Computing a new deadline after a definite 503. That does not help a command with the caller's key, and a proxy can have
delivered the attempt twice. `CallDeadline` is unchanged.

**Test.** `FrozenDateTest`. Each of its three methods fails without the fix.

**Cost.** While no seed has a live lease, a new client's failure has status 0 instead of 503 `node_unavailable`, and each retry fetches
8 tables, one round at a time. The client has no date then, so [its wall clock](client-delayed-request.md) bounds a repeat.
A silent seed beside a fenced one delays each round by 2.5 s.
