/** Requests, alarms and messages. */
@NullMarked
package io.cellfleet.core.cell;

import org.jspecify.annotations.NullMarked;
