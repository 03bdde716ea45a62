/**
 * Restores cells of a running fleet from a backup. These classes run in the operator's process, and
 * {@code RestoreSteps} runs on each cell's owner. {@code spec/restore.pml} models the protocol.
 */
@NullMarked
package io.cellfleet.core.operations.restore;

import org.jspecify.annotations.NullMarked;
