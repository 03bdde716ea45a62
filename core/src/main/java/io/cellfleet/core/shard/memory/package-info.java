/**
 * Loads cells, and keeps resident state within the memory limit. Memory pressure evicts cells and
 * never moves a shard.
 */
@NullMarked
package io.cellfleet.core.shard.memory;

import org.jspecify.annotations.NullMarked;
