/** Shard ids, and the ownership records that assign each shard to an owner. */
@NullMarked
package io.cellfleet.core.storage.ownership;

import org.jspecify.annotations.NullMarked;
