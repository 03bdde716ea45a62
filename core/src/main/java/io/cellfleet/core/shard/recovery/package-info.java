/**
 * Failover: fencing an incarnation, recovering its records, claiming its shards and cleaning up.
 */
@NullMarked
package io.cellfleet.core.shard.recovery;

import org.jspecify.annotations.NullMarked;
