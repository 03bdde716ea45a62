/** The configuration, filter and JSON format of the log. */
@NullMarked
package io.cellfleet.cli.logging;

import org.jspecify.annotations.NullMarked;
