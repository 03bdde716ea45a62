# Peer encryption

**Decision.** Peers always use TLS 1.3 with a self-signed certificate, which the lease's secret authenticates. There is nothing to
configure.

## Problem

Peer connections were authenticated, but their frames were plaintext without a MAC. They carry cell data and leases' secrets. The
fix may need no setting, and must be cheap on a cold JVM: at 600 nodes, a new process opens 600 connections and accepts 600 in
about 2 s.

## Design

TLS 1.3 by BoringSSL (netty-tcnative), with one self-signed P-256 certificate per process. The existing HMAC handshake runs inside
it and now covers the certificate's hash. Where the native library does not load, the JDK's provider speaks the same protocol.

| Not built | Reason |
| --- | --- |
| TLS with the lease's secret as an external pre-shared key | It would save the signature and a round trip, but neither the JDK nor Netty has an API for it |
| The certificate's hash in the lease | It changes a stored format, and the caller would still need to authenticate |
| Plaintext on loopback | A second mode is a downgrade path, and the warm-up would compile the wrong one |

Bouncy Castle adds 11 MB to the jar to encode that certificate. It also parses the API's PEM keys.

## Providers

`PeerTransportBenchmark` runs both ends on one event loop, in a new JVM without an AOT cache, so its first row is the work of a
node that joins 600 others. Figures are that thread's CPU, as the range of three alternating runs on four cores of a busy shared
machine. `-Dio.netty.handler.ssl.noOpenSsl=true` selects the JDK. Each provider has its default key exchange.

| | Plaintext | BoringSSL | JDK |
| --- | --- | --- | --- |
| First 600 connections, ms | 376-561 | 1,038-1,215 | 2,169-2,968 |
| The same for the process, compilers included, ms | 1,050-1,540 | 2,480-2,860 | 7,330-10,140 |
| Each of the next 1,400, µs | 170-260 | 1,060-1,240 | 2,040-2,530 |
| Warm call and response of 200 bytes, unbatched, µs | 20-30 | 30-40 | 36-45 |
| Bulk, MiB per CPU second | 1,000-1,200 | 600-800 | 360-570 |
| Heap per connection, both ends, kB | 1.7-3.8 | 7.0 | 13.1-13.3 |
| Idle with 2,000 connections each way, share of a core | 2.2-3.5% | 1.6-2.1% | 1.2-1.3% |
| Start-up until listening, off the event loop, elapsed ms | 108-202 | 529-725 | 691-1,023 |

Resident memory outside the heap grew by 20-29 kB per connection with BoringSSL, 5-13 kB in plaintext and -2 to 25 kB with the JDK.
The compilers' memory dominates that figure, so it is only a rough bound. The idle cost is the 250 ms sweep, which is still
interpreted in the shorter runs. An idle connection has no timer of its own.

## Key exchange

The guess was that a handshake would cost little more than X25519 and one signature. Netty's default for BoringSSL is a hybrid with
ML-KEM. In one run each, against 1,350 µs per connection, turning off session tickets gave 1,260, turning off delegated tasks 1,280,
and X25519 alone 990. Only the last was kept. It gives up protection of recorded traffic against a future quantum computer. Three
alternating runs:

| | Default groups | X25519 |
| --- | --- | --- |
| First 600 connections, ms | 1,149, 1,078, 928 | 836, 895, 1,016 |
| Each of the next 1,400, µs | 1,040, 1,090, 1,030 | 620, 650, 790 |

## Warm-up and name resolution

The warm-up's nodes use the same transport and TLS contexts, so the key exists and the path has run before the real node joins. The
AOT cache supplied 130 of the 137 `io.netty.handler.ssl` classes that a node loaded. The warm-up makes tens of handshakes, which is
too few for the optimizing compiler. The effect of encryption on a deploy's latency was not measured by itself.

A thread per host name lookup became `HostResolver`: 16 threads, and one lookup per name at a time. Netty's own DNS client needs no
thread, but bypasses the system's resolver configuration (`nsswitch.conf`), and was not tried.

## A leak found on the way

Netty's `NotSslRecordException` holds a hex dump of its input. Plain HTTP to an HTTPS port therefore wrote the bearer token to the
debug log. `NodeSecurityIT` found it, because it also searches for the token in hex.
