/** Network faults between the processes of one machine, without privileges. */
@NullMarked
package io.cellfleet.bench.network;

import org.jspecify.annotations.NullMarked;
