/** Measures what each node of a large simulated fleet costs the store and its peers. */
@NullMarked
package io.cellfleet.simulator.scale;

import org.jspecify.annotations.NullMarked;
