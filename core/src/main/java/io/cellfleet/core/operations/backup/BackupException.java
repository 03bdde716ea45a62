package io.cellfleet.core.operations.backup;

/** A backup cannot finish, or a prefix holds one that did not. */
public class BackupException extends RuntimeException {
  private static final long serialVersionUID = 1;

  /** The fleet has changed in a way that invalidates one attempt. */
  static final class Retryable extends BackupException {
    private static final long serialVersionUID = 1;

    Retryable(String message) {
      super(message);
    }
  }

  BackupException(String message) {
    super(message);
  }
}
