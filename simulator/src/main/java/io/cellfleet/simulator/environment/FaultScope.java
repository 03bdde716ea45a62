package io.cellfleet.simulator.environment;

import io.cellfleet.simulator.environment.FaultKind.Category;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** The active faults of the fleet, a host or a process. A scope inherits its parent's faults. */
public final class FaultScope {
  private static final Object NO_REQUEST = new Object();

  private record ActiveFault(FaultKind kind, double probability, Predicate<Object> filter) {}

  private final EventQueue queue;
  private final @Nullable FaultScope parent;
  private final List<ActiveFault> activeFaults = new ArrayList<>();
  private final Map<Category, Long> lastEndNanos = new EnumMap<>(Category.class);

  public FaultScope(EventQueue queue, @Nullable FaultScope parent) {
    this.queue = queue;
    this.parent = parent;
  }

  /** Starts a fault that affects operations with {@code probability}. The result ends it. */
  public Runnable startFault(FaultKind kind, double probability) {
    return startFault(kind, probability, Object.class, _ -> true);
  }

  /** Starts a fault that affects only the requests of {@code type} that pass {@code filter}. */
  public <T> Runnable startFault(
      FaultKind kind, double probability, Class<T> type, Predicate<T> filter) {
    var fault =
        new ActiveFault(
            kind,
            probability,
            request -> type.isInstance(request) && filter.test(type.cast(request)));
    activeFaults.add(fault);
    return () -> {
      activeFaults.remove(fault);
      lastEndNanos.put(kind.getCategory(), queue.getNowNanos());
    };
  }

  /** Draws whether a fault of {@code kind} affects one operation. */
  boolean drawFault(FaultKind kind) {
    return drawFault(kind, NO_REQUEST);
  }

  /** Draws whether a fault of {@code kind} affects a store or peer request, or its response. */
  boolean drawFault(FaultKind kind, Object request) {
    for (ActiveFault fault : activeFaults) {
      if (fault.kind() == kind
          && fault.filter().test(request)
          && queue.getRandom().nextBoolean(fault.probability())) {
        return true;
      }
    }
    return parent != null && parent.drawFault(kind, request);
  }

  /** Returns the time since the last fault in {@code categories} ended, or 0 during one. */
  public long getHealthyNanos(Category... categories) {
    long healthyNanos = parent == null ? Long.MAX_VALUE : parent.getHealthyNanos(categories);
    for (Category category : categories) {
      for (ActiveFault fault : activeFaults) {
        if (fault.kind().getCategory() == category) {
          return 0;
        }
      }
      Long endNanos = lastEndNanos.get(category);
      if (endNanos != null) {
        healthyNanos = Math.min(healthyNanos, queue.getNowNanos() - endNanos);
      }
    }
    return healthyNanos;
  }
}
