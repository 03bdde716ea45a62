package io.cellfleet.core.spi;

import io.cellfleet.core.proto.StoredClass;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/** Checks and records the classes with which cell code opens states that the scan has missed. */
@FunctionalInterface
public interface ClassRecorder {
  /**
   * The verdicts of one call.
   *
   * @param schema has the classes that are not in {@code refusals}
   * @param refusals the reason for each class with which its state must not be opened
   */
  record Result(AcceptedSchema schema, Map<StoredClass, String> refusals) {}

  /**
   * Records {@code opened} in one write, or only reads the schema if that is empty. Completes
   * within a bounded time, and fails if a later call may succeed.
   */
  CompletableFuture<Result> recordClasses(List<StoredClass> opened);
}
