/** The nodes, clients and operator of a scenario, on which faults and invariants act. */
@NullMarked
package io.cellfleet.simulator.fleet;

import org.jspecify.annotations.NullMarked;
