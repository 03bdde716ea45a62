/**
 * Decides which nodes are fit to own shards, long before a lease would expire.
 *
 * <p>Fencing is safe at any moment, so nothing here affects a promise. A wrong decision costs one
 * takeover.
 */
@NullMarked
package io.cellfleet.core.cluster.health;

import org.jspecify.annotations.NullMarked;
