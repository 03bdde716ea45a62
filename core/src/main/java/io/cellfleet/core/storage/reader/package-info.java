/** Reads the state of cells from a bucket without a node, for recoveries, backups and tools. */
@NullMarked
package io.cellfleet.core.storage.reader;

import org.jspecify.annotations.NullMarked;
