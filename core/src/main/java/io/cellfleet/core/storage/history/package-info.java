/** The objects of the retained history, and what they keep from being deleted. */
@NullMarked
package io.cellfleet.core.storage.history;

import org.jspecify.annotations.NullMarked;
