/** The commands that copy a fleet and restore cells from such a copy. */
@NullMarked
package io.cellfleet.cli.backup;

import org.jspecify.annotations.NullMarked;
