/**
 * The files in which a shard remembers its clients' idempotency keys after their replies expire.
 */
@NullMarked
package io.cellfleet.core.storage.keyfile;

import org.jspecify.annotations.NullMarked;
