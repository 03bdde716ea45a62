# Pause detection

**Decision.** After a pause of over 20 s, a node closes its connections without running the requests that waited in them.

## Problem

The kernel accepts connections and buffers requests for a stopped process. The client times out and
retries elsewhere, and the command is applied. If the process resumes after the idempotency key has
expired and runs the buffered copy, the command is applied twice. An HTTP request carries no
deadline, so the node must bound the request's age itself.

## Design

A heartbeat on the event loop records the monotonic and the wall clock every 250 ms. The heartbeat
and every dispatch compare both clocks with that record. Above 20 s on either, the node closes all
connections and empties the accept backlogs.

Rejected while designing:

| Option | Flaw |
| --- | --- |
| Check only in a timer or a watchdog thread | The resumed event loop can read sockets first |
| Check once per socket read | A pause can fall between two requests of one read |
| Monotonic clock only | It can stop while the machine is suspended |
| Close and rebind the listener to drop the backlog | Peers take a refused connection for a dead process and fence the node, so a wall clock step would cost a failover |
| Close new connections for a fixed time | Does not prove that the backlog is empty |
| Connect to the listener and close everything ahead of that connection | Never ends if that connection is filtered |
| Stop reading a socket while its request runs | Later requests would age where the node cannot see it |

The backlog is emptied by calling `accept` until it would block. Netty has no such operation, so
`Listener` has one variant for epoll and one for NIO.

A pause can also begin just after the check, before the core reads the clock to set the request's
deadline. The detector is therefore the core's clock, and during a dispatch it returns the reading
that the check used. The core then sees the request as older than the pause.

## Evidence

`ProcessPauseTest` sends SIGSTOP to a server process, and writes requests to an open connection, 50
unaccepted ones and a peer connection. None runs after SIGCONT, with epoll or NIO. It fails if the
backlog is not emptied.

Wrong guess: that this test also covers the check at dispatch. It passed with that check removed:
the heartbeat alone was enough for a process that was idle when it stopped. `EventLoopStallTest`
was added to put the pause between two requests of one read, and fails without that check.

In a fleet of three processes, a command sent to a node during a 22 s SIGSTOP had its connection
reset and was not applied. The node rejoined 0.8 s after SIGCONT.

## Not covered

- Delay before the request reaches this machine: a proxy's queue, or a client's TCP retransmissions
  through a partition of more than 2 minutes. That needs a deadline from the client.
- A request that the core already holds when the monotonic clock stops. The core's deadlines apply.
- A suspension that stops both clocks, until the wall clock is corrected. The store's date [now shows it](bugs/idempotency/suspended-entry-node.md).

## A step of the wall clock

Closing everything looked like a cheap false positive. On [real machines](real-machines.md), one forward step on 20 nodes left 776
requests without an answer. If only the wall clock has jumped, HTTP connections now answer 503 and then close. That includes
those accepted in the next three ticks, counted afresh after a failed accept: the listener takes its whole backlog per iteration,
so this is no longer a guess at a time.
