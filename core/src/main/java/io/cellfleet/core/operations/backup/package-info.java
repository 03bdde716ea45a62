/**
 * Consistent copies of a fleet. A backup communicates with the nodes only through the bucket.
 * {@code spec/backup.pml} models the protocol.
 */
@NullMarked
package io.cellfleet.core.operations.backup;

import org.jspecify.annotations.NullMarked;
