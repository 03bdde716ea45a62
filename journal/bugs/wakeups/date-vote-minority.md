# A minority of wrong clocks won the vote on the `Date`

**Found by** an independent model tester of the [check of the `Date`](../../date-vote.md).

**How it showed.** In virtual time, with clocks that were 600 s ahead or 1 hour behind:

- Six of 15 nodes had a wrong wall clock. Nodes then disputed a correct `Date`, and so gave cells no time.
- Six of 15 nodes had a wrong wall clock and the same wrong `Date`, as on one machine with its own gateway. Alarms fired over 4 minutes early.
- Two of five nodes had both errors, and one of the other three crashed. Alarms fired early again.

**Cause.** Only the latest eight samples voted. They change every 2 s, so a minority was soon the majority of some node's sample. And a dispute outlasted
a peer's departure only below three voters. With four, either middle value confirmed the `Date`, including the node's own wrong clock.

**Fix.** Up to 128 peers vote. A node whose `Date` is disputed abstains if the number of voters would be even, which includes the old rule for two.

**A failed attempt** only raised the limit. When the `Date` jumped for all 60 nodes, each needed 7.5 s to hear that half of its peers dispute it too,
and so became unready after 5 s. During those 5 s a node now asks all peers, twice a second.

**Test.** Four in `WrongDateTest`, each seen to fail without its part: the two that end in `InLargeFleet`, `wrongDatesOfTwoAmongFiveNodes…` and `largeFleetStaysReady…`.

**What remained,** until [a later rule](../../date-vote.md#tied-votes): a node that joined when exactly half of the wall clocks agreed with its wrong `Date` accepted it, unless the correct peers answered
first. The first version of that test waited for an early alarm and passed, since balancing gave the node only empty shards.
Abstaining in every tie would close the gap, but two wrong wall clocks among four nodes would then take the time from the two correct ones.

**Cost.** A recount sorts up to 129 values instead of 9. It was not timed.
