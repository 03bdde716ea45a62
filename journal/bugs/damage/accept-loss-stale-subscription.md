# After `accept-loss`, subscriptions kept showing the lost state

**Found by** a model's independent test (`accept_loss_stale_subscription`).

**How it showed.** 15 s after a new write, open and new streams on the other nodes still had the state of an emptied cell.

**Cause.** The cell began again at version 0, and `SubscriptionGroup` dropped every result below the highest version that it had seen.

**Fix.** The cell's next write has a [higher version](lost-cell-numbers.md). Until then it has version 0, so a result with a higher generation and a lower version ends the group's streams with a retryable error.
Sending that result instead was rejected, because the versions of one stream never decrease.

**Cost.** Those subscribers reconnect once.

**Test.** `LostCellTest.endsSubscriptionsToLostStateAndStartsNewOnesWithEmptyState` fails without the check.
