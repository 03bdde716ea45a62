/** The object {@code restore}, which says whether a restore of cells is unfinished. */
@NullMarked
package io.cellfleet.core.storage.restore;

import org.jspecify.annotations.NullMarked;
