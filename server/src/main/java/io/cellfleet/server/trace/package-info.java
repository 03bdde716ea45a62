/** Explains slow requests: to clients in a header, and to operators in the log. */
@NullMarked
package io.cellfleet.server.trace;

import org.jspecify.annotations.NullMarked;
