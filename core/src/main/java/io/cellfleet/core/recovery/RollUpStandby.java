package io.cellfleet.core.recovery;

import com.google.common.collect.Lists;
import io.cellfleet.core.bucket.Priority;
import io.cellfleet.core.layer.LayerStore;
import io.cellfleet.core.proto.Layer;
import io.cellfleet.core.proto.Lease;
import io.cellfleet.core.proto.LogRecord;
import io.cellfleet.core.proto.RollUp;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/**
 * Keeps the roll-ups of the node that this one monitors in memory, so that its takeover waits for
 * none of them. That costs one read per roll-up.
 */
public final class RollUpStandby {
  private static final long MAX_BYTES = 4 << 20;

  private final LayerStore layers;
  private final Map<String, CompletableFuture<List<LogRecord>>> contents = new HashMap<>();

  public RollUpStandby(LayerStore layers) {
    this.layers = layers;
  }

  /** Replaces the retained roll-ups with those of {@code lease}, unless they are large. */
  public void followLease(Lease lease) {
    List<Layer> rollUps = Lists.transform(lease.getRollUpsList(), RollUp::getLayer);
    contents.keySet().retainAll(Lists.transform(rollUps, Layer::getKey));
    if (rollUps.stream().mapToLong(LayerStore::countBytes).sum() <= MAX_BYTES) {
      rollUps.forEach(rollUp -> contents.put(rollUp.getKey(), readRollUp(rollUp)));
    }
  }

  CompletableFuture<List<LogRecord>> readRollUp(Layer rollUp) {
    CompletableFuture<List<LogRecord>> retained = contents.get(rollUp.getKey());
    return retained == null || retained.isCompletedExceptionally()
        ? layers.readAll(rollUp, Priority.RECOVERY)
        : retained;
  }
}
