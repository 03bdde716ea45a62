package io.cellfleet.core.spi;

import io.cellfleet.core.proto.ApplicationSchema;
import io.cellfleet.core.proto.RecordedSchema;

/**
 * The result of a successful schema check.
 *
 * @param declared the running version's schema, with its classes of the states that the scan missed
 * @param recorded the bucket's schema, which includes {@code declared}
 */
public record AcceptedSchema(ApplicationSchema declared, RecordedSchema recorded) {
  public static final AcceptedSchema EMPTY =
      new AcceptedSchema(
          ApplicationSchema.getDefaultInstance(), RecordedSchema.getDefaultInstance());
}
