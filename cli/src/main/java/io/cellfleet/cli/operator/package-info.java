/** The commands that observe, deploy and diagnose a fleet, through its admin API or its bucket. */
@NullMarked
package io.cellfleet.cli.operator;

import org.jspecify.annotations.NullMarked;
