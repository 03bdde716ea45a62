/** The dev command, which runs a store and a fleet as child processes. */
@NullMarked
package io.cellfleet.cli.dev;

import org.jspecify.annotations.NullMarked;
