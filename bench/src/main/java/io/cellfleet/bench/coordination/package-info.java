/** Gives the generators of one run the same phases, steps and view of the fleet. */
@NullMarked
package io.cellfleet.bench.coordination;

import org.jspecify.annotations.NullMarked;
