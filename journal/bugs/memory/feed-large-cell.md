# One consumer of the feed ended every node

**Found by** a model's independent stress test, as the case `feed_large_cell_oom`.

**How it showed.** A cell had 1.2 million small entries, and three nodes had heaps of 272 MiB. A consumer read the snapshot, and repeated each failed request on the next node. All three exited.

**Cause.** A page reserved the size of its stored entries. Its encoding built several objects per entry, grew a buffer for JSON that repeats the state's name in each entry, copied that,
and copied it again for the socket. The read of the cell reserved nothing, and four consumers could run one each.

**Fix.** A page with over 1 MiB of JSON is streamed: `FeedPageEncoder` yields 64 KiB at a time, as the socket accepts it, so the reservation is what the page holds. `FeedReadLimiter` bounds the
bytes that all consumers read at once to two pages. A larger read runs alone, after cells have been evicted for it.

**Test.** `HistoryEndpointTest.holdsNoJsonOfLargePageAndReleasesItWhenClientLeaves`, `streamsLargePageAndThenAnswersPipelinedRequest` and `FeedReadLimiterTest`. They use the new classes, so they were not run against the old code.
The case passes, with a page of 53 MiB, and with 1.34 million entries and 60 MiB (one run each).

**Cost.** Such a page is encoded twice, first for its `Content-Length`. Values from 64 KiB on are no longer decoded or copied for that. Consumers of one node share the limit on reads. Throughput was not measured.

**Rejected.** Reserving the JSON's size would refuse a valid page for ever: with long names it exceeds the heap. Dividing a change among pages would end a change's atomicity for consumers. Chunked encoding would save the first
pass, but a proxy that speaks HTTP/1.0 could then not tell a truncated page from a complete one.
