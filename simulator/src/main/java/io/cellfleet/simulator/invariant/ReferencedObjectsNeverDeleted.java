package io.cellfleet.simulator.invariant;

import com.google.protobuf.Message;
import com.google.protobuf.Parser;
import io.cellfleet.core.proto.Lease;
import io.cellfleet.core.proto.LeaseState;
import io.cellfleet.core.proto.OwnershipRecord;
import io.cellfleet.core.spi.StoreRequest;
import io.cellfleet.core.spi.StoreResult;
import io.cellfleet.core.storage.bucket.Frames;
import io.cellfleet.core.storage.keyfile.KeyFileFormat;
import io.cellfleet.core.storage.ownership.OwnershipStore;
import io.cellfleet.simulator.environment.NodeProcess;
import io.cellfleet.simulator.environment.World;
import io.cellfleet.simulator.fault.ObjectCorruption;
import io.cellfleet.simulator.fleet.FleetInvariant;
import io.cellfleet.simulator.history.InvariantViolation;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import java.util.stream.Stream;

/**
 * No node deletes an object that a stored ownership record or unretired lease lists, and no record
 * is stored that lists a deleted one. A key file may be deleted once it has expired.
 */
public record ReferencedObjectsNeverDeleted(World world, ObjectCorruption corruption)
    implements FleetInvariant {
  @Override
  public void checkStoreRequest(NodeProcess process, StoreRequest request, StoreResult result) {
    if (request instanceof StoreRequest.Delete(List<String> keys)) {
      if (keys.stream().anyMatch(key -> key.startsWith("layers/") || key.startsWith("keys/"))) {
        checkReferences(process, "shards/", OwnershipRecord.parser(), this::streamKeyFields);
      }
      if (keys.stream().anyMatch(key -> key.startsWith("records/"))) {
        checkReferences(process, "leases/", Lease.parser(), this::streamRecordKeys);
      }
    } else if (request instanceof StoreRequest.Replace write
        && result instanceof StoreResult.Stored
        && OwnershipStore.isRecordKey(write.key())) {
      checkReferences(process, write.key(), OwnershipRecord.parser(), this::streamKeyFields);
    }
  }

  private Stream<String> streamRecordKeys(Lease lease) {
    return lease.getState() == LeaseState.RETIRED ? Stream.empty() : streamKeyFields(lease);
  }

  /**
   * Finds every string field named {@code key}, so that it does not depend on the core's own list
   * of files.
   */
  private Stream<String> streamKeyFields(Object value) {
    return switch (value) {
      case List<?> elements -> elements.stream().flatMap(this::streamKeyFields);
      case Message message ->
          message.getAllFields().entrySet().stream()
              .flatMap(field ->
                  field.getKey().getName().equals("key") && field.getValue() instanceof String key
                      ? Stream.of(key)
                      : streamKeyFields(field.getValue()));
      default -> Stream.empty();
    };
  }

  private <T extends Message> void checkReferences(
      NodeProcess process,
      String prefix,
      Parser<T> parser,
      Function<T, Stream<String>> references) {
    world
        .bucket()
        .getObjects(prefix)
        .forEach((key, object) -> {
          if (corruption.getDamagedKeys().contains(key)) {
            return;
          }
          Optional<String> missingKey =
              references
                  .apply(Frames.decode(key, object.body(), parser))
                  .filter(this::isLost)
                  .findFirst();
          if (missingKey.isPresent()) {
            throw new InvariantViolation(
                getClass(),
                "a referenced object was deleted",
                "process=%s key=%s referrer=%s".formatted(process, missingKey.get(), key));
          }
        });
  }

  private boolean isLost(String key) {
    return !world.bucket().getObjects(key).containsKey(key)
        && !corruption.getDamagedKeys().contains(key)
        && KeyFileFormat.parseExpirySeconds(key).orElse(Long.MAX_VALUE)
            > world.getTrueTime().getEpochSecond();
  }
}
