# Design journal

The journal records why cellfleet is built as it is. Each entry starts with its decision, or with its result if it records a review or a measurement. The problem, the options and the
failures follow, as they were written at the time; a note at the top says what a later entry replaced. The
[manual](../README.md#documentation) describes the product as it is, and [performance](../docs/performance.md) has the current figures.

Entries name releases by commit: 9fe86a9 is 0.1.0, 83c3b02 is 0.2.0, and 60a4fa4 is 0.3.0. "Format 2" is the storage format of 0.4.0.

To understand the design, read [shard ownership](shard-ownership.md), [the commit path](commit-path.md), [paired commits](paired-commits.md), [drain pacing](drain-pacing.md) and [takeover](takeover.md), in that order.

## Commits and reads

- [The commit path](commit-path.md)
- [One log, a standby, and a paced interval](one-log.md)
- [A commit in one round trip](paired-commits.md)
- [A ring of overwritten keys instead of segments](ring.md)
- [Fewer bytes per commit](log-bytes.md)
- [A writer that is short of CPU](writer-load.md)
- [Commits on a throttled store](throttled-store.md)
- [Reads without a clock](read-barrier.md)
- [Confirming reads without the bucket](witness-reads.md), replaced by [read-barrier.md](read-barrier.md)

## Idempotency and conditional requests

- [Replies without a write](replies-without-writes.md)
- [Remembering idempotency keys for 24 hours](idempotency-keys.md)
- [Recording failures under their key](recorded-failures.md)
- [Conditional requests](conditional-requests.md)
- [Pause detection](pause-detection.md)

## Ownership, handoffs and placement

- [Why an ownership record covers a shard](shard-ownership.md)
- [Pacing drains, placing shards and gating a rollout](drain-pacing.md)
- [A handoff in one commit](logged-handoff.md)
- [Moving shards between full caches](full-caches.md)
- [One capacity weight and one placement policy](placement.md)
- [Slow machines](slow-machines.md)
- [Only a confirmed record authorizes a deletion](confirmed-records.md)

## Failover

- [Takeover in about a second](takeover.md)
- [The failure of a log's writer](writer-takeover.md)
- [Claims that are prepared during the recovery](prepared-claims.md)
- [One state machine per peer, and relays](liveness.md)
- [A cold start under load](cold-start.md)
- [Telling a bucket from its copy](fleet-identity.md)
- [Telling a bucket from a plain copy by the store's date](bucket-origin.md)

## Large fleets

- [Fleet size](fleet-size.md)
- [Starts and crashes of 600 nodes](linear-joins.md)
- [600 nodes on real machines](six-hundred-nodes.md)
- [The store's writes at 600 and 1,000 nodes](store-budget.md)

## Stored data, damage and erasure

- [One layer format for key files, large shards, paged cells and snapshots](layer-format.md)
- [Cell files: large shards, background merges and purges by cell](cell-files.md)
- [Budgets from a change to its recovery](storage-budgets.md)
- [Surviving a damaged segment](damaged-segments.md)
- [Accepting the loss of an object](accept-loss.md)
- [Paced deletes and bounded sweeps](paced-deletes.md)
- [Erasure despite repeated PUTs, restarts and a damaged lease](erasure-sweeps.md)
- [A cluster version gates the storage format](cluster-version.md)

## Talking to the store and to peers

- [A Netty S3 client instead of the SDK's](s3-client.md)
- [Which store responses count](store-responses.md)
- [Backing off when the store is slow, not only when it throttles](store-congestion.md)
- [Peer transport](peer-transport.md)
- [Peer encryption](peer-encryption.md)

## The cell API

- [The cell API and its stored format](cell-api.md)
- [Ordinary domain types](domain-types.md)
- [Isolating cell code](cell-isolation.md)
- [Loading JARs as build tools produce them](application-jars.md)
- [Cell code logs after its method ends, and reads configuration by name](cell-logger.md)
- [The owner quotes decimals](decimal-quoting.md)
- [`dev --watch` restarts the node inside its JVM](dev-watch.md)

## Changing stored classes

- [Stored schema](stored-schema.md)
- [Enforcing the schema when state is opened](schema-enforcement.md)
- [Refusing an ambiguous write of newer members](newer-members.md)
- [An empty `Optional` that another version reads as zero](widened-optionals.md)
- [Recording what pending work requires of a method](method-signatures.md)
- [Deciding on newer members once per command](newer-members-per-command.md)
- [Changes that the schema check cannot tell from valid ones](undetectable-schema-changes.md)

## Time, alarms, messages and tasks

- [The time that cell code sees](cell-time.md)
- [Checking the store's `Date` against the members' wall clocks](date-vote.md)
- [Alarms and messages in the cell API](alarms-and-messages-api.md)
- [Exactly-once messages without unbounded receipts](messages.md)
- [Limits of messages and wakeups](message-limits.md)
- [Throughput of messages, alarms and restores](message-throughput.md)
- [Calls, deferred replies and tasks](calls-and-tasks.md)
- [Idempotency keys of tasks that survive a restore](task-keys.md)

## Memory

- [One memory plan](memory-plan.md)
- [A cell's state in memory](cell-state.md)
- [Loading and evicting large cells by page](paged-cells.md)
- [The memory of results](result-budget.md)
- [The collector, and running out of memory](garbage-collector.md)

## CPU time and overload

- [I/O threads around one protocol loop](threads.md)
- [A node's CPU time](cpu-use.md)
- [One admission queue](admission-queue.md)
- [Useful work under overload](overload.md), replaced by [admission-queue.md](admission-queue.md)
- [Queue instead of refusing, and serve retries last](overload-goodput.md)
- [Tenants share queues and budgets](fair-sharing.md)
- [One hot cell](hot-cell.md)
- [The 10 s deadline on a node that is out of CPU](response-deadline.md)

## Deploys

- [A rollout has a record](rollout-record.md)
- [Comparing versions in the rollout gate](version-comparison.md)
- [Surge deploys](surge.md)
- [A shorter turn for each node](deploy-duration.md)
- [Three nodes through a deploy](dense-deploy.md)
- [Making a Kubernetes rolling update wait for the gate](rolling-update.md)
- [Deploys behind load balancers](load-balancers.md)
- [Stopping without losing a request](graceful-stop.md)
- [Warming up a new node](jvm-warm-up.md)
- [What a node does in its first seconds](first-seconds.md)
- [Where the tail of a deploy comes from](tail-latency.md)

## Clients and tokens

- [Routing in the Java client](client-routing.md)
- [Hedging in the Java client](client-hedging.md)
- [A Java client for other teams' services](client-packaging.md)
- [Missing members of a result](client-result-members.md)
- [TypeScript and Python clients, and one conformance suite](client-packages.md)
- [The fleet id that clients check](client-fleet-id.md)
- [A fleet id in the tokens](token-fleet-id.md)
- [Scoped tokens and CORS](scoped-tokens.md)
- [Subscriptions](subscriptions.md)
- [Limits of the clients and tokens that remain](client-and-token-limits.md)

## Backups, restores and history

- [A backup pauses messages, not writes](backup-cut.md)
- [Restoring in place: locks with a number instead of a wait](restore-in-place.md)
- [Three leads in backup and restore that are no bugs](leads-backup-restore.md)
- [History in epochs of one second](history.md)
- [Bulk commands keep no record of their progress](bulk-commands.md)
- [Verdicts on the caveats of backups and restores](restore-caveats.md)

## Monitoring

- [Operator commands: where each gets its facts](operator-commands.md)
- [Showing failures to operators](failure-visibility.md)
- [Dividing a request's time into stages](request-stages.md)
- [Spans come from the OpenTelemetry SDK, outside `core`](tracing.md)
- [Looking up a cell from the dashboard](cell-lookup.md)

## The structure of the code and the manual

- [Design review](design-review.md)
- [Areas of `core`](core-areas.md)
- [Subsystems and the lifecycle](subsystems.md)
- [Version numbers, known issues and the manual of 0.4.0](manual.md)

## Test methods

- [How the simulator checks the core](simulator.md)
- [Modelling the protocol as built](models.md)
- [Checking histories by version](history-checker.md)
- [Fault tests on real processes](fault-tests.md)
- [The time of CI](ci-time.md)

## Independent checks and trials

- [Final audit](final-audit.md)
- [Checking the promises with format 2](promise-check-format-2.md)
- [Checking the promises of 0.4.0](release-check.md)
- [The fault suite on 0.4.0](release-faults.md)
- [The acceptance cases on 0.4.0](release-cases.md)
- [A review of 0.4.0 before its release](release-review.md)
- [Large runs on one machine](one-machine-runs.md)
- [A trial from the release archive](new-user-trial.md)
- [A second trial: types, tracing, the edit loop and bulk commands](new-user-trial-format-2.md)
- [The upgrade from 0.3.0, the fixtures of format 2, and the tutorial](release-upgrade.md)

## Measurements

- [The figures of 0.4.0](release-figures.md)
- [The baseline](baseline.md)
- [Performance on one machine](single-machine-performance.md)
- [Faults and growth on real machines](real-machines.md)
- [Where the time of the main job goes](where-time-goes.md)
- [What the fixes since 83c3b02 cost](fix-cost.md)
- [What the fixes of format 2 cost](format-2-cost.md)
- [The workload sale: 100 million cells through a deploy](sale.md)
- [Configuring workerd for the comparison](workerd.md)

## Benchmark tools

- [A local store that stays out of the latency tail](local-store.md)
- [Scaling the load generator](load-generator.md)
- [The harness at 600 nodes](harness-at-scale.md)

## Bugs

- [One entry per bug since 83c3b02](bugs/README.md), grouped by mechanism
- [Earlier bugs, and the layer that found each](bugs.md)
- [Verdicts on the bugs known at 83c3b02](known-bugs.md). The manual's [known issues](../docs/known-issues.md) list those that are open now
- [Wrong results that the protocol cannot exclude](protocol-limits.md)
- [Why seven further wrong answers stay open](open-wrong-answers.md)
