/** Runs requests on the cells that this node owns. */
@NullMarked
package io.cellfleet.core.cell.execution;

import org.jspecify.annotations.NullMarked;
