/** Follows the change feed during a run, and compares it with the history. */
@NullMarked
package io.cellfleet.bench.feed;

import org.jspecify.annotations.NullMarked;
