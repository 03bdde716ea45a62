/** A shard's layers: writing, merging, splitting and deleting them. */
@NullMarked
package io.cellfleet.core.shard.checkpoint;

import org.jspecify.annotations.NullMarked;
