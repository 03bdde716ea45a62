/** The Java client of the cell API; start with {@link io.cellfleet.client.FleetClient}. */
@NullMarked
package io.cellfleet.client;

import org.jspecify.annotations.NullMarked;
