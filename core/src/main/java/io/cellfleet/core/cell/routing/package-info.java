/** Takes a request from the node that it entered to the cell's owner. */
@NullMarked
package io.cellfleet.core.cell.routing;

import org.jspecify.annotations.NullMarked;
