# Peer transport

**Decision.** Peers exchange length-prefixed frames over TCP, so that a node knows whether a failed call can still arrive.

**Since replaced in part.** The frames are now [encrypted](peer-encryption.md), and a new node [warms up](jvm-warm-up.md).

## Problem

In a fleet of 60, 59 of 60 requests are forwarded, and the goal of 10,000 requests/s per core leaves
100 µs of CPU for a request on both nodes together. The core also needs to know whether a failed
call can still arrive: it answers 503 ("never applied") only if it cannot.

## Design

Length-prefixed frames on TCP, on the event loop that runs the core. gRPC and HTTP/2 were considered
and not built. The reason is the second requirement: whether a request has left the process would
have to be inferred from another library's queues and transparent retries. Here it is one map. A
request stays in `PendingCalls.unsentRequests` until the target has authenticated, and a failure is
`NotSent` only while it is there.

| Choice | Reason | Alternative, not built |
| --- | --- | --- |
| A connection with calls closes after 2 s without input; pings start at 0.5 s | After a partition, TCP's retransmission backoff would outlast the fault | Keeping the old connection for its pending calls survives longer pauses of the peer, but holds those calls to their full timeout |
| Connection timeouts count 250 ms timer ticks | A stall of the caller must not count as silence of the target | Elapsed time |
| The target sends `PONG` unasked while it receives input and sends nothing | A `PING` waits behind a large request, so a slow transfer would look dead | Splitting messages into interleaved fragments |
| A handshake with a node that has no incarnation is `NotSent` | `Gone` permits fencing, and a peer could read a lease before its writer knows that it is stored | `Gone`, which would detect a restarted process sooner |
| One timer per connection, for the earliest deadline | No timer is scheduled and cancelled per call | A timer per call |
| The send queue references payloads and copies 256 KiB at a time | Netty would copy a whole heap message to direct memory in one step on the event loop | One buffer per message |

`GONE` in the handshake is unauthenticated, because the new incarnation does not know the old
secret. It has the same effect as a refused connection. Frames after the handshake carry no MAC.

## Measurements

Two processes with an echo in place of the core, `wrk -t2 -c256 -d4s` (closed loop) with a 33-byte
POST, on a shared 32-core machine at a load average of about 8. CPU is process time per request,
compiler and collector included. The runs are in order, so they also show the warm-up.

| Run | Path | Requests/s | CPU at the entry node, µs | CPU at the owner, µs |
| --- | --- | --- | --- | --- |
| 1 | Forwarded | 17,400 | 174 | 29 |
| 2 | Forwarded | 34,700 | 28 | 5.1 |
| 3 | Local | 42,800 | 46 | |
| 4 | Forwarded | 28,300 | 31 | 7.6 |
| 5 | Local | 57,500 | 19 | |
| 6 | Forwarded | 61,600 | 16 | 2.4 |
| 7 | Local | 87,600 | 12 | |

After the first run, HTTP and the hop cost 19-38 µs together. That is a lower bound for a large
fleet: here 256 clients share one peer connection, so many frames share a system call, whereas at
500 requests/s to 59 peers nearly every frame has its own.

The first forwarded request between two cold JVMs took 149 ms, and the second 11 ms.

With the real core, three nodes and the local store (`wrk -t2 -c2000 -d6s` at one node, half writes,
20,000 cells, load average about 39), four successive runs from a cold start used 1,504, 562, 150
and 126 µs of fleet CPU per request. A node's first seconds cost ten times as much as later ones,
and nothing warms it before it reports ready.
