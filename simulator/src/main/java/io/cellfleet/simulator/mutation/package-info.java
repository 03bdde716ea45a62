/** Removes one safety rule at a time from the core, and requires a simulation to detect it. */
@NullMarked
package io.cellfleet.simulator.mutation;

import org.jspecify.annotations.NullMarked;
