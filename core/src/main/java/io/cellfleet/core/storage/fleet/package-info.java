/** The stored id of a fleet, which binds its tokens to its bucket. */
@NullMarked
package io.cellfleet.core.storage.fleet;

import org.jspecify.annotations.NullMarked;
