/** Calls, deferred replies and tasks under faults, and their invariants. */
@NullMarked
package io.cellfleet.simulator.checkout;

import org.jspecify.annotations.NullMarked;
