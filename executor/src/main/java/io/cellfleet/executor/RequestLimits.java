package io.cellfleet.executor;

/** The sizes of a client's request that a node and the test kit accept. */
public final class RequestLimits {
  public static final int MAX_BODY_BYTES = 2 << 20;
  public static final int MAX_LINE_BYTES = 16 << 10;
  public static final int MAX_IDEMPOTENCY_KEY_BYTES = 256;

  private RequestLimits() {}
}
