# Deploys behind load balancers

**Decision.** A stopping node serves until its traffic has ceased, judged by its own recent gaps between requests. It counts new
connections only if something polls its readiness. A starting node binds its cell port early and holds connections until it can serve.

**Since replaced in part.** A starting node now [refuses connections](bugs/http/slow-start-refusals.md), and a stop can [end earlier](deploy-duration.md).

## Problem

HAProxy's default checks need up to 6 s to notice a stop, and the node closed its port after 2 s: 5-8% of a deploy's requests failed.
Meanwhile a client that had noticed at once cost each stop [2 s more](graceful-stop.md), for idle connections that it never used again.
Sixty nodes took 522 s, against a target of 420 s.

## Options

Only the last row of each group was built.

| Option | Result |
| --- | --- |
| A longer `--shutdown-delay` | 7 s more for every node, whatever the client |
| Always wait for silence | nginx and TCP checks notice only a refused connection, so each stop would take 26 s |
| Wait for a number of failed checks | Two backends of one HAProxy look like one checker at twice the rate |
| Wait for silence if the readiness is polled, and otherwise only for open connections | Chosen |
| A fixed silence | Too short for a request every 3 s, or too long for 500 a second |
| Three times the longest recent gap, within 1-6 s | Chosen |
| Refuse connections while starting | HAProxy retries one server for 3 s, and a start takes longer |
| Hold requests after their dispatch | They would bypass admission and the pause check |
| Do not read a new connection, for at most 4 s | Chosen. The existing limits on a request's age apply |

The header with which the Java client opted out of the wait for idle connections is gone. That client also retried on a random seed,
which could be a starting node, so it now prefers the nodes in its route table.

## Measurements

`examples/deploy-scenario/run` deploys three nodes under about 500 commands/s that are never retried. One run each, on a shared machine:

| Load balancer | Failed commands | A node's turn, s |
| --- | --- | --- |
| HAProxy 2.6 with `option httpchk` | 0 of 22,000 | 9.9-11.7 |
| The same with `--shutdown-delay 0`, as a control | 19 of 6,960 | |
| HAProxy with TCP checks | 0 of 10,600 | 6.7-9.0 |
| nginx 1.31 | 0 of 16,320 | 7.6-8.4 |

The TCP checks are not in CI, because they pass only if a JVM binds its port within 3 s of its predecessor's stop.

One node's turn, in seconds, under `bench` with four nodes, 8,000 cells and 1,500 requests/s. Old and new alternated twice, with four
restarts each, on 18 cores with a load average of 34-42.

| Phase | Before | After | Cause |
| --- | --- | --- | --- |
| The gate, except for the canary's 5.3 | Under 0.1 | Under 0.1 | |
| SIGTERM to drained | 0.4-1.2 | 0.4-0.9 | It overlaps with the shutdown delay |
| SIGTERM to exit | 2.4-4.3 | 2.4-2.5 | No wait for idle connections once traffic has ceased |
| Start to the cell port's bind | 1.7-2.8 | 1.1-2.3 | It precedes the peer key's creation |
| Start to ready | 4.3-5.3 | 3.8-4.6 | The warm-up overlaps with loading the application |
| The turn; its mean | 6.9-8.7; 7.7 | 6.3-7.2; 6.5 | |
| Write p99.9 of the deploy, ms | 176, 146 | 162, 133 | The warm-up is as long as before |

What remains is the shutdown delay of 2 s, 0.5 s of JVM start and argument parsing, the warm-up of 2 s, and a join of 1.1-1.3 s. Probing
the bucket during the warm-up would shorten the join, but the warm-up continues through it, so the node would only be colder.

## Costs

- If one program polls the readiness and another keeps sending regardless, each stop takes 26 s. Two fault scenarios in CI have such
  clients, and now take about 3 minutes each.
- A client that rarely uses its connection to a busy node is no longer waited for after the shutdown delay.
- A connection with a cell request may idle for 65 minutes, to outlast Envoy's hour. Envoy, Google's and AWS's balancers were not run.
