/** Runs cells in a unit test. Start at {@link io.cellfleet.testkit.TestFleet}. */
@NullMarked
package io.cellfleet.testkit;

import org.jspecify.annotations.NullMarked;
