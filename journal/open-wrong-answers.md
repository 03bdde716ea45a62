# Why seven further wrong answers stay open

Each has an expected-failure test. The reasons come from a model's reading, and no fix was built for them.

| Issue | Fix that was considered | Why not |
| --- | --- | --- |
| [KI-41](../docs/known-issues.md#ki-41), renamed members | A generated table for TypeScript, as [in Python](bugs/client/python-result-members.md) | Possible. Its types come from another project's generator and are erased, so it needs a generator of our own, and every program must pass the table |
| [KI-42](../docs/known-issues.md#ki-42), `proxy_pass` with a path | A header that repeats the id | The node gets the same bytes as for the other cell. The header would protect only the client libraries, and a browser's preflight to an older node would refuse it. The shipped configuration keeps the path, which a test now checks |
| [KI-43](../docs/known-issues.md#ki-43), decimals in a replay | The header in the key's fingerprint | A documented repeat would get 422. The owner could convert the replay, but it too may run the version without the member |
| [KI-44](../docs/known-issues.md#ki-44), a paused entry node | Comments every few seconds, and a shorter timeout | Only silence shows a pause, so a delay remains. A new client would drop every idle stream of an older node, unless nodes announce their interval |
| [KI-45](../docs/known-issues.md#ki-45), `--delete-newer` | Keep new cells that exchanged messages only with each other | Balances show that for a whole set, and under load one message to a restored cell spoils it. Finding the subsets needs each message's ends, which a backup does not record |
| [KI-46](../docs/known-issues.md#ki-46), finished tasks | A stored count of tasks, which the lock returns | Possible, with a new key and field. The message balance cannot hold it, because `--all` must ignore that |
| [KI-47](../docs/known-issues.md#ki-47), `If-Match` on 0.3.0 | | [None exists](protocol-limits.md) |
