/** Leases: how an incarnation proves that it has not been fenced. */
@NullMarked
package io.cellfleet.core.storage.lease;

import org.jspecify.annotations.NullMarked;
