# The Java client sent commands without a deadline to upgraded nodes

**Found by** a lead from a review of the [frozen date](client-frozen-date.md): a fenced seed beside one that answers 404.

| Symptom | Cause | Fix |
| --- | --- | --- |
| A client was idle while its fleet was upgraded. Its next command had no `Cell-Deadline` | Earlier releases supply no date, and a request waited for a new table only after an idle hour | A client without a date sends nothing unless a seed or node has answered within 10 s |
| One seed was fenced, and a proxy at the other answered 404 for the time being. The first command had no deadline, although all nodes were new | The proxy's page counted as a table with a live lease | Beside a fenced seed, a refusal counts only if a node sent it |

Such a command [applies twice](client-delayed-request.md) if the network delays an attempt for minutes.

**No bug.** The lead itself, a fenced seed beside a live one of an earlier release, also repeats: 14 of 14 commands to the rejoined node
had no deadline. That fleet cannot honor deadlines anyway, because its older node ignores them, and waiting would let one fenced
canary block all new clients. What mattered is that the client stayed without a date after the last older node had gone.

**Test.** `MissingDateTest`. The method for each row fails without its fix.

**Cost.** Until a client has had a date, a request after 10 idle seconds waits for a route table. If that fetch fails, the attempt
counts as unsent and is retried. A new client does not start while one seed is fenced and the others hide both discovery paths.
