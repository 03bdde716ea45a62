/** The view of the fleet and of its health. */
@NullMarked
package io.cellfleet.core.cluster;

import org.jspecify.annotations.NullMarked;
