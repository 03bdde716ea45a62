/** Simulated time, randomness, hosts, network and store, behind the interfaces of the core. */
@NullMarked
package io.cellfleet.simulator.environment;

import org.jspecify.annotations.NullMarked;
