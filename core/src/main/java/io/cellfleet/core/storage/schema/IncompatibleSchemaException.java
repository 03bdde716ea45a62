package io.cellfleet.core.storage.schema;

import java.util.List;

/** An application version would lose or misread stored data. The message gives each remedy. */
public final class IncompatibleSchemaException extends IllegalArgumentException {
  private static final long serialVersionUID = 1;

  IncompatibleSchemaException(List<String> problems) {
    super("The application does not match the stored schema. " + String.join(" ", problems));
  }
}
