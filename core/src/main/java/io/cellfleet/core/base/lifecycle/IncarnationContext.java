package io.cellfleet.core.base.lifecycle;

import io.cellfleet.core.base.async.Counters;
import io.cellfleet.core.base.async.TaskScope;
import io.cellfleet.core.base.config.NodeConfig;
import io.cellfleet.core.base.time.StoreClock;
import io.cellfleet.core.spi.NodeEnvironment;

/**
 * What every subsystem of an incarnation receives. A subsystem constructs the components of its
 * area, adds their timers and conditions to {@code lifecycle}, and adds their peer handlers, status
 * fields and gauges to {@code registry}.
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

  public String incarnation() {
    return lifecycle.getIncarnation();
  }
}
