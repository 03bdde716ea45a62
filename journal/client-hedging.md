# Hedging in the Java client

**Decision.** After 200 ms without an answer, the client sends the request to another address with the same idempotency key. It
avoids an endpoint that has answered nothing in that time, until a probe succeeds.

## Problem

A frozen entry node cost each of its requests the attempt timeout of 12 s, and got new requests until the first one timed out.

## Options

| Option | Why it was not built |
| --- | --- |
| A short attempt timeout | Discards a slow attempt that was about to succeed, and turns every failover into a storm of reconnects |
| A delay that follows the latency's percentile | A client with few requests has no estimate, and the budget already bounds the cost of a delay that is too short |
| Heartbeats to every node | Traffic grows with clients times nodes, and requests in flight still wait |

## Details

- The budget is one hedge per ten requests, with a burst of 200: at 30,000 requests/s, one client sends 100 requests to one node of
  60 before it notices the silence. A body costs a further hedge per 32 KiB, because large writes are slow without a fault.
- Up to three attempts are in flight, since a hedge can reach the same node through a load balancer.
- Only a recorded answer ends a command early. After a 500 the client waits for the other attempts, which may still succeed.
- Commands are not hedged while a node of the first release may own the cell: there a delayed attempt can
  [take effect after a reply without a write](replies-without-writes.md), and hedges would make that common.

## Measurement

One run on a busy machine: three local nodes as seeds, `routeToOwner(false)`, a store latency of 20-150 ms, and a write every 15 ms.
With one node that owned nothing stopped, 6 of 100 writes took 248-313 ms, and the others at most 136 ms. Just before the stop, the
slowest took 150 ms. If the frozen node also owns the cell, the hedge waits at the other node for the takeover.
