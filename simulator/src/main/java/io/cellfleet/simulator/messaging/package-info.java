/**
 * A cell type that uses alarms, messages and deletion, and the model that its commits must obey.
 */
@NullMarked
package io.cellfleet.simulator.messaging;

import org.jspecify.annotations.NullMarked;
