/**
 * Delivers the changing result of a query to subscribers.
 *
 * <p>On the entry node, {@code SubscriptionGroups} reads each distinct query through the router,
 * and an {@code OwnerPoller} registers it with the cell's owner and polls for results. On the
 * owner, {@code SubscriptionRegistry} evaluates the query after writes, and a {@code PollSession}
 * holds the results until the next poll.
 */
@NullMarked
package io.cellfleet.core.cell.subscription;

import org.jspecify.annotations.NullMarked;
