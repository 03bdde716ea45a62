/** Looks up, checkpoints, merges and expires the idempotency keys of the owned shards. */
@NullMarked
package io.cellfleet.core.shard.keys;

import org.jspecify.annotations.NullMarked;
