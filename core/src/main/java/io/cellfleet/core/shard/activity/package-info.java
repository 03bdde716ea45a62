/** What a node has been doing, for operators. No decision of the protocol depends on it. */
@NullMarked
package io.cellfleet.core.shard.activity;

import org.jspecify.annotations.NullMarked;
