/** The command that gives up damaged objects, and returns their cells to service. */
@NullMarked
package io.cellfleet.cli.repair;

import org.jspecify.annotations.NullMarked;
