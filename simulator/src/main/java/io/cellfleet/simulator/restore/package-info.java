/** Restores in place under faults, and the invariant that they conserve stock. */
@NullMarked
package io.cellfleet.simulator.restore;

import org.jspecify.annotations.NullMarked;
