/** The one format of checkpoints, roll-ups, large records and recovery results. */
@NullMarked
package io.cellfleet.core.storage.layer;

import org.jspecify.annotations.NullMarked;
