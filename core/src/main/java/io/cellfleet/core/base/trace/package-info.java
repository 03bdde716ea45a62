/** Divides the time of each request into stages. No decision of the protocol depends on them. */
@NullMarked
package io.cellfleet.core.base.trace;

import org.jspecify.annotations.NullMarked;
