/** A cell's immutable state, and the changes that lead from one version of it to the next. */
@NullMarked
package io.cellfleet.core.storage.state;

import org.jspecify.annotations.NullMarked;
