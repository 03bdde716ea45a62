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
