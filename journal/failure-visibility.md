# Showing failures to operators

**Decision.** The serving node derives `problems` and `failures` from its peers' descriptions, and the dashboard and `status` both
print them. Errors count at the node that the client called. The page judges its data by age, not by failed requests.

## Problem

During a store outage the page showed 0 errors, because only owners counted them, and higher store throughput, because it counted
attempts. A killed node left the view with its lease. With frozen nodes, sequential timeouts kept old data "Live" for up to 26 s.

## Options

These were compared by reasoning, not measured.

- Remembering failed nodes in the page would not help `status` or a page opened later, and cannot tell a crash from a graceful stop.
  Each node instead keeps the fencings that it saw, and the serving node merges them. A node that fails alone leaves no record.
- Listing failed nodes in `nodes` would change what `rollout` and the readiness probe count, so they have their own member.
- Sampling every 7th request names the wrong cell in a loop of that period. The sample is now random, from its own generator so
  that simulator seeds keep their traces.
- A copy button needs the clipboard API, which a plain HTTP page lacks. The table instead pauses while an id is selected.
- Two comma-separated tokens in one variable would split an existing token that contains a comma, so each has its own variable.

## On real processes

One run of four nodes with six closed-loop clients, read from a browser once a second.

| Fault | The page |
| --- | --- |
| The store refuses everything | Names it after 4 s. Errors appear after 9 s, when the first requests time out |
| SIGKILL | Lists the node as failed after 1 s |
| SIGSTOP to all nodes | Is stale after 4 s, and leaves a gap in the charts |

Such clients' errors arrive 7.5 s apart, so the first design's window of five polls would show none between them. Rates now span
twelve polls, at the price that a change takes 11 s to show in full.

One flaw remained, and was [fixed later](bugs/dashboard/dashboard-pause-blames-store.md). A node that resumes from a pause has a lapsed lease until its next renewal, and the page blamed the store for
that in one poll.
