# Missing moves, false latencies and other faults of the page

**Found by** a model that operated four nodes from a browser. Tests are in `DashboardTest` unless a class is named.

| Symptom | Cause and fix | Test |
| --- | --- | --- |
| After a SIGTERM and a reload, 5 of 19 moves were listed, or none | Only the source reported a handoff. It now sends its record with the completion, and the target reports that too. A record of the target's own would have another date, and could not be told from a second move. Moves from or to 60a4fa4, and releases, still leave with their source | `FleetDescriptionTest.reportsEveryMoveOfDrain…` |
| A drain of 17 shards showed eight rows | The table had the hot cells' limit. It has 100 rows, and states the total | `showsEveryMoveOrSaysHowManyAreShown` |
| After an outage of 20 s, the p99 was 21 s, although no client had waited over 7.6 s | Owners counted responses that the entry node had stopped waiting for. They now ignore those after the routing timeout. Clamping would have invented latencies; such requests already show as errors and in "longest wait" | `FleetDescriptionTest.reportsNoLatencyOfRequest…` |
| A node without the store was "failed" with 0 errors, and its own page said "Connecting" | It has no lease, so no peer can ask it, and it has no fleet view. Its page now derives the cause and the error rate from `/v1/node`. The peers' pages cannot know either, and say so | `showsCauseAndErrorsOfOwnNode…` |
| The gate was open beside a draining node | The page reads the gate and the nodes in two requests. A draining node now overrides an open gate | `showsNoOpenGateBesideDrainingNode` |
| It advised opening another node's page while none was ready | It now names a ready node, or says that there is none | `recommendsNoOtherNodeIfNoneIsReady` |
| A version label of 71 characters made a page of 390 px 509 px wide | Labels could not wrap | `fitsNarrowWindowWithLongLabels` |
| Repeated crashes looked like one | A report kept only the latest incarnation. It now has the dates of nine earlier ones. A plain counter could not be merged between peers that saw different crashes | `FailureHistoryTest.countsEachFailedIncarnation…` |
| Hot cells were unreachable by keyboard, and U+202E reversed an id | Each has a button, and the table pauses while one has the focus. `<bdi>` only protects the surrounding text, so invisible characters are escaped | `looksUpHotCellByKeyboard…` |
| Badges had a contrast of 4.0 to 4.3 in the light theme | Darker colors | `badgesHaveContrastThatWcagRequires` |
