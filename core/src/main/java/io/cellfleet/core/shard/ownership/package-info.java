/** The shards that this node owns, their resident state, and the routes to all other shards. */
@NullMarked
package io.cellfleet.core.shard.ownership;

import org.jspecify.annotations.NullMarked;
