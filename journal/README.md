# Design journal

Each entry starts with its decision, or with its result if it records a review or a measurement. The problem, the options and the
failures follow, as they were written at the time; a note at the top says what a later entry replaced. The
[manual](../README.md#documentation) describes the product as it is, and [performance](../docs/performance.md) has the current figures.

## Writes and reads

- [The commit path](commit-path.md)
- [One log, a standby, and a paced interval](one-log.md)
- [What the fixes since 83c3b02 cost](fix-cost.md)
- [What the fixes of format 2 cost](format-2-cost.md)
- [Large runs on one machine](one-machine-runs.md)
- [Two suspicions about backups and restores](leads-backup-restore.md)
- [A commit in one round trip](paired-commits.md)
- [A writer that is short of CPU](writer-load.md)
- [A ring of overwritten keys instead of segments](ring.md)
- [Fewer bytes per commit](log-bytes.md)
- [Surviving a damaged segment](damaged-segments.md)
- [A handoff in one commit](logged-handoff.md)
- [Commits on a throttled store](throttled-store.md)
- [Reads without a clock](read-barrier.md)
- [Confirming reads without the bucket](witness-reads.md), replaced by [read-barrier.md](read-barrier.md)
- [Replies without a write](replies-without-writes.md)
- [Remembering idempotency keys for 24 hours](idempotency-keys.md)
- [Recording failures under their key](recorded-failures.md)
- [Conditional requests](conditional-requests.md)
- [Pause detection](pause-detection.md)
- [A cell's state in memory](cell-state.md)
- [One layer format for key files, large shards, paged cells and snapshots](layer-format.md)
- [Cell files: large shards, background merges and purges by cell](cell-files.md)

## Ownership and failover

- [Why an ownership record covers a shard](shard-ownership.md)
- [Pacing drains, placing shards and gating a rollout](drain-pacing.md)
- [One capacity weight and one placement policy](placement.md)
- [Slow machines](slow-machines.md)
- [Takeover in about a second](takeover.md)
- [The failure of a log's writer](writer-takeover.md)
- [Claims that are prepared during the recovery](prepared-claims.md)
- [One state machine per peer, and relays](liveness.md)
- [A cold start under load](cold-start.md)
- [Telling a bucket from its copy](fleet-identity.md)
- [Fleet size](fleet-size.md)
- [Starts and crashes of 600 nodes](linear-joins.md)
- [600 nodes on real machines](six-hundred-nodes.md)
- [The store's writes at 600 and 1,000 nodes](store-budget.md)

## The store

- [A Netty S3 client instead of the SDK's](s3-client.md)
- [Which store responses count](store-responses.md)
- [Backing off when the store is slow, not only when it throttles](store-congestion.md)
- [Paced deletes and bounded sweeps](paced-deletes.md)
- [Erasure despite repeated PUTs, restarts and a damaged lease](erasure-sweeps.md)
- [Budgets from a change to its recovery](storage-budgets.md)

## Cells

- [The cell API and its stored format](cell-api.md)
- [Isolating cell code](cell-isolation.md)
- [Stored schema](stored-schema.md)
- [Enforcing the schema when state is opened](schema-enforcement.md)
- [Loading JARs as build tools produce them](application-jars.md)
- [Refusing an ambiguous write of newer members](newer-members.md)
- [An empty `Optional` that another version reads as zero](widened-optionals.md)
- [The owner quotes decimals](decimal-quoting.md)
- [Ordinary domain types](domain-types.md)
- [The time that cell code sees](cell-time.md)
- [Checking the store's `Date` against the members' wall clocks](date-vote.md)
- [Alarms and messages in the cell API](alarms-and-messages-api.md)
- [Exactly-once messages without unbounded receipts](messages.md)
- [Limits of messages and wakeups](message-limits.md)
- [Throughput of messages, alarms and restores](message-throughput.md)
- [Calls, deferred replies and tasks](calls-and-tasks.md)

## A node under load

- [One memory plan](memory-plan.md)
- [Moving shards between full caches](full-caches.md)
- [Loading and evicting large cells by page](paged-cells.md)
- [I/O threads around one protocol loop](threads.md)
- [Three nodes through a deploy](dense-deploy.md)
- [One admission queue](admission-queue.md)
- [Queue instead of refusing, and serve retries last](overload-goodput.md)
- [Tenants share queues and budgets](fair-sharing.md)
- [One hot cell](hot-cell.md)
- [Useful work under overload](overload.md), replaced by [admission-queue.md](admission-queue.md)
- [The 10 s deadline on a node that is out of CPU](response-deadline.md)
- [The memory of results](result-budget.md)
- [Peer transport](peer-transport.md)
- [Peer encryption](peer-encryption.md)
- [The collector, and running out of memory](garbage-collector.md)
- [A node's CPU time](cpu-use.md)
- [Warming up a new node](jvm-warm-up.md)
- [What a node does in its first seconds](first-seconds.md)
- [Where the tail of a deploy comes from](tail-latency.md)

## Clients

- [Routing in the Java client](client-routing.md)
- [A Java client for other teams' services](client-packaging.md)
- [Hedging in the Java client](client-hedging.md)
- [Missing members of a result](client-result-members.md)
- [The fleet id that clients check](client-fleet-id.md)
- [A fleet id in the tokens](token-fleet-id.md)
- [Subscriptions](subscriptions.md)
- [Scoped tokens and CORS](scoped-tokens.md)
- [TypeScript and Python clients, and one conformance suite](client-packages.md)

## Operations

- [Deploys behind load balancers](load-balancers.md)
- [Stopping without losing a request](graceful-stop.md)
- [Surge deploys](surge.md)
- [A shorter turn for each node](deploy-duration.md)
- [A rollout has a record](rollout-record.md)
- [A cluster version gates the storage format](cluster-version.md)
- [Comparing versions in the rollout gate](version-comparison.md)
- [Making a Kubernetes rolling update wait for the gate](rolling-update.md)
- [Operator commands: where each gets its facts](operator-commands.md)
- [Showing failures to operators](failure-visibility.md)
- [Dividing a request's time into stages](request-stages.md)
- [A backup pauses messages, not writes](backup-cut.md)
- [Restoring in place: locks with a number instead of a wait](restore-in-place.md)
- [Accepting the loss of an object](accept-loss.md)
- [History in epochs of one second](history.md)
- [Bulk commands keep no record of their progress](bulk-commands.md)
- [`dev --watch` restarts the node inside its JVM](dev-watch.md)
- [Cell code logs after its method ends, and reads configuration by name](cell-logger.md)
- [Spans come from the OpenTelemetry SDK, outside `core`](tracing.md)
- [Looking up a cell from the dashboard](cell-lookup.md)

## Verification

- [Subsystems and the lifecycle](subsystems.md)
- [How the simulator checks the core](simulator.md)
- [Modelling the protocol as built](models.md)
- [Checking histories by version](history-checker.md)
- [Checking the promises with format 2](promise-check-format-2.md)
- [Fault tests on real processes](fault-tests.md)
- [Bugs, and the layer that found each](bugs.md)
- [Final audit](final-audit.md)
- [Design review](design-review.md)
- [Areas of `core`](core-areas.md)
- [The time of CI](ci-time.md)
- [A trial from the release archive](new-user-trial.md)
- [A second trial: types, tracing, the edit loop and bulk commands](new-user-trial-format-2.md)

## Measurement

- [The baseline](baseline.md)
- [Where the time of the main job goes](where-time-goes.md)
- [The workload sale: 100 million cells through a deploy](sale.md)
- [Performance on one machine](single-machine-performance.md)
- [Faults and growth on real machines](real-machines.md)
- [Configuring workerd for the comparison](workerd.md)
- [A local store that stays out of the latency tail](local-store.md)
- [Scaling the load generator](load-generator.md)
- [The harness at 600 nodes](harness-at-scale.md)

## Bugs

[`bugs/`](bugs/README.md) has one entry per bug since 83c3b02, grouped by mechanism. [Known bugs](known-bugs.md) has a verdict for each one
that was known at that release.
