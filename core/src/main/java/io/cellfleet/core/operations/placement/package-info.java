/** Decides which shards move, where to, and how fast. */
@NullMarked
package io.cellfleet.core.operations.placement;

import org.jspecify.annotations.NullMarked;
