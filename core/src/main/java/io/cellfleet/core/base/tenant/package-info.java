/**
 * Shares a node's queues and budgets among tenants, so that the largest consumer waits or is
 * refused first.
 */
@NullMarked
package io.cellfleet.core.base.tenant;

import org.jspecify.annotations.NullMarked;
