/** The bench, check and report commands. */
@NullMarked
package io.cellfleet.cli.bench;

import org.jspecify.annotations.NullMarked;
