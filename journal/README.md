# Design journal

Each entry starts with its decision, or with its result if it records a review or a measurement. The problem, the options and the
failures follow, as they were written at the time; a note at the top says what a later entry replaced. The
[manual](../README.md#documentation) describes the product as it is, and [performance](../docs/performance.md) has the current figures.

## Writes and reads

- [The commit path](commit-path.md)
- [One log, a standby, and a paced interval](one-log.md)
- [What the fixes since 83c3b02 cost](fix-cost.md)
- [Large runs on one machine](one-machine-runs.md)
- [Two suspicions about backups and restores](leads-backup-restore.md)
- [Reads without a clock](read-barrier.md)
- [Confirming reads without the bucket](witness-reads.md), replaced by [read-barrier.md](read-barrier.md)
- [Replies without a write](replies-without-writes.md)
- [Pause detection](pause-detection.md)
- [A cell's state in memory](cell-state.md)
- [One layer format for key files, large shards, paged cells and snapshots](layer-format.md)

## Ownership and failover

- [Why an ownership record covers a shard](shard-ownership.md)
- [Pacing drains, placing shards and gating a rollout](drain-pacing.md)
- [One capacity weight and one placement policy](placement.md)
- [Slow machines](slow-machines.md)
- [Takeover in about a second](takeover.md)
- [A cold start under load](cold-start.md)
- [Telling a bucket from its copy](fleet-identity.md)
- [Fleet size](fleet-size.md)

## The store

- [A Netty S3 client instead of the SDK's](s3-client.md)
- [Which store responses count](store-responses.md)
- [Backing off when the store is slow, not only when it throttles](store-congestion.md)
- [Paced deletes and bounded sweeps](paced-deletes.md)
- [Budgets from a change to its recovery](storage-budgets.md)

## Cells

- [The cell API and its stored format](cell-api.md)
- [Isolating cell code](cell-isolation.md)
- [Stored schema](stored-schema.md)
- [The time that cell code sees](cell-time.md)
- [Alarms and messages in the cell API](alarms-and-messages-api.md)
- [Exactly-once messages without unbounded receipts](messages.md)
- [Limits of messages and wakeups](message-limits.md)

## A node under load

- [I/O threads around one protocol loop](threads.md)
- [Three nodes through a deploy](dense-deploy.md)
- [One admission queue](admission-queue.md)
- [Useful work under overload](overload.md), replaced by [admission-queue.md](admission-queue.md)
- [The 10 s deadline on a node that is out of CPU](response-deadline.md)
- [The memory of results](result-budget.md)
- [Peer transport](peer-transport.md)
- [Peer encryption](peer-encryption.md)
- [The collector, and running out of memory](garbage-collector.md)
- [Warming up a new node](jvm-warm-up.md)
- [What a node does in its first seconds](first-seconds.md)
- [Where the tail of a deploy comes from](tail-latency.md)

## Clients

- [Routing in the Java client](client-routing.md)
- [Hedging in the Java client](client-hedging.md)
- [The fleet id that clients check](client-fleet-id.md)

## Operations

- [Deploys behind load balancers](load-balancers.md)
- [Stopping without losing a request](graceful-stop.md)
- [Surge deploys](surge.md)
- [Comparing versions in the rollout gate](version-comparison.md)
- [Making a Kubernetes rolling update wait for the gate](rolling-update.md)
- [Operator commands: where each gets its facts](operator-commands.md)
- [Showing failures to operators](failure-visibility.md)
- [Dividing a request's time into stages](request-stages.md)
- [A backup pauses messages, not writes](backup-cut.md)

## Verification

- [How the simulator checks the core](simulator.md)
- [Modelling the protocol as built](models.md)
- [Checking histories by version](history-checker.md)
- [Fault tests on real processes](fault-tests.md)
- [Bugs, and the layer that found each](bugs.md)
- [Final audit](final-audit.md)
- [Design review](design-review.md)
- [A trial from the release archive](new-user-trial.md)

## Measurement

- [The baseline](baseline.md)
- [Performance on one machine](single-machine-performance.md)
- [Faults and growth on real machines](real-machines.md)
- [Configuring workerd for the comparison](workerd.md)
- [A local store that stays out of the latency tail](local-store.md)
- [Scaling the load generator](load-generator.md)
- [The harness at 600 nodes](harness-at-scale.md)

## Bugs since 83c3b02

Each entry says who found the bug, how it showed, its cause, its fix and its test. [Known bugs](known-bugs.md) has a verdict for each one
that was known at that release.

### The core

- [Queries of absent cells split shards](bug-absent-cell-splits.md)
- [One alarm that exceeded a limit blocked its cell's later alarms](bug-alarm-behind-quarantine.md)
- [The alarm scenario deployed a failing version without `allowRegressions`](bug-alarm-scenario-gate.md)
- [Alarms that read the time after some work never fired](bug-alarm-time-livelock.md)
- [The documented load balancers refused valid requests](bug-balancer-request-limits.md)
- [Messages for one receiver stopped all alarms and messages of their node](bug-blocked-messages.md)
- [Cells in use grew a node beyond its heap](bug-busy-cells-memory.md)
- [A library's cache added another type's state to the schema](bug-cache-as-registry.md)
- [Cell code stored its fallback after the JVM refused an allocation](bug-caught-heap-error.md)
- [Two short pauses make a half-loaded node refuse requests](bug-consecutive-pauses.md)
- [An acknowledged list of 1.6 MB could not be read](bug-constructor-garbage.md)
- [The cells of a node that was cut off from its peers were unavailable for over 10 s](bug-cut-off-node.md)
- [A node without its peers took shards back after its fence](bug-cut-off-rejoin.md)
- [A dead peer's damaged lease isolated the survivor](bug-damaged-peer-lease.md)
- [Concurrent reads of stored maps and lists ended the node](bug-decoded-collections.md)
- [Deleted or rolled-back objects gave older state](bug-deleted-log-tail.md)
- [A drain waited for compactions and splits](bug-drain-behind-merges.md)
- [The only serving node gave up its shards in favor of drained nodes](bug-drained-majority-isolation.md)
- [An earlier version of a lease or ownership record lost writes without an error](bug-earlier-version.md)
- [The schema check missed state that an enum constant from `valueOf` opens](bug-enum-lookup-state.md)
- [A new owner expired no idempotency record for 3 minutes](bug-expiry-after-restart.md)
- [Failed handoffs added layers until no node could load a cell](bug-failed-handoff-layers.md)
- [Concurrent fault scenarios exhausted the test's file descriptors](bug-fault-test-descriptors.md)
- [A fenced node kept its old cells on the heap](bug-fenced-incarnation-memory.md)
- [A command's only attempt got `Idempotent-Replayed`](bug-first-attempt-replayed.md)
- [A drain dropped writes after the repair of an ownership record](bug-handoff-conflict.md)
- [A handoff notice's date was ignored after a read of the bucket](bug-handoff-notice-date.md)
- [HAProxy with TCP checks failed requests when two nodes restarted at once](bug-haproxy-concurrent-restarts.md)
- [HAProxy with TCP checks failed requests while it still counted restarted nodes as down](bug-haproxy-late-rise.md)
- [The heap guard quarantined correct cells for memory that others retained](bug-heap-blame.md)
- [One cell's idempotency records crashed its owner and each next owner](bug-idempotency-record-memory.md)
- [A shared record that implements an interface of the JDK hid a rename](bug-jdk-interface-methods.md)
- [A command took effect after its 422](bug-key-reuse-delayed-forward.md)
- [A lagging store `Date` at one node voided its idempotency records](bug-lagging-date-repeat.md)
- [One large change ended a node with a small heap and a full cache](bug-large-change-memory.md)
- [A layer that arrived again kept deleted bytes](bug-late-layer.md)
- [The same cells could fail to load each time](bug-load-loses-turn.md)
- [Compactions of large cells starved loads](bug-loads-behind-merges.md)
- [A recovery read a log of unbounded size](bug-log-recovery-memory.md)
- [A logger in a utility class hid a rename from the schema check](bug-logger-hides-rename.md)
- [A recovery listed a long log page by page](bug-long-log-listing.md)
- [A looping constructor filled the heap on every retry](bug-looping-constructor.md)
- [Ordinary map keys made stored values unreadable](bug-map-key-collisions.md)
- [Repeated reads reached the allocation limit sooner than on 83c3b02](bug-member-name-allocation.md)
- [A write through a narrow record reverted the command's earlier write](bug-narrow-record-write.md)
- [Refusals took seconds under overload](bug-overload-refusals.md)
- [A fenced node reported ready](bug-ready-after-fence.md)
- [After a field's removal, an append to a very large list times out](bug-removed-field-append.md)
- [After a field's removal, one read of a large list quarantined its cell](bug-removed-field-read.md)
- [After a field's removal, a command that read a large list could store no record](bug-removed-field-second-access.md)
- [The schema check missed a rename in one of the classes that open a state](bug-rename-in-one-class.md)
- [A repaired layer stayed damaged, and its alarms did not fire](bug-repaired-layer-alarms.md)
- [A command took effect twice within 2 minutes of a replay](bug-replay-window.md)
- [A call that retained its reads was never quarantined](bug-retained-reads.md)
- [A removed field could not return in one of a state's classes](bug-returning-field.md)
- [An earlier lease let a paused former owner serve stale reads](bug-revived-owner.md)
- [Elements that were stored in a second list got each other's newer fields](bug-shared-list-elements.md)
- [The simulator took a fenced node for a voter](bug-simulator-minority-check.md)
- [A slow clock extended the 10 s deadline](bug-slow-clock-deadline.md)
- [A pause of the store suspended the correction for a slow clock](bug-slow-clock-store-pause.md)
- [A cell that loaded slowly was evicted before its use](bug-slow-load-eviction.md)
- [A shard with a large cell never moved over a slow peer link](bug-slow-peer-link-balance.md)
- [A slow start failed requests behind nginx](bug-slow-start-refusals.md)
- [Connections that sent one byte blocked a TLS port](bug-stalled-handshakes.md)
- [The runtime's own garbage quarantined cells with large values](bug-state-access-allocation.md)
- [`--read-check witness` served stale reads](bug-suspended-witness.md)
- [The repair of an earlier lease lost writes](bug-sweep-of-earlier-lease.md)
- [A node on a synchronized copy joined the original fleet](bug-synchronized-bucket.md)
- [A drain on a throttled store could reach its deadline](bug-throttled-drain.md)
- [A throttled log kept a deleted cell's bytes while it was idle](bug-throttled-log-erasure.md)
- [The limit on unauthenticated connections reset real clients, and let silent ones block a TLS port](bug-unauthenticated-connection-limit.md)
- [A valid version was refused for a lambda of an enum that it never calls](bug-uncalled-enum-code.md)
- [A short stall of the store ended a node](bug-uncommitted-versions-memory.md)
- [Queries of new ids grew a full node's heap without a bound](bug-unindexed-ranges.md)
- [A fenced node answered 404 for a method of the new version](bug-unknown-method-without-lease.md)
- [An earlier version went unnoticed if its successor's writer crashed before the mark](bug-unmarked-version.md)
- [One unready node stopped the cleanup of ended incarnations](bug-unready-node-erasure.md)
- [An unpublished layer kept deleted bytes while nodes restarted in turn](bug-unswept-shards.md)
- [The schema check missed state in a registry whose type does not name its objects](bug-untyped-registry.md)
- [Checks that were weaker than the promises](bug-weakened-checks.md)

### Cell code and its schema

- [Cancelling one call damaged the calls of other cells](bug-cancelled-batch.md)
- [A valid application was refused for a state name that it never opens](bug-conditional-state-name.md)
- [An old version swapped or dropped the fields of a newer one](bug-equal-element-keys.md)
- [A long order id blocked an example cart](bug-example-order-id.md)
- [One cell's stack overflow broke a class for all cells of the node](bug-failed-initializer.md)
- [A valid version was refused for state that only another cell type opens](bug-foreign-initializer-state.md)
- [Cell code that filled the heap ended its node](bug-heap-filling-cell.md)
- [Methods of a package-private superclass were not served](bug-inherited-methods.md)
- [A burst of commands with large results ended both nodes](bug-large-command-results.md)
- [Overwriting a large list quarantined its cell](bug-list-overwrite-quarantine.md)
- [A node without an application kept the application's cells unavailable](bug-node-without-application.md)
- [A running node read the resources of the next version](bug-replaced-jar-resources.md)
- [Concurrent queries that returned long lists ended the node](bug-result-list-copy.md)
- [A loop that scans and removes took quadratic time](bug-scan-after-remove.md)
- [Three gaps of the strict schema check](bug-schema-check-gaps.md)
- [A stopped canary let the next version remove a required field](bug-stopped-canary-schema.md)
- [The test kit accepted requests that a node refuses](bug-test-kit-request-sizes.md)
- [The schema check guessed which removals were renames](bug-undeclared-removals.md)
- [The schema check missed state that a decoded value opens](bug-unscanned-state.md)

### The Java client and generated clients

- [A very long `attemptTimeout` made calls hang](bug-client-attempt-timeout-overflow.md)
- [The client could not decode a map whose keys collide](bug-client-colliding-map-keys.md)
- [A request that a proxy delayed applied its command twice](bug-client-delayed-request.md)
- [A rejection with an empty code was reported as an outage](bug-client-empty-rejection-code.md)
- [A running Java client followed its seed to a plain copy of the bucket](bug-client-follows-copy.md)
- [The Java client wrote to another fleet](bug-client-foreign-fleet.md)
- [A node without the store gave the client an old date, and commands failed on a healthy fleet](bug-client-frozen-date.md)
- [A hedge delay that equals the attempt timeout did not disable hedges](bug-client-hedge-at-timeout.md)
- [The Java client returned another request's result after a 1xx response](bug-client-interim-response.md)
- [A node without its peers made Java clients forget every healthy node](bug-client-isolated-table.md)
- [A running Java client followed a copy that was older than its tables](bug-client-lapsed-lease-version.md)
- [The Java client sent commands without a deadline to upgraded nodes](bug-client-missing-date.md)
- [Another fleet's node of the first release got the token](bug-client-omitted-address-token.md)
- [A paused client sent an expired hedge](bug-client-paused-hedge.md)
- [Behind a proxy whose default page has status 200, a command reached another fleet](bug-client-proxy-default-page.md)
- [Behind a proxy that repeats a POST, an applied command was reported as not applied](bug-client-proxy-retry.md)
- [A repeat reported an applied command as not applied](bug-client-repeat-not-applied.md)
- [The documented repeat applied a command twice](bug-client-repeat-window.md)
- [An idle Java client tried every replaced node before its working seed](bug-client-replaced-nodes.md)
- [The Java client read 19.90 as 19](bug-client-result-coercion.md)
- [A web server at a former node's address got the token](bug-client-reused-address.md)
- [An idle Java client waited 2 s for each removed node](bug-client-sequential-refresh.md)
- [A silent backend delayed the client's switch to its restarted fleet](bug-client-slow-probes.md)
- [The client kept retrying on a node without the store, while others were ready](bug-client-stays-with-fenced-node.md)
- [One host name with an underscore disabled a client's routing](bug-client-underscore-host.md)
- [The Java client mapped different ids to one cell](bug-client-unpaired-surrogate.md)
- [Generated clients rounded decimals and could not decode rejections](bug-generated-clients.md)

### `rollout`, its gate and the dashboard

- [A failure of the last hour was forgotten](bug-dashboard-forgotten-failure.md)
- [The page of a drained node showed an open gate as closed](bug-dashboard-gate-of-drained-node.md)
- [Light or waiting traffic was shown as none](bug-dashboard-light-traffic.md)
- [A pause was shown as an unavailable store](bug-dashboard-pause-blames-store.md)
- [A node that had rejoined and then stopped was shown as failed](bug-dashboard-rejoined-failure.md)
- [Running nodes were shown as unreachable in a store outage](bug-dashboard-unreachable-in-outage.md)
- [A drained node of an earlier version disabled the comparison](bug-gate-drained-baseline.md)
- [The gate passes a version whose messages fail in both versions (open)](bug-gate-failing-messages.md)
- [The gate passed a version whose handler rejected every message](bug-gate-handler-rejection.md)
- [The gate's memory check blocked the rollback that it had caused](bug-gate-memory-rollback.md)
- [The gate passed a version that lacked a heavily used method](bug-gate-missing-method.md)
- [A new field left the gate without a baseline (partly open)](bug-gate-new-field-baseline.md)
- [The gate stopped a correct version that added a field to an argument](bug-gate-new-field.md)
- [The gate stopped a correct version that added a method](bug-gate-new-method.md)
- [The gate passed a version that answered 429](bug-gate-overload.md)
- [The gate opened for a bad version once the old nodes had rejoined](bug-gate-rejoined-baseline.md)
- [A canary that needed 10 s to join was not observed](bug-gate-slow-join.md)
- [One crash during a manual rollback put the bad version on every node (partly open)](bug-manual-rollback-reverted.md)
- ["Rolled back" was reported while a node went on to run the new version](bug-rollback-draining-node.md)
- [A rollback waited for a gate that its own canary closed](bug-rollback-unready-canary.md)
- [`rollout` never restarted a crashed node in a fleet of two](bug-rollout-crashed-last-node.md)
- [The canary's crash opened the gate](bug-rollout-dead-canary.md)
- [Repeating `rollout` stopped the last ready node](bug-rollout-last-node.md)
- [`rollout` succeeded although the upgraded nodes crashed](bug-rollout-restarted-canary.md)
- [A resumed rollout exited with 0 after an upgraded node had crashed](bug-rollout-resumed-crash.md)
- [`status` exited with 0 for a node that was cut off from the store](bug-status-unjoined-node.md)
- [A resumed surge succeeded with two nodes of one id](bug-surge-duplicate-successor.md)
- [A surge exited with 0 while an old node still served](bug-surge-ineffective-stop.md)
- [A resumed surge started extra nodes](bug-surge-resume-node-ids.md)
- [The rollback of a resumed surge left a node of the new version](bug-surge-rollback-earlier-successor.md)
- [A successor joined after "Rolled back"](bug-surge-rollback-late-successor.md)
- [A surge took an unrelated node for a successor](bug-surge-successor-ids.md)
- [A surge exited with 0 for a successor that it could not see](bug-surge-unverified-successor.md)
- [A surge could not deploy the version `1.1+b`](bug-surge-version-label.md)

### Backups and other commands

- [A backup kept cells that were deleted before it](bug-backup-deleted-cells.md)
- [`backup` could not reach another region](bug-backup-other-region.md)
- [A backup exited with 0 on a stale and corrupt copy](bug-backup-overlap.md)
- [`doctor` passed a gateway behind which no recovery ends](bug-doctor-body-limit.md)
- [`doctor` rejected a store that returns short listing pages](bug-doctor-short-page.md)
- [`doctor` passed a bucket on which no node started](bug-doctor-unchecked-objects.md)
- [A slow `export` reported damage in an intact fleet](bug-export-false-damage.md)
- [`inspect` exited with 0 after a failed write of its output](bug-incomplete-output.md)
- [Without a UTF-8 locale, non-ASCII arguments changed silently](bug-posix-locale.md)
- [`restore --ca-certificate` could not read a bucket with a public certificate](bug-restore-bucket-authorities.md)
- [A new fleet refuses a backup from before two deploys (open)](bug-restore-class-counts.md)
- [A restore of cells that had grown ended their owner](bug-restore-grown-cells.md)
- [A delayed request of an interrupted restore erased later writes](bug-restore-late-request.md)
- [A restore bypassed the schema check](bug-restore-schema.md)
- [The disk store served bytes that nobody wrote](bug-store-directory-sync.md)
- [A backup omitted a damaged segment that MinIO did not list](bug-unlisted-segment.md)

### HTTP and the store connector

- [Expired credentials were never replaced](bug-credentials-refresh.md)
- [Health checks without a token took the request budget](bug-health-check-budget.md)
- [Heap growth delayed a recovery and a stop](bug-heap-growth-delay.md)
- [Idle connections took every file descriptor](bug-idle-connection-descriptors.md)
- [A quiet node stopped before HAProxy had noticed](bug-idle-node-stop.md)
- [On versioned MinIO, the versions of a lease make its node unready (open)](bug-minio-lease-versions.md)
- [On MinIO, an interrupted upload delays a recovery by 30 s (open)](bug-minio-partial-upload.md)
- [The documented nginx configuration refused bodies above 1 MiB](bug-nginx-body-limit.md)
- [nginx refused queries that the API accepts](bug-nginx-request-line.md)
- [A rolling restart of two nodes failed requests behind nginx](bug-nginx-two-node-restart.md)
- [Refused requests and incomplete headers exhausted the heap](bug-pipelined-refusal-memory.md)
- [A slow or endless listing stopped a recovery](bug-slow-listing-recovery.md)
- [A node logged a false invariant violation at its shutdown deadline](bug-stop-deadline-invariant-log.md)
- [A suspension that stops both clocks was not detected](bug-suspended-entry-node.md)
- [An unreadable layer delays other large loads (open)](bug-unreadable-layer-blocks-loads.md)
- [One object that MinIO could not read stopped or throttled a whole node](bug-unreadable-objects.md)
- [A value was acknowledged that no call could read](bug-unreadable-value.md)
