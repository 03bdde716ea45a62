package io.cellfleet.executor;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;

/**
 * The workers whose cell code goes on ignoring its cancellation, as of one watchdog tick. Owned by
 * the event loop.
 */
final class StuckWorkers {
  private final Multiset<Invocation.MethodKey> methods = HashMultiset.create();
  private final Multiset<String> types = HashMultiset.create();

  void addWorker(Invocation.MethodKey method) {
    methods.add(method);
    types.add(method.type());
  }

  /** Returns whether every worker that {@code method} may use is stuck. */
  boolean blocksMethod(Invocation.MethodKey method) {
    return !methods.isEmpty()
        && (methods.count(method) >= Bulkhead.MAX_WORKERS_PER_METHOD || blocksType(method.type()));
  }

  boolean blocksType(String type) {
    return types.count(type) >= Bulkhead.MAX_WORKERS_PER_TYPE
        || types.size() >= WorkerPool.MAX_WORKER_COUNT;
  }
}
