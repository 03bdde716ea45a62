/** The commands that observe, drain and deploy a fleet through its admin API. */
@NullMarked
package io.cellfleet.cli.rollout;

import org.jspecify.annotations.NullMarked;
