/** Safety and liveness checks on the nodes and the bucket, one class each. */
@NullMarked
package io.cellfleet.simulator.invariant;

import org.jspecify.annotations.NullMarked;
