/** Configuration files that a running node reads again when they change. */
@NullMarked
package io.cellfleet.server.reload;

import org.jspecify.annotations.NullMarked;
