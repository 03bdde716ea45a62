# Bugs, and the layer that found each

**Result.** Real processes found the bugs of CPU, heap and bandwidth, the simulator the rare interleavings, and independent audits
those of time and of stopping. This entry covers the first release.

**Since replaced in part.** Later reproductions did find lost writes and wrong answers: see [store responses](store-responses.md),
[fleet identity](fleet-identity.md), [replies without a write](replies-without-writes.md), [reads](read-barrier.md) and [the
stored schema](stored-schema.md). [The admission queue](admission-queue.md), [placement](placement.md) and [cell
time](cell-time.md) replaced several of the fixes, and the last table describes the first release.

No layer found a lost write or a stale read in the protocol. The findings in bold could apply a command twice under a wrong store
date, or lose data in a codec; the rest cost time, memory or availability. "Reading" is a model's inspection of code that it had not written.

| Bug | Found by | Fix |
| --- | --- | --- |
| A node that answered peers but could not reach the store was never fenced | Reading; then reproduced by a new simulator invariant | Statuses carry the lease's write id |
| One cold shard pinned the base sequence, so a recovery could read any amount of log | Reading | Checkpoints and admission count the log's bytes since the base |
| A handoff that met a split record left routes without an owner | Reading | A split record keeps its owner |
| A node that only its peers could not call kept its shards | Reading | Statuses report the reverse direction |
| A state transfer had no deadline | Reading | It stops at 22 s |
| One wrong `Date` header spread through the fleet and stopped lease expiry | Reading | Dates travel only with a handoff, and the store clock can fall back |
| **Double apply:** that fix let a record be stamped in the past and expire after 9 s | Reading; unit test | Stamps never fall below a pending horizon |
| **Double apply:** with a wrong date, a delayed attempt could outlive its idempotency record | Reading; then added to the simulator | Deadlines are checked against the highest horizon, and may not lie far ahead |
| Waits that began under a wrong date lasted until that date | Reading | `DualClockTimer` |
| A cell's idempotency records and a shared log's queue had no bound | Reading | Both refuse at a limit |
| A malformed sorted run looped forever | Reading; property test | Lengths are checked |
| A drained node owned a shard again, after a claim in flight or a lost handoff notice | Simulator | The drain waits for both |
| A stopping node with steady traffic never became idle | Simulator | It refuses new requests once drained |
| Only nodes that had tried a recovery could name its damaged object | Simulator | Statuses carry the failure |
| A damaged lease caused one listing per shard, and a damaged layer one read per request | Simulator | List only for a damaged record; share the failed load |
| Service took over 10 s to return after brief throttling | Simulator | [Convex growth](store-congestion.md) |
| A new node accepted one connection per loop iteration: 9,008 answers later than 10 s in a 60-node deploy | Real processes | [64 per iteration](jvm-warm-up.md) |
| A slow store link collapsed the fleet | Real machines | [A congestion window](store-congestion.md) |
| A node owned nothing after a partition healed | Real processes | [Isolation resets the move history](drain-pacing.md) |
| Nodes ran out of memory one after another with state at three times the limit | Real processes | [Buffers follow the limit](cell-state.md) |
| At twice the sustainable load, refusals took 5.6 s and some answers 13.6 s | Real processes | Load is shed by delay; refusals then took 0.5 s at p99 |
| With state at three times the limit, loads for expired requests piled up and a drain took 38.6 s | Real processes | Loads are dropped after 4 s, and handoffs go first |
| A damaged lease of a log writer failed every cell of its crashed clients | Real processes | The log is sealed from its listing |
| A racing clock closed idle connections early | Real processes | Both clocks must agree |
| After a crash of 60 throttled nodes, all polled all leases: 442,000 throttled requests in 83 s | Real machines | Polls and recoveries are paced |
| A fenced node claimed a shard that it still held, and reported a violated invariant | Simulator | It ends its incarnation |
| **Double apply:** a clock jump, 50 s after a wrong store date, expired an idempotency record | Simulator, 1 seed in 100,500 | Expiry also counts timer ticks |
| A pause after a wrong date left a node refusing every request | Simulator | The same |
| A drained node checkpointed a late shard; a retiring node abandoned a recovery; a lone node recovered a fleet too slowly; a busy cell was evicted between its commands | Simulator, about 40 seeds in 100,500 with the row above | One small change each |
| One huge array in cell code ended the node | Real processes | [Only that call fails](garbage-collector.md) |
| Requests that waited for loads filled the load shedder's limit, and refusals and retries sustained each other | Real processes | Only recent requests count, and a cell with queued commands is never evicted |
| A node that deploys skipped collected most shards | Real processes (soak) | Balancing resumes after a minute above 1.5 times the mean |
| Time in the accept queue and in sockets was outside the deadline | Real processes | [The server counts it](response-deadline.md) |
| A load copied a large cell about eleven times, and a shard that was mostly one cell was split up to nine more times | Real processes; profile | Four copies; no such split |
| **Truncated state:** that change passed a length as an end offset, and was on main for five minutes | Simulator, every seed; real processes | The offset. It had been pushed while the simulator did not compile |
| Deleted bytes stayed in an idle log's last slot, in a stopped log, in a leaked layer, and in objects that a delayed PUT revived | Simulator | An empty last segment; stopped logs are emptied; faster sweeps; repeated deletes and `LateObjectSweeper` |
| Alarms were hours late after a suspension or a date that was behind, and early if the date jumped between a process's start and its join | Reading; simulator | `CellClock` never moves back, belongs to the process, and starts from its first date |
| The store clock stayed ahead, for 30 s or for good, which stalled recoveries and one stop | Simulator, 1 seed in 39,000 and 1 in 67,000 | It follows a lag of over 2 s, and restarts its count |
| A cell's queue of large commands grew until each expired with an unknown outcome | Simulator, 1 seed in 67,000 | It refuses once a command has waited 3 s |
| A recovery waited its turn behind a fencer that had ended | Simulator, 1 seed in 67,000, which also had listing pages of two keys | The lease names its fencer |
| A full cell could not reject a message; 1,024 failing alarms hid later ones; a failing handler quarantined its whole cell | Reading; real processes | Bookkeeping is exempt; retries page on; only the handler is quarantined |
| **Data loss:** a rollback dropped a new field from a changed list element | Real processes | [`@ElementKey`](new-user-trial.md) |
| Thousands of closed pooled connections overflowed the client's stack, and a request never completed | Real processes | No recursion |
| A forward step of the wall clock closed every connection: 776 requests got no answer | Real machines. The scenario had excused it | They get 503, and the excuse is gone |
| A deleted cell's reply that had been stamped with a future date was never erased | [Independent check of a changed invariant](simulator.md) | A second purge date, from the cell's latest reply |
| A cold node with half a core and 7,000 connections answered after up to 11.9 s | Real processes | [Earlier shedding, and a fair share of time for tasks](response-deadline.md) |
| Among 600 nodes, those that missed an announcement kept the rollout gate closed | Real machines | [A suspect counts once](real-machines.md) |
| An alarm of a cell that was evicted during a split did not fire; a delayed segment of a closed log was never erased; a step back of the store's date made nodes refuse everything | [Reading](design-review.md) | One small change each |
| A client that routes to the owner lost requests when that node stopped | Real machines | Route tables omit draining nodes. Not repeated on real machines |
| Growing the heap in the background stopped nodes for 4 s | Real machines | [It grows only during the warm-up](tail-latency.md) |
| A cold start under load took up to 16 s | Real processes | [Readiness waits for the restore](cold-start.md) |
| That fix made a rejoining node fence its predecessor 3 s late, and loosened eight checks | Independent audit | The fence comes first, and the checks count from the join |
| Alarms were early after a process had started under a wrong date, and after a delayed handoff notice had brought one back | Simulator, 1 seed in 2,700 and 1 in 39,600 | `CellClock` forgets an unsupported date; such a notice's date is ignored |
| A wrong monotonic clock ran the repeated delete before a delayed PUT revived the layer | Simulator, 1 seed in 39,600 | Both clocks time it |
| A node without `--app` took shards of a fleet that had an application, whose cells then got 503 | Real processes | [It refuses to start](new-user-trial.md) |
| One failing alarm or message delayed its cell's others by up to 4 s | Not recorded | The backoff applies only to the alarms and receivers that failed |
| A stopping node reset connections that were in their handshake, in its backlog or had a request in transit | Real machines | [It completes the handshakes, and refuses the next request in advance](graceful-stop.md) |
| Python's `http.client` and Node's `http.Agent` lost requests to a stopping node's unsolicited 503 | Independent audit | [It waits for the next request of a recently used connection](graceful-stop.md#clients-that-miss-an-unsolicited-response) |
| On a busy event loop, a looping handler ran for up to 5 s, and the command after its backlog got 429 | Real processes | [Ticks count elapsed time, and that wait does not fill the queue](cell-isolation.md) |
| A receiver without a reachable owner delayed its sender's later alarms and messages by 7.5 s | Not recorded | [Slow receivers go on in the background](messages.md) |
| The local store leaked the buffers of a request that was in flight when it stopped | Not recorded | A cancelled timer ends the request's injected latency |
| The prefetch took one interval for each of the dozens of ranges around a large cell; a fleet's last nodes waited 7.5 s to exit | Real processes | [One step for all ranges; an immediate refusal](cold-start.md) |
| Alarms were early in a process that was paused before it had seen a wrong date's correction | Simulator, 1 seed in 13,500 | One contradicting header delays alarms |
| After a pause, cell time was behind by the whole pause for 90 s | Simulator, 1 seed in 1,600 | A response from before the pause no longer uses up the permitted step |
| After a suspension, commands ran with the old time, and their relative alarms fired at once. My first two fixes each left cases open | Independent audit; the simulator does not check how far cell time lags | The wall clock or a peer confirms the step, the lease must be live by both clocks, and the owner corrects a forwarded time |
| One date that was far ahead postponed the erasure of bytes that had another date | Simulator, 6 seeds in 29,800 | A purge for each date |
| A nearly full fleet moved one more shard 35 s after the last join | Independent audit | A full target must first free a tenth of its limit |
| The takeover from a node that was cut from the store once took 10.6 s | Independent audit | Its overdue time counts towards the 6 s of a congested store. That cause is inferred; the delay has not recurred |
| `rollout` compared error rates with 0% if no old node ran | Independent audit | No check without a baseline |
| After a store outage or a pause, cell time was up to 15 s behind, and for 90 s after a suspension of both clocks | Independent audit | [The owner stamps it, or refuses](cell-time.md) |
| My first fix for that gave an older owner the time 0, which emptied carts in a mixed fleet | Independent audit | The entry node stamps too |

The simulator has no model of CPU, heap or bandwidth, and every bug of those kinds needed real processes. The models found nothing;
they were written after the code.

## Known and not fixed

| Condition | Effect |
| --- | --- |
| A shared log's segment is damaged while the writer and its clients have all crashed | All cells of those clients fail with an error that names the object. No command accepts the loss. |
| A lease is damaged | The logs of retired log writers are no longer deleted. |
| A shared log is sealed | Its writer's lease keeps one small entry for it until the node restarts. |
| Two nodes on one core get twice their capacity | `OverloadScenarios` [failed in 3 of 122 runs](overload.md), by serving 49% or with a refusal p99 of 1.4-1.8 s. |
| A node with over 2,000 requests/s pauses while its timeout sweep is overdue | The rest of that pass over the sockets can get 429. Found by reading, not reproduced. |
| A whole fleet starts cold under load on one slow machine | Service returns after [up to 22 s](cold-start.md), and the scenario permits 10. |
| A hot shard's owner counts as slow only after 10 s of its traffic | The shard [stays there](final-audit.md). That happened in the last two audit rounds, with frequent short pauses; a regression is not excluded. |
| Cold nodes with 14,000 connections share one core with six busy processes | Answers take [up to 13 s](response-deadline.md), against 9.7 s with three. |
| A client ignores input on its idle connections, like Python's `http.client` | A request to a stopping node can get a connection error if its connection has been idle for over 4 s. It has not run. |
| A layer's PUT lands over 5 minutes after the layer's deletion | Its bytes stay until the shard next moves. |
| Clients query many ids that were never written | Each is resident, and counts towards a split of its shard. |
| The store's `Date` stops | `DeletionQueue` keeps its repeats until the date advances. |
| A cold node has half a core and 7,000 connections | If its clients retry without a delay, it [serves almost none of them](response-deadline.md). |
| 128 or more messages wait for receivers that have no reachable owner | They fill their sender's limit of commands in flight, or at 1,024 the node's, so other messages can wait up to 7.5 s. |
| A node without the application starts before the first node that has it, or at the same moment | It looks like the old version of a deploy, and takes shards, whose cells get 503 until it is stopped. |
