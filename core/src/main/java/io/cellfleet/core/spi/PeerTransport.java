package io.cellfleet.core.spi;

import com.google.protobuf.ByteString;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Authenticated request-response messaging. Messages may be lost, delayed or reordered. */
public interface PeerTransport {
  /** The size limit of a request or a response. */
  int MAX_MESSAGE_BYTES = 256 << 20;

  /** Separate connections, so that a state transfer does not delay requests. */
  enum Channel {
    INTERACTIVE,
    BULK
  }

  /** Sends {@code request} at most once, and completes within {@code timeout}. */
  CompletableFuture<PeerResult> call(
      PeerAddress target, Channel channel, ByteString request, Duration timeout);

  /**
   * Also bounds the memory for the response. If the caller has none left, the response is
   * discarded, and {@code overloadResponse} is the answer. With null, every response is received.
   */
  default CompletableFuture<PeerResult> call(
      PeerAddress target,
      Channel channel,
      ByteString request,
      Duration timeout,
      @Nullable ByteString overloadResponse) {
    return call(target, channel, request, timeout);
  }
}
