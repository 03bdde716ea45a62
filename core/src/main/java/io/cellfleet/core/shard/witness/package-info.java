/**
 * Recovers a node of an earlier release that runs with {@code --read-check witness}.
 *
 * <p>Such a node confirms reads through a peer that its lease names, within a grant period from the
 * start of a request that found the lease unfenced, and until that peer is told of the fence. A
 * recovery first tells the peer or, failing that, waits until the grant is over. A node of this
 * release neither uses a witness nor confirms as one, because no grant is safe while both clocks
 * are stopped.
 */
@NullMarked
package io.cellfleet.core.shard.witness;

import org.jspecify.annotations.NullMarked;
