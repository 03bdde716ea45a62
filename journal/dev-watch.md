# `dev --watch` restarts the node inside its JVM

## Problem

A trial user's edit cost a 7 s build and an 11-17 s restart of `dev`. The goal was to serve a rebuilt JAR within 3 s, with the cells' state.

## Options

| Option | Result |
| --- | --- |
| Restart the processes | The baseline below. Even a first start with one node, no store latency and no warm-up took 6.4 s |
| Keep a warm standby JVM for the next build | Not built. It needs a second heap, and a protocol between `dev` and the standby |
| Swap the `Application` in a running node | Not built. The app version and cell types are in the lease, and the schema is checked on joining. A second route past these checks would be used only in development, and could accept what a deploy refuses |
| Stop the node gracefully and start a new one in the same JVM | Chosen. It reuses loaded and compiled code, and nothing in `core` changes |

Nodes that reloaded independently could disagree about a refusal, so `--watch` runs one node. Its store adds no latency, because stopping and
joining are sequential store requests. The cell port refuses connections between the stop and the start.

The schema check runs while the new node joins, after the old one has stopped. On a refusal, the previous build is started again. Maven has
overwritten its JAR by then, so each build is loaded from a copy. The copies keep their absolute paths below one directory, so
that a manifest's relative `Class-Path` still resolves. A file counts as written once its size and time are equal in two polls, 100 ms apart. If a
slow writer passes that test, the load fails and its next write starts another.

## Measurements

The starter project from the release archive, without an AOT cache, on 3 cores of a busy shared machine. The time runs from replacing the JAR
(or from SIGTERM) to the first response that has the new code's result and the old balance. The Maven build adds 3.3-4.1 s to each row.

| | Time |
| --- | --- |
| Restart of `dev`, three nodes | 17.0, 16.9 and 16.3 s |
| `dev --watch`, 22 reloads | 1.09 s for the first, then 0.69-0.93 s |

The machine's load average was 70-115 during the restarts and 38-47 during the reloads. The node had 31 threads after both the 1st and the 21st
reload. Its open files grew from 53 to 72: an application's JAR stays open until its class loader is collected.
