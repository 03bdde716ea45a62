/** The time that nodes compare with each other, which derives from the store's date. */
@NullMarked
package io.cellfleet.core.time;

import org.jspecify.annotations.NullMarked;
