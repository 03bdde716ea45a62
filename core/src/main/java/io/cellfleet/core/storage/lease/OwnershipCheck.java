package io.cellfleet.core.storage.lease;

import java.util.concurrent.CompletableFuture;

/** Proves that no successor had taken over from this incarnation when a request arrived. */
public interface OwnershipCheck {
  /** Completes once there was no successor at some time after this call; otherwise never. */
  CompletableFuture<Void> confirmOwnership();
}
