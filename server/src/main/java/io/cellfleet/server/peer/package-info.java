/** Authenticated request-response messaging between nodes, over TLS. */
@NullMarked
package io.cellfleet.server.peer;

import org.jspecify.annotations.NullMarked;
