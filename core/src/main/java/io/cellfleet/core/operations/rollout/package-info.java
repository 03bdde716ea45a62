/** The rollout gate, which decides when the next node may be drained. */
@NullMarked
package io.cellfleet.core.operations.rollout;

import org.jspecify.annotations.NullMarked;
