package io.cellfleet.core.base.lifecycle;

import io.cellfleet.core.base.async.Counters;
import io.cellfleet.core.base.async.TaskScope;
import io.cellfleet.core.base.config.NodeConfig;
import io.cellfleet.core.base.time.StoreClock;
import io.cellfleet.core.spi.NodeEnvironment;
import io.cellfleet.core.spi.memory.MemoryPlan;

/**
 * What every subsystem of an incarnation receives. A subsystem constructs the components of its
 * area, and adds its timers and conditions to {@code lifecycle}, its peer handlers, status fields
 * and gauges to {@code registry}, and its budgets to {@link #memoryPlan}.
 *
 * @param clock outlives the incarnation, as {@code counters} does
 */
public record IncarnationContext(
    NodeConfig config,
    NodeEnvironment environment,
    StoreClock clock,
    Counters counters,
    Lifecycle lifecycle,
    Registry registry) {
  public TaskScope scope() {
    return lifecycle.getScope();
  }

  public MemoryPlan memoryPlan() {
    return environment.heap().getPlan();
  }

  public String incarnation() {
    return lifecycle.getIncarnation();
  }
}
