/** The commands that change many cells of a running fleet: {@code import} and {@code call}. */
@NullMarked
package io.cellfleet.cli.bulk;

import org.jspecify.annotations.NullMarked;
