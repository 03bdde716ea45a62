/** Loads application JARs and runs their cell code in isolation from the event loop. */
@NullMarked
package io.cellfleet.executor;

import org.jspecify.annotations.NullMarked;
