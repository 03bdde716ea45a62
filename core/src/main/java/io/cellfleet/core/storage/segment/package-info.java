/** The segments and marks of a log: their keys, reading them, and sealing the log. */
@NullMarked
package io.cellfleet.core.storage.segment;

import org.jspecify.annotations.NullMarked;
