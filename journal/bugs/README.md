# Bugs since 83c3b02

Each entry says who found the bug, how it showed, its cause, its fix and its test.

## Damaged and replaced objects

- [`accept-loss` refused keys that `doctor` had printed](damage/accept-loss-refuses-listed-key.md)
- [A sweep reported records as missing that another node had just deleted](damage/concurrent-sweeps.md)
- [A dead peer's damaged lease isolated the survivor](damage/damaged-peer-lease.md)
- [Deleted or rolled-back objects gave older state](damage/deleted-log-tail.md)
- [An earlier version of a lease or ownership record lost writes without an error](damage/earlier-version.md)
- [A drain dropped writes after the repair of an ownership record](damage/handoff-conflict.md)
- [A paused writer passed the seals of a repaired log](damage/repair-beside-paused-writer.md)
- [An earlier lease let a paused former owner serve stale reads](damage/revived-owner.md)
- [The repair of an earlier lease lost writes](damage/sweep-of-earlier-lease.md)
- [A node on a synchronized copy joined the original fleet](damage/synchronized-bucket.md)
- [A node did not retire while it repeated recoveries that failed](damage/stop-during-failed-recoveries.md)
- [An earlier version went unnoticed if its successor's writer crashed before the mark](damage/unmarked-version.md)
- [One object that MinIO could not read stopped or throttled a whole node](damage/unreadable-objects.md)
- [The repair of a record or a key file forgot intact idempotency keys](damage/accept-loss-keys.md)
- [After `accept-loss`, one cell ended the incarnation of each of its owners](damage/accept-loss-mixed-work.md)
- [An interrupted `accept-loss` refused its repeat](damage/accept-loss-repeat.md)
- [`accept-loss` discarded cells that their owner still had](damage/accept-loss-resident-cells.md)
- [After `accept-loss`, subscriptions kept showing the lost state](damage/accept-loss-stale-subscription.md)
- [A cancelled `accept-loss` left copies of cells that erasure never removed](damage/cancelled-accept-loss-dump.md)
- [The repair of `settings` deleted the history, forgot keys and resumed tasks](damage/deleted-settings.md)
- [A cell that was lost entirely reused its versions and message numbers (KI-33)](damage/lost-cell-numbers.md)
- [A restart before the repair of `settings` stalls the history (KI-96, open)](damage/history-stall-after-settings-repair.md)
- [A fleet of 0.4.0 that stopped right after finalization counted as damaged](damage/settings-not-yet-created.md)

## Handoffs, fences and failover

- [The cells of a node that was cut off from its peers were unavailable for over 10 s](ownership/cut-off-node.md)
- [A node without its peers took shards back after its fence](ownership/cut-off-rejoin.md)
- [A slow successor served a shard without its owner's last writes](ownership/prepared-claim-after-retirement.md)
- [After `accept-loss`, a slow successor served a shard without its owner's last writes](ownership/prepared-claim-after-accepted-loss.md)
- [A drain waited for compactions and splits](ownership/drain-behind-merges.md)
- [The only serving node gave up its shards in favor of drained nodes](ownership/drained-majority-isolation.md)
- [Failed handoffs added layers until no node could load a cell](ownership/failed-handoff-layers.md)
- [A directory that could not read leases delayed every join](ownership/stalled-directory.md)
- [A restart of 600 nodes collapsed, and fenced running nodes](ownership/mass-restart.md)
- [A fenced node reported ready](ownership/ready-after-fence.md)
- [A retired node completed a majority against a healthy peer](ownership/retired-voter.md)
- [A shard with a large cell never moved over a slow peer link](ownership/slow-peer-link-balance.md)
- [`--read-check witness` served stale reads](ownership/suspended-witness.md)
- [A drain on a throttled store could reach its deadline](ownership/throttled-drain.md)
- [A fenced node answered 404 for a method of the new version](ownership/unknown-method-without-lease.md)
- [A fenced owner reported an intact cell as corrupt](ownership/fenced-owner-false-corruption.md)
- [A fenced node could report ready by its own clock, and a live one could fail its check](ownership/ready-by-own-clock.md)
- [A successor deleted the layer of a rival's claim, with acknowledged writes](ownership/rival-claim-layer-sweep.md)

## Idempotency and time

- [A new owner expired no idempotency record for 3 minutes](idempotency/expiry-after-restart.md)
- [A fleet was reported as finalized before its shards remembered keys](idempotency/finalized-before-upgrade.md)
- [A command's only attempt got `Idempotent-Replayed`](idempotency/first-attempt-replayed.md)
- [A handoff notice's date was ignored after a read of the bucket](idempotency/handoff-notice-date.md)
- [A command took effect after its 422](idempotency/key-reuse-delayed-forward.md)
- [A lagging store `Date` at one node voided its idempotency records](idempotency/lagging-date-repeat.md)
- [A command took effect twice within 2 minutes of a replay](idempotency/replay-window.md)
- [A slow clock extended the 10 s deadline](idempotency/slow-clock-deadline.md)
- [A pause of the store suspended the correction for a slow clock](idempotency/slow-clock-store-pause.md)
- [Both halves of a split counted all keys](idempotency/split-key-count.md)
- [A suspension that stops both clocks was not detected](idempotency/suspended-entry-node.md)
- [`--key-retention 1M` meant one minute](idempotency/ambiguous-duration.md)
- [A rejected call and a refused restore invalidated tags](idempotency/bookkeeping-invalidates-tags.md)
- [`finalize` returned while a shard without an owner had format 1](idempotency/finalize-unowned-shard.md)
- [The test kit's replay window was shorter than a fleet's](idempotency/testkit-replay-window.md)
- [Before finalization, the repeat of an applied command got a final 404](idempotency/unfinalized-repeat-removed-method.md)

## Alarms and messages

- [One alarm that exceeded a limit blocked its cell's later alarms](wakeups/alarm-behind-quarantine.md)
- [Alarms that read the time after some work never fired](wakeups/alarm-time-livelock.md)
- [Messages for one receiver stopped all alarms and messages of their node](wakeups/blocked-messages.md)
- [A minority of wrong clocks won the vote on the `Date`](wakeups/date-vote-minority.md)
- [A repaired layer stayed damaged, and its alarms did not fire](wakeups/repaired-layer-alarms.md)
- [A copy of a bucket repeated a payment](wakeups/copy-before-first-task.md)
- [A task failed without running when its argument had a newer field](wakeups/task-newer-argument.md)
- [A common step of the store's and the nodes' clocks fired alarms early](wakeups/common-clock-step.md)
- [A message ran after `pending discard` had reported it as discarded](wakeups/discarded-message-runs-later.md)
- [A fast monotonic clock gave a cell a time over 5 s ahead (KI-36)](wakeups/fast-clock-time-ahead.md)
- [A copy with the same name on another store ran tasks](wakeups/plain-copy-tasks.md)
- [One or two nodes accepted a `Date` that was ahead (KI-3, KI-10)](wakeups/small-fleet-date.md)
- [Two regressions of the small fleet's vote](wakeups/small-fleet-regressions.md)
- [A busy cell ended tasks as `attempts_exhausted` that had not run, or had succeeded](wakeups/task-exhausted-by-busy-cell.md)
- [Attempts overlapped if node clocks were wrong](wakeups/task-overlap-wrong-clock.md)
- [The last node waited for an attempt, and then dropped its result](wakeups/task-result-lost-in-stop.md)
- [A fleet that was replaced during a rollback started no task after the upgrade](wakeups/replacement-during-rollback.md)
- [After a correction of all clocks, a claim was stored already expired](wakeups/expired-claim-after-clock-step.md)

## History

- [Consumers that did not read their pages could fill a node's memory](history/unsent-pages.md)
- [A slow chunk gave later changes an earlier time](history/late-epoch.md)
- [One node's wrong `Date` moved the history's clock for the whole fleet](history/epoch-ahead.md)
- [Parts of the history outlived their retention](history/late-erasure.md)
- [A long map key stopped the PostgreSQL sink](history/sink-long-key.md)
- [A refused restore named only one of its external effects](history/first-refusal-only.md)
- [After a long stop, the history lost everything before the restart](history/expiry-after-stop.md)
- [`changes` succeeded on a stalled history](history/silent-stall.md)
- [The sink merged keys that have the same text](history/sink-key-identity.md)
- [The sink stopped for good, or slowed down after a backlog](history/sink-stops.md)
- [The feed never advanced past a page that took over 9 s](history/slow-page.md)

## Erasure and cleanup

- [A layer that arrived again kept deleted bytes](erasure/late-layer.md)
- [A throttled log kept a deleted cell's bytes while it was idle](erasure/throttled-log-erasure.md)
- [One unready node stopped the cleanup of ended incarnations](erasure/unready-node-erasure.md)
- [An unpublished layer kept deleted bytes while nodes restarted in turn](erasure/unswept-shards.md)
- [A rebuilt ownership record never purged a deleted cell's results](erasure/rebuilt-record-purges.md)

## Memory

- [Queries of absent cells split shards](memory/absent-cell-splits.md)
- [Cells in use grew a node beyond its heap](memory/busy-cells-memory.md)
- [A fenced node kept its old cells on the heap](memory/fenced-incarnation-memory.md)
- [Heap growth delayed a recovery and a stop](memory/heap-growth-delay.md)
- [A long drain got commands refused](memory/long-drain-backlog.md)
- [One cell's idempotency records crashed its owner and each next owner](memory/idempotency-record-memory.md)
- [One large change ended a node with a small heap and a full cache](memory/large-change-memory.md)
- [A burst of commands with large results ended both nodes](memory/large-command-results.md)
- [A few large replies excluded all commands of their cell](memory/large-replies-exclude-commands.md)
- [The same cells could fail to load each time](memory/load-loses-turn.md)
- [Compactions of large cells starved loads](memory/loads-behind-merges.md)
- [A recovery read a log of unbounded size](memory/log-recovery-memory.md)
- [Concurrent queries that returned long lists ended the node](memory/result-list-copy.md)
- [A cell that loaded slowly was evicted before its use](memory/slow-load-eviction.md)
- [A short stall of the store ended a node](memory/uncommitted-versions-memory.md)
- [Queries of new ids grew a full node's heap without a bound](memory/unindexed-ranges.md)
- [An unreadable layer delayed other large loads](memory/unreadable-layer-blocks-loads.md)
- [A drain waited for a large merge](memory/drain-behind-merge.md)
- [One consumer of the feed ended every node](memory/feed-large-cell.md)
- [First calls with large values ended a node, and two slow ones excluded all others (KI-5)](memory/first-large-values.md)
- [One delayed roll-up kept commands refused for up to 30 s](memory/large-roll-up.md)
- [The load of a 4 MB cell ended its next owner](memory/page-load-of-many-runs.md)
- [A task that retained memory ended its node](memory/task-fills-heap.md)
- [A task's loop on another thread ended every node](memory/task-thread-fills-heap.md)
- [Buffers that did not depend on the heap's size](memory/unplanned-buffers.md)

## The schema check

- [A library's cache added another type's state to the schema](schema/cache-as-registry.md)
- [A valid application was refused for a state name that it never opens](schema/conditional-state-name.md)
- [The schema check missed state that an enum constant from `valueOf` opens](schema/enum-lookup-state.md)
- [A valid version was refused for state that only another cell type opens](schema/foreign-initializer-state.md)
- [A shared record that implements an interface of the JDK hid a rename](schema/jdk-interface-methods.md)
- [A logger in a utility class hid a rename from the schema check](schema/logger-hides-rename.md)
- [The schema check missed a rename in one of the classes that open a state](schema/rename-in-one-class.md)
- [A copy of a class with a renamed component read 0](schema/renamed-copy-of-class.md)
- [A removed field could not return in one of a state's classes](schema/returning-field.md)
- [Three gaps of the strict schema check](schema/schema-check-gaps.md)
- [A stopped canary let the next version remove a required field](schema/stopped-canary-schema.md)
- [A valid version was refused for a lambda of an enum that it never calls](schema/uncalled-enum-code.md)
- [The schema check guessed which removals were renames](schema/undeclared-removals.md)
- [The schema check missed state that a decoded value opens](schema/unscanned-state.md)
- [The schema check missed state in a registry whose type does not name its objects](schema/untyped-registry.md)
- [A method that changed its kind stranded its pending work](schema/changed-method-kind.md)
- [A changed result gave a handler a `Success` with zeros](schema/changed-result-type.md)
- [The documented removal of an argument's field blocked alarms and messages](schema/emptied-optional-argument.md)
- [The rename of a state with a formatted name was accepted](schema/formatted-state-name.md)
- [After a rollback, a handler consumed a result without its newer field](schema/handler-drops-result-field.md)
- [A version that had started before was not checked against another fleet's backup](schema/known-version-after-foreign-restore.md)
- [An application with formatted state names stalled after the upgrade](schema/name-recording-stall.md)
- [A new handler refused the previous version's result for good](schema/new-handler-refuses-previous-result.md)
- [A required field could be added under a computed state name](schema/required-field-under-computed-name.md)
- [A restore ignored the state names of another fleet's backup](schema/restore-ignores-state-names.md)
- [After a restore, a handler waited until its node restarted](schema/restored-result-waits.md)
- [A rollback to a version that only an earlier release had run was refused](schema/rollback-to-earlier-release-version.md)
- [The rename of a second family of formatted names was accepted](schema/second-name-family.md)
- [The schema missed that a command had become an alarm's target](schema/unrecorded-alarm-target.md)

## Encoding stored values

- [An acknowledged list of 1.6 MB could not be read](stored-values/constructor-garbage.md)
- [An old version swapped or dropped the fields of a newer one](stored-values/equal-element-keys.md)
- [Ordinary map keys made stored values unreadable](stored-values/map-key-collisions.md)
- [Repeated reads reached the allocation limit sooner than on 83c3b02](stored-values/member-name-allocation.md)
- [A new record inherited the newer fields of one that had moved](stored-values/moved-predecessor.md)
- [A write through a narrow record reverted the command's earlier write](stored-values/narrow-record-write.md)
- [After a field's removal, an append to a very large list times out](stored-values/removed-field-append.md)
- [After a field's removal, one read of a large list quarantined its cell](stored-values/removed-field-read.md)
- [After a field's removal, a command that read a large list could store no record](stored-values/removed-field-second-access.md)
- [A loop that scans and removes took quadratic time](stored-values/scan-after-remove.md)
- [Elements that were stored in a second list got each other's newer fields](stored-values/shared-list-elements.md)
- [A value was acknowledged that no call could read](stored-values/unreadable-value.md)
- [An empty `Optional` was stored as null too often, and too rarely](stored-values/widened-optional-classes.md)
- [A swap gave an abandoned field to another record](stored-values/abandoned-field-swap.md)
- [A value was acknowledged that its constructor could not read](stored-values/constructor-refuses-read.md)
- [A move or swap in two writes lost or misplaced a newer field](stored-values/newer-field-across-writes.md)
- [A call's result dropped a newer field](stored-values/newer-field-in-call-result.md)
- [A record inherited the newer field of one that it overwrote unread](stored-values/newer-field-overwritten.md)
- [One version's `@Replaces` made every version drop the field](stored-values/reverted-replaces.md)
- [`StoredValue.get` shared its mutable default](stored-values/shared-default.md)
- [A field that was removed from a reflected state blocked commands](stored-values/unscanned-field-removal.md)
- [A record with a `byte...` component could not be read](stored-values/variable-arity-record.md)

## Loading and isolating cell code

- [Cancelling one call damaged the calls of other cells](cell-code/cancelled-batch.md)
- [Cell code stored its fallback after the JVM refused an allocation](cell-code/caught-heap-error.md)
- [Concurrent reads of stored maps and lists ended the node](cell-code/decoded-collections.md)
- [One cell's stack overflow broke a class for all cells of the node](cell-code/failed-initializer.md)
- [The heap guard quarantined correct cells for memory that others retained](cell-code/heap-blame.md)
- [Cell code that filled the heap ended its node](cell-code/heap-filling-cell.md)
- [Methods of a package-private superclass were not served](cell-code/inherited-methods.md)
- [Overwriting a large list quarantined its cell](cell-code/list-overwrite-quarantine.md)
- [A looping constructor filled the heap on every retry](cell-code/looping-constructor.md)
- [A running node read the resources of the next version](cell-code/replaced-jar-resources.md)
- [A call that retained its reads was never quarantined](cell-code/retained-reads.md)
- [The runtime's own garbage quarantined cells with large values](cell-code/state-access-allocation.md)

## HTTP, load balancers and overload

- [The documented load balancers refused valid requests](http/balancer-request-limits.md)
- [Two short pauses make a half-loaded node refuse requests](http/consecutive-pauses.md)
- [Forged tokens delayed and excluded valid ones](http/forged-token-queue.md)
- [A stalled subscriber held 3 MB of kernel memory](http/stream-socket-buffers.md)
- [HAProxy with TCP checks failed requests when two nodes restarted at once](http/haproxy-concurrent-restarts.md)
- [HAProxy with TCP checks failed requests while it still counted restarted nodes as down](http/haproxy-late-rise.md)
- [Health checks without a token took the request budget](http/health-check-budget.md)
- [A stream's first event came after 11.2 s](http/subscription-queue-delay.md)
- [Idle connections took every file descriptor](http/idle-connection-descriptors.md)
- [A quiet node stopped before HAProxy had noticed](http/idle-node-stop.md)
- [The documented nginx configuration refused bodies above 1 MiB](http/nginx-body-limit.md)
- [nginx refused queries that the API accepts](http/nginx-request-line.md)
- [A rolling restart of two nodes failed requests behind nginx](http/nginx-two-node-restart.md)
- [Refusals took seconds under overload](http/overload-refusals.md)
- [Refused requests and incomplete headers exhausted the heap](http/pipelined-refusal-memory.md)
- [A slow start failed requests behind nginx](http/slow-start-refusals.md)
- [Connections that sent one byte blocked a TLS port](http/stalled-handshakes.md)
- [A gzip body was reported as invalid UTF-8](http/gzip-body.md)
- [A node logged a false invariant violation at its shutdown deadline](http/stop-deadline-invariant-log.md)
- [The limit on unauthenticated connections reset real clients, and let silent ones block a TLS port](http/unauthenticated-connection-limit.md)
- [Clients stayed on a node that had lost the store](http/connections-of-unready-node.md)
- [A preflight did not allow the headers of tracing libraries](http/cors-tracing-headers.md)
- [Queries with decimals got their entry node fenced](http/decimal-conversion-stall.md)
- [A deploy left each EventSource with a reconnection time of 1 ms](http/event-source-reconnection-time.md)
- [An expired certificate replaced a valid one](http/expired-renewal.md)
- [Behind a proxy, forged tokens excluded all new valid ones](http/forged-tokens-behind-proxy.md)
- [A half-close truncated a large response](http/half-close-truncation.md)
- [One unusable key kept a revoked key valid](http/key-set-with-unusable-key.md)
- [A numeric `sub` merged users](http/numeric-subject.md)
- [A subscriber kept a result that a deploy had changed](http/subscription-after-deploy.md)
- [One slow command ended its cell's subscriptions for good](http/subscription-in-quarantine.md)
- [A token with whitespace in its header was not recognized](http/token-header-whitespace.md)
- [A token's expiry time could overflow](http/token-time-overflow.md)
- [A usage error printed a secret](http/usage-error-secret.md)

## Store connectors

- [Expired credentials were never replaced](store/credentials-refresh.md)
- [A rotated secret key stopped the fleet](store/rotated-secret-key.md)
- [A node did not trust the authority that `doctor` had accepted](store/private-authority.md)
- [SSO profiles did not load](store/sso-profile.md)
- [An endpoint with the bucket's name made a node retry for ever](store/endpoint-with-bucket.md)
- [No minimum release of MinIO was stated](store/minio-release.md)
- [A recovery listed a long log page by page](store/long-log-listing.md)
- [On versioned MinIO, the versions of a lease make its node unready (open)](store/minio-lease-versions.md)
- [On MinIO, an interrupted upload delays a recovery by 30 s (open)](store/minio-partial-upload.md)
- [A slow or endless listing stopped a recovery](store/slow-listing-recovery.md)
- [The disk store served bytes that nobody wrote](store/store-directory-sync.md)

## The Java client and generated clients

- [The TypeScript client kept a revoked token for ever](client/revoked-token.md)
- [A very long `attemptTimeout` made calls hang](client/client-attempt-timeout-overflow.md)
- [The client could not decode a map whose keys collide](client/client-colliding-map-keys.md)
- [A request that a proxy delayed applied its command twice](client/client-delayed-request.md)
- [A rejection with an empty code was reported as an outage](client/client-empty-rejection-code.md)
- [A running Java client followed its seed to a plain copy of the bucket](client/client-follows-copy.md)
- [The Java client wrote to another fleet](client/client-foreign-fleet.md)
- [A node without the store gave the client an old date, and commands failed on a healthy fleet](client/client-frozen-date.md)
- [A hedge delay that equals the attempt timeout did not disable hedges](client/client-hedge-at-timeout.md)
- [The Java client returned another request's result after a 1xx response](client/client-interim-response.md)
- [A node without its peers made Java clients forget every healthy node](client/client-isolated-table.md)
- [A running Java client followed a copy that was older than its tables](client/client-lapsed-lease-version.md)
- [The Java client sent commands without a deadline to upgraded nodes](client/client-missing-date.md)
- [Another fleet's node of the first release got the token](client/client-omitted-address-token.md)
- [A paused client sent an expired hedge](client/client-paused-hedge.md)
- [Behind a proxy whose default page has status 200, a command reached another fleet](client/client-proxy-default-page.md)
- [Behind a proxy that repeats a POST, an applied command was reported as not applied](client/client-proxy-retry.md)
- [A repeat reported an applied command as not applied](client/client-repeat-not-applied.md)
- [The documented repeat applied a command twice](client/client-repeat-window.md)
- [An idle Java client tried every replaced node before its working seed](client/client-replaced-nodes.md)
- [The Java client read 19.90 as 19](client/client-result-coercion.md)
- [A web server at a former node's address got the token](client/client-reused-address.md)
- [An idle Java client waited 2 s for each removed node](client/client-sequential-refresh.md)
- [A silent backend delayed the client's switch to its restarted fleet](client/client-slow-probes.md)
- [The client kept retrying on a node without the store, while others were ready](client/client-stays-with-fenced-node.md)
- [One host name with an underscore disabled a client's routing](client/client-underscore-host.md)
- [The Java client mapped different ids to one cell](client/client-unpaired-surrogate.md)
- [Generated clients rounded decimals and could not decode rejections](client/generated-clients.md)
- [The Java client ignored Jackson 2's JsonNaming](client/client-jackson-2-naming.md)
- [On Java 17, the client refused valid doubles](client/client-java-17-double.md)
- [The Java client rounded numbers into OptionalDouble and arrays](client/client-primitive-containers.md)
- [The Java client took a proxy at a node's address for the node](client/client-proxy-at-node-address.md)
- [The Java client reordered sets](client/client-set-order.md)
- [A web server at a node's former address ended a Java subscription](client/client-subscription-foreign-page.md)
- [The Python client sent an enum's name in a query](client/python-enum-query.md)
- [A forked Python client returned other cells' results](client/python-fork.md)
- [A generated Python method subscribed instead of running its command](client/python-generated-names.md)
- [An idle Python subscription reconnected every 12 s](client/python-idle-subscription.md)
- [After a proxy's 103, the Python client returned another call's outcome](client/python-interim-response.md)
- [The Python client missed a renamed member of a result](client/python-result-members.md)
- [The Python client dropped the zone of a datetime](client/python-zoned-datetime.md)
- [A query's empty Optional list arrived as an absent one](client/query-empty-list.md)
- [A Retry-After in the form of a date counted as zero](client/retry-after-date.md)
- [A slow Python or TypeScript subscriber fell behind without bound](client/slow-subscriber.md)
- [BigInt.prototype.toJSON turned a long into a string](client/typescript-bigint-to-json.md)
- [return() did not close a waiting subscription](client/typescript-iterator-return.md)
- [One stalled fetchToken blocked every call](client/typescript-stalled-token.md)
- [The TypeScript client repeated a command under another subject](client/typescript-subject-change.md)
- [By default, nothing kept clients and nodes from the wrong fleet (KI-2)](client/wrong-fleet.md)
- [A plain copy of a bucket of 0.4.0 passes for the original (KI-95, open)](client/copy-before-upgrade.md)

## Rollouts and their gate

- [`status` and the dashboard showed an open gate after the canary had crashed](rollout/gate-crashed-canary-status.md)
- [A drained node of an earlier version disabled the comparison](rollout/gate-drained-baseline.md)
- [The gate passes a version whose messages fail in both versions (open)](rollout/gate-failing-messages.md)
- [The gate passed a version whose handler rejected every message](rollout/gate-handler-rejection.md)
- [The gate's memory check blocked the rollback that it had caused](rollout/gate-memory-rollback.md)
- [The gate passed a version that lacked a heavily used method](rollout/gate-missing-method.md)
- [A new field left the gate without a baseline (partly open)](rollout/gate-new-field-baseline.md)
- [The gate stopped a correct version that added a field to an argument](rollout/gate-new-field.md)
- [The gate stopped a correct version that added a method](rollout/gate-new-method.md)
- [The gate passed a version that answered 429](rollout/gate-overload.md)
- [The gate opened for a bad version once the old nodes had rejoined](rollout/gate-rejoined-baseline.md)
- [A canary that needed 10 s to join was not observed](rollout/gate-slow-join.md)
- [One crash during a manual rollback put the bad version on every node (partly open)](rollout/manual-rollback-reverted.md)
- [A node without an application kept the application's cells unavailable](rollout/node-without-application.md)
- ["Rolled back" was reported while a node went on to run the new version](rollout/rollback-draining-node.md)
- [A rollback waited for a gate that its own canary closed](rollout/rollback-unready-canary.md)
- [`rollout` never restarted a crashed node in a fleet of two](rollout/rollout-crashed-last-node.md)
- [The canary's crash opened the gate](rollout/rollout-dead-canary.md)
- [Repeating `rollout` stopped the last ready node](rollout/rollout-last-node.md)
- [`rollout` succeeded although the upgraded nodes crashed](rollout/rollout-restarted-canary.md)
- [A resumed rollout exited with 0 after an upgraded node had crashed](rollout/rollout-resumed-crash.md)
- [Each repetition of a failed rollout stopped one more node](rollout/rollout-forgot-stopped-node.md)
- [Two rollouts ran commands at the same time](rollout/rollout-takeover-races.md)
- [A manual rollback of a surge left extra nodes](rollout/surge-manual-rollback.md)
- [A resumed surge succeeded with two nodes of one id](rollout/surge-duplicate-successor.md)
- [A surge exited with 0 while an old node still served](rollout/surge-ineffective-stop.md)
- [A resumed surge started extra nodes](rollout/surge-resume-node-ids.md)
- [The rollback of a resumed surge left a node of the new version](rollout/surge-rollback-earlier-successor.md)
- [A successor joined after "Rolled back"](rollout/surge-rollback-late-successor.md)
- [A surge took an unrelated node for a successor](rollout/surge-successor-ids.md)
- [A surge exited with 0 for a successor that it could not see](rollout/surge-unverified-successor.md)
- [A surge could not deploy the version `1.1+b`](rollout/surge-version-label.md)
- [The gate took the last old node for a failed canary](rollout/old-node-as-failed-canary.md)

## The dashboard and `status`

- [Missing moves, false latencies and other faults of the page](dashboard/operator-trial.md)
- [A failure of the last hour was forgotten](dashboard/dashboard-forgotten-failure.md)
- [The page of a drained node showed an open gate as closed](dashboard/dashboard-gate-of-drained-node.md)
- [Light or waiting traffic was shown as none](dashboard/dashboard-light-traffic.md)
- [A pause was shown as an unavailable store](dashboard/dashboard-pause-blames-store.md)
- [A node that had rejoined and then stopped was shown as failed](dashboard/dashboard-rejoined-failure.md)
- [Running nodes were shown as unreachable in a store outage](dashboard/dashboard-unreachable-in-outage.md)
- [`status` exited with 0 for a node that was cut off from the store](dashboard/status-unjoined-node.md)
- [A lookup omitted pending tasks and handlers](dashboard/dashboard-pending-tasks.md)
- [In a store outage, the gate blamed peers and `status` took 15 s](dashboard/store-outage-gate-and-status.md)

## Backups, restores and inspection

- [A backup kept cells that were deleted before it](backup/backup-deleted-cells.md)
- [`backup` could not reach another region](backup/backup-other-region.md)
- [A backup exited with 0 on a stale and corrupt copy](backup/backup-overlap.md)
- [`call` could not be resumed after a few minutes](backup/call-expired-responses.md)
- [`import` refused or changed what `export` had printed](backup/import-round-trip.md)
- [`restore` and `call` skipped a mistyped type and reported a success](backup/mistyped-selection.md)
- [A dry run of `restore` accepted another fleet's bucket](backup/dry-run-bucket.md)
- [`import` accepted an alarm that could never run](backup/import-alarm-argument.md)
- [Commands refused a token that nodes accept, and quotes disabled its fleet id](backup/token-text.md)
- [`doctor` passed a gateway behind which no recovery ends](backup/doctor-body-limit.md)
- [`doctor` rejected a store that returns short listing pages](backup/doctor-short-page.md)
- [`doctor` passed a bucket on which no node started](backup/doctor-unchecked-objects.md)
- [A slow `export` reported damage in an intact fleet](backup/export-false-damage.md)
- [`inspect` exited with 0 after a failed write of its output](backup/incomplete-output.md)
- [Without a UTF-8 locale, non-ASCII arguments changed silently](backup/posix-locale.md)
- [`restore --ca-certificate` could not read a bucket with a public certificate](backup/restore-bucket-authorities.md)
- [A new fleet refuses a backup from before two deploys](backup/restore-class-counts.md)
- [A restore of cells that had grown ended their owner](backup/restore-grown-cells.md)
- [A delayed request of an interrupted restore erased later writes](backup/restore-late-request.md)
- [A restore bypassed the schema check](backup/restore-schema.md)
- [A backup omitted a damaged segment that MinIO did not list](backup/unlisted-segment.md)
- [A reader of the bucket showed a write that the recovery then omitted](backup/delayed-mark.md)
- [A delayed replacement overwrote cells after `restore --abort`](backup/abort-delayed-replacement.md)
- [`call` reported a migration as done after a restore had undone it](backup/call-after-restore.md)
- [`call` recreated a cell that was deleted during the run](backup/call-deleted-cell.md)
- [`restore --delete-newer` deleted new cells in a shard that `accept-loss` had repaired](backup/delete-newer-after-accept-loss.md)
- [`restore --delete-newer` deleted cells that clients created during it](backup/delete-newer-concurrent-cells.md)
- [A dry run accepted a recent plain copy as the fleet's bucket](backup/dry-run-on-plain-copy.md)
- [An incremental backup kept the damage of the earlier copy](backup/incremental-keeps-damage.md)
- [An incremental backup replaced the backup of another fleet](backup/incremental-other-fleet.md)
- [Deleting a damaged restore record locked the cells of a refused restore](backup/locks-without-record.md)
- [After a restore, new charges got the keys of earlier ones](backup/new-task-with-used-key.md)
- [A refused incremental backup made the running one fail](backup/overlapping-incremental-backups.md)
- [A restore of some cells doubled what they had sent to others](backup/partial-restore-messages.md)
- [An incremental backup replaced the copy under its readers](backup/replaced-copy.md)
- [A fleet on a backup reused the versions since that backup](backup/replacement-reuses-versions.md)
- [The restore of a lost cell was refused for messages that were never sent (KI-91)](backup/restore-after-loss-refused.md)
- [A restore with a long outbox failed after it had replaced other cells](backup/restore-full-outbox.md)
- [A restored handler, alarm or message charged a card again (KI-32)](backup/restored-task-key.md)
- [A paused incremental backup could delete the files of a later copy](backup/resumed-deletion.md)
- [Two ways skipped the check for messages that cross a restore's selection](backup/skipped-balance-check.md)
- [Missing `settings` made an incremental backup invalidate its earlier copy](backup/damaged-settings-invalidate-copy.md)

## Tests and checks

- [The alarm scenario deployed a failing version without `allowRegressions`](verification/alarm-scenario-gate.md)
- [A long order id blocked an example cart](verification/example-order-id.md)
- [Concurrent fault scenarios exhausted the test's file descriptors](verification/fault-test-descriptors.md)
- [The simulator took a fenced node for a voter](verification/simulator-minority-check.md)
- [The test kit accepted requests that a node refuses](verification/test-kit-request-sizes.md)
- [Checks that were weaker than the promises](verification/weakened-checks.md)
- [Failures that nothing reported](verification/swallowed-errors.md)

## The example shop

- [Two tabs used up the connections to a node](shop/shop-connection-limit.md)
- [A double click removed two products](shop/shop-moving-rows.md)
- [A paused node left an old cart marked as live](shop/shop-paused-node.md)
- [A rejected order emptied the cart](shop/shop-rejected-order.md)
- [The shop did not say what became of an order](shop/shop-unknown-order.md)
- [The shop refused every other URL parameter](shop/shop-unknown-parameter.md)

## Data tools and the sink

- [`import` accepted lines that it lost or that a cell could not read](tools/import-unreadable-values.md)
- [A list of types, or a mistyped one, selected nothing](tools/type-selection.md)
