package io.cellfleet.core.spi;

import io.cellfleet.core.proto.StoredClass;
import java.util.concurrent.CompletableFuture;

/** Checks and records a class with which cell code opens a state that the scan has missed. */
@FunctionalInterface
public interface ClassRecorder {
  /**
   * Completes within a bounded time. Fails with {@code IncompatibleSchemaException} if the state
   * must not be opened with that class, and with another exception if a later call may succeed.
   */
  CompletableFuture<AcceptedSchema> recordClass(StoredClass opened);
}
