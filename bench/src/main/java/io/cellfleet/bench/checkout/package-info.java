/** The checkouts that can run beside the load, their payment provider, and their checks. */
@NullMarked
package io.cellfleet.bench.checkout;

import org.jspecify.annotations.NullMarked;
