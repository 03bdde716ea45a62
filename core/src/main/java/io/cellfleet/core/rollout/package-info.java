/** Compares the application versions of a fleet for the rollout gate. */
@NullMarked
package io.cellfleet.core.rollout;

import org.jspecify.annotations.NullMarked;
