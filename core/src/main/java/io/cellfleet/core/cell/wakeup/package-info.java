/** Work that a cell needs without a request: firing its alarms and delivering its messages. */
@NullMarked
package io.cellfleet.core.cell.wakeup;

import org.jspecify.annotations.NullMarked;
