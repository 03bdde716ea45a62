/** The division of a node's heap, which the core shares with its host. */
@NullMarked
package io.cellfleet.core.spi.memory;

import org.jspecify.annotations.NullMarked;
