# Spans come from the OpenTelemetry SDK, outside `core`

## Problem

With the OpenTelemetry Java agent on a node, a checkout showed one span named `POST` and three store `PUT`s, and none for a cell, a method or a
message. An agent cannot follow a request through the event loop, the peer protocol and the outbox.

## Design

| Span | Source | Why |
| --- | --- | --- |
| Request | The entry node, around the call | It has the stage durations of the whole request |
| Method, and message handler | The owner's worker thread | Deriving it from the `code` stage would miss handlers and repeated runs, and messages would have no parent id |
| Commit | The entry node, from the stage durations | One segment commits many requests, inside `core`, which has no tracer. The duration is measured, but the position assumes that forwarding takes equally long each way. A handler's commit has no span |

`CellRequest` and `OutboxEntry` carry a `traceparent`, only if the request is sampled. That adds 57 bytes to a stored message. `core` merely copies
the field. Alarms carry none, because a trace would then stay open for days.

The SDK's own default is to export to localhost, so a node starts it only if an endpoint variable is set. Such variables may already be set for a Java
agent. The node therefore ignores those for metrics, logs and propagators, and logs an invalid one instead of refusing to start after an upgrade. The OkHttp
sender was kept over the JDK's, which has no gRPC. The libraries add 4.5 MB to the executable JAR.

## Measurements

One node on 3 cores of a busy shared machine, without warm-up or AOT cache, on a local store without latency. 32 closed-loop clients sent 32,000 commands to
warm it up and 32,000 for the measurement. The three variants alternated.

| | Node CPU per command, µs | Time to the first response, s |
| --- | --- | --- |
| An earlier build | 342, 348, 320 | 3.30, 3.71, 3.04 |
| Tracing off | 361, 331, 333 | 3.56, 4.47, 2.96 |
| Every request sampled | 385, 385, 352 | 4.09, 4.83, 3.34 |

With tracing off, the CPU per command differs by less than the runs do. Sampling everything cost about 10%. Exports were not counted in that run, so
the SDK may have dropped spans.

Eight more alternating starts gave medians of 2.94 s for the earlier build and 3.24 s with tracing off, which looked like a cost of the larger JAR. But the builds also differed
in unrelated changes. With the same code, the median of eight starts was 3.19 s with the libraries in the JAR and 3.25 s without them. With tracing off, the
JVM's log of loaded classes has none of OpenTelemetry, OkHttp or Kotlin. gRPC and a stalled collector were not tested.

In a fleet of one node of 60a4fa4 and one that traced, 60 checkouts all finished, and their orders were readable after the tracing node had left.
