/** Moves a shard and its resident state from one live node to another. */
@NullMarked
package io.cellfleet.core.shard.handoff;

import org.jspecify.annotations.NullMarked;
