/** The commands for messages, tasks and outcome handlers that keep failing. */
@NullMarked
package io.cellfleet.cli.pending;

import org.jspecify.annotations.NullMarked;
