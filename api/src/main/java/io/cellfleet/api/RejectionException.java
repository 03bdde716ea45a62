package io.cellfleet.api;

import java.util.Objects;

/**
 * Refuses a request because of the cell's state. The command is rolled back, and the caller gets
 * status 409. A rejection is an expected outcome, so it has no stack trace, and is logged only if
 * it consumes an alarm or message.
 */
public class RejectionException extends RuntimeException {
  private static final long serialVersionUID = 1;

  private final String code;

  /**
   * Creates a rejection.
   *
   * @param code a stable identifier for programs, such as {@code insufficient_stock}
   * @param detail an explanation for people
   */
  public RejectionException(String code, String detail) {
    super(Objects.requireNonNull(detail, "detail"), null, false, false);
    this.code = Objects.requireNonNull(code, "code");
  }

  /** Returns the {@code code} member of the response. */
  public final String getCode() {
    return code;
  }
}
