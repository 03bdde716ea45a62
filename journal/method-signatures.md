# Recording what pending work requires of a method

**Decision.** `schema` has a signature for each command, handler and task: whether it is a task, whether it defers, its result, and the handlers that can await that result. A stored name keeps its kind,
and its result stays readable for those handlers. At run time, a handler waits for a result that it would misread.

## Problem

0.4.0 recorded a method's name and argument. So a [changed result](bugs/schema/changed-result-type.md) was read as zeros, and a [changed kind](bugs/schema/changed-method-kind.md) stranded pending work.

## Options

All but the last were rejected on paper.

| Option | Result |
| --- | --- |
| Make each result a set of members, like an argument | Changes every fingerprint, so 0.4.0 would check a rollback as a new version. Each removal would need `@Replaces` twice, and following that advice would give the old handler its zeros |
| Only decode results strictly | The version starts, the card is charged, and the handler then waits for ever |
| Refuse every result that lacks a plain component | Adding a `long` to a result, which the manual allows, would block the results in flight |
| Store a hash of the expected class in each call | Unequal hashes do not tell an added field from another type, and 0.4.0 would not send it |
| **Record which handlers can get which result** | Chosen |

A future accepts only a handler with exactly its result's class. So the pairs follow from the declarations, and need no analysis of data flow. A callee is a method that a `CallReference` names.
The handler's outcome was already checked from version to version; each recorded pair now extends that check to the result. A new pair is compared with the previous version's result, since old nodes run the new calls during the deploy.

Two tasks and two handlers that share one class give four pairs, of which the code may use two. `@Replaces("cart.recordPayment().@outcome<cart.chargeCard()>")` drops a pair. If that is wrong, or the pair was never
recorded, `OutcomeCheck` leaves the handler pending: it reads a missing component as zero only if `omissible_outcome_paths` shows that some version of that handler lacked it.
A new handler [inherits that history](bugs/schema/new-handler-refuses-previous-result.md) from the other handlers of its result.

The signatures are in new top-level fields with their own fingerprints, which 0.4.0 preserves.
