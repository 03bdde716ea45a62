/** The faults that a simulation injects, and their schedules. */
@NullMarked
package io.cellfleet.simulator.fault;

import org.jspecify.annotations.NullMarked;
