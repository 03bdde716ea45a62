# Stopping without losing a request

**Decision.** A stopping node completes the TCP handshakes that have begun, and answers idle connections with 503. The fixed wait for
idle connections and its header were [later replaced](load-balancers.md).

In a [deploy of 600 nodes](real-machines.md), 12 attempts broke promise 4, and the 11 that were listed had lost their connection. The
guess was the 100 ms that a stopping node gave a request in transit on an idle connection.

## Causes

| Cause | Reproduction | Fix |
| --- | --- | --- |
| Closing the listener resets connections in their handshake. The client has seen the SYN-ACK and sent its request. | A TUN device that delays packets | `SO_BINDTOIFINDEX` with an index that no interface has: new SYNs are refused, and pending handshakes complete. The socket closes once `/proc/net/tcp` lists none. |
| It also resets the accept backlog. | `HttpServerStopTest` | The same |
| An idle connection is closed under a request in transit. | `HttpServerStopTest`, with a delaying proxy | An unsolicited 503, and a linger until its FIN is acknowledged |
| The Java client closed a connection after a failed write, with the refusal unread. | `ConnectionPoolsTest` | It reads on |

The guess probably named the lesser cause. A draining node ends each connection with its next response, so a client that is late
to notice the drain has used up its idle connections, and opens one for each request. A TCP proxy cannot show that race, because the
proxy's kernel completes the handshake. The run's records were not used to tell the causes apart. Its repeat lost no request.

## Measurements

Two nodes on a shared machine. The Java client sends 200 commands/s to one, through the TUN device and without retries. In the first
three rows it ignores readiness and goes on for 4 s after SIGTERM; one run each. Stop times include the shutdown delay of 2 s.

| One-way delay | Lost of 1,400, before | After | Stop before, s | After |
| --- | --- | --- | --- | --- |
| 10 ms | 3 | 0 | 2.3 | 2.8 |
| 300 ms | 73 | 0 | 2.9 | 3.7 |
| 900 ms | 267 | 0 | 3.6 | 5.7 |
| 2 ms; the client stops after 0.1 s and has up to 200 idle connections | 0 of 620 | 0 | 2.28, 2.25, 2.30 | 2.25, 2.23, 2.22 |

Other clients, against a mock server that sends the same kind of response. Envoy was not tried.

| Client | The 503 arrives while the connection is idle | A POST crosses it |
| --- | --- | --- |
| Go 1.26 | Closes at once and logs a line; the next request reconnects | 503 |
| JDK 25 | Closes at once; the next request reconnects | 503 |
| nginx 1.31 | The next request reconnects | 503 |
| curl 7.88 | **The next request reads the 503** | 503 |

The last row is the cost: a pool that does not check for input gets one retryable error per idle connection.

## Clients that miss an unsolicited response

The [audit](final-audit.md) found two more kinds of client, which lost 17 and 5 of 620 commands.

| Client | Mechanism | Would a longer linger help? |
| --- | --- | --- |
| Python's `http.client` | It writes the headers and the body separately. After the linger of 50 ms, the first write causes a reset and the second fails, with the 503 unread. | Yes, for its length |
| Node 20's `http.Agent` | It drops input on an idle socket, and removes the socket from its pool one event loop iteration after the FIN. A request in between gets `socket hang up`. | No: the 503 and the FIN are the cause |

Only a response that follows its request is safe with both. So a connection that has been idle for under 5 s now gets nothing until its
next request, for at most another shutdown delay. Node's default agent closes its own connections after 5 s. The request is refused
and not run, so it cannot prolong the stop. A connection that is idle for longer keeps the race; only outliving it would remove that.

With the audit's unchanged checks, the two clients lost 35, 30 and 35 of 1,240 commands before this change, and none in four runs after it.

The wait could add 120 s to a deploy of 60 nodes, so the Java client opts out with a header. The header is end-to-end, which keeps
the stop short behind a proxy too.

Three nodes on six cores of a shared machine, old and new alternately. The Java client stops sending 0.1 s after SIGTERM.

| Idle connections | SIGTERM to exit before, s | After |
| --- | --- | --- |
| Up to 200 of the Java client | 2.80, 2.71, 2.59, 2.58 | 2.51, 2.45, 2.56, 2.52 |
| Also one without the header, last used at SIGTERM | 2.59 | 4.67 |

Nothing in the change explains the gain in the first row. In two traces, the kernel took 0.32 and 0.37 s from `exit_group` to the end of
the process.

## Options not built

| Option | Why not |
| --- | --- |
| A longer grace period for all connections | Every stop pays it, and no length is enough. |
| Status 408, the convention for idle connections | In this API it is not retryable. |
| Closing idle connections when the drain starts | Clients still send at their full rate then, so requests that are now served would get 503. |
| Waiting for every client's FIN | A pool that does not read idle connections would cost each stop the whole timeout. |
| Dropping new SYNs with a socket filter | Those clients would wait 1 s for a retransmission before they try another node. |
| `Expect: 100-continue` on new connections | It adds a round trip in every burst, and helps only commands of one client. |
