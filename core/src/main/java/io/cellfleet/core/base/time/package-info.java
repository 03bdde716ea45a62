/**
 * The time that nodes compare with each other, which is the store's.
 *
 * <p>{@link io.cellfleet.core.base.time.StoreClock} estimates it as an interval, and each user
 * takes the bound whose error is harmless to it:
 *
 * <ul>
 *   <li>An alarm is due once the earliest time has reached it.
 *   <li>Cell code reads the latest time, so an alarm that it sets relative to that is not early.
 *   <li>{@link io.cellfleet.core.base.time.ExpiryHorizon} expires idempotency records by the
 *       earliest time, and requests no later than their records.
 *   <li>{@link io.cellfleet.core.base.time.DualClockTimer} times lease expiry and other waits.
 * </ul>
 */
@NullMarked
package io.cellfleet.core.base.time;

import org.jspecify.annotations.NullMarked;
