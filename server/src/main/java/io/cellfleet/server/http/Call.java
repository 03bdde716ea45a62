package io.cellfleet.server.http;

import io.netty.handler.codec.http.FullHttpResponse;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongFunction;
import java.util.function.Supplier;

/**
 * The part of a request that runs on the event loop.
 *
 * @param operation gets the nanoseconds since the request reached its socket
 */
public record Call(boolean needsAdmission, LongFunction<CompletableFuture<Result>> operation) {
  /** A response that {@code encoder} creates on the connection's I/O loop. */
  public record Result(int bodyBytes, Supplier<FullHttpResponse> encoder) {}
}
