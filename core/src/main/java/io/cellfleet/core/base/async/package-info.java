/** Timers, futures and counters for code that runs on one event loop. */
@NullMarked
package io.cellfleet.core.base.async;

import org.jspecify.annotations.NullMarked;
