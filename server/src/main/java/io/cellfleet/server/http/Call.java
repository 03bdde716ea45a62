package io.cellfleet.server.http;

import io.netty.handler.codec.http.FullHttpResponse;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongFunction;
import java.util.function.Supplier;

/**
 * The part of a request that runs on the event loop.
 *
 * @param tenantHash the tenant whose turn it waits for, if it {@code needsAdmission}
 * @param operation gets the nanoseconds since the request reached its socket
 */
public record Call(
    boolean needsAdmission, int tenantHash, LongFunction<CompletableFuture<Result>> operation) {
  /** Creates a call for no cell. All such calls count as one tenant. */
  public Call(boolean needsAdmission, LongFunction<CompletableFuture<Result>> operation) {
    this(needsAdmission, /* tenantHash= */ 0, operation);
  }

  /**
   * A response that {@code encoder} creates on the connection's I/O loop, or on a pool's thread if
   * {@code bodyBytes} is large.
   */
  public record Result(int bodyBytes, Supplier<FullHttpResponse> encoder) {}
}
