/** The shards that a node owns, and their changes of owner. */
@NullMarked
package io.cellfleet.core.shard;

import org.jspecify.annotations.NullMarked;
