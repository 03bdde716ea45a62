package io.cellfleet.cli.inspection;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Ticker;
import com.google.protobuf.ByteString;
import io.cellfleet.core.spi.ObjectStore;
import io.cellfleet.core.spi.StoreRequest;
import io.cellfleet.core.spi.StoreResponse;
import io.cellfleet.core.spi.StoreResult;
import io.cellfleet.server.s3.BucketLocation;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class RetryLimitingStoreTest {
  private long nowNanos;

  @Test
  void namesKeyOfFailedRequestAndIgnoresLateFailureOfResolvedOne() {
    var responses = new ArrayDeque<CompletableFuture<StoreResponse>>();
    var store =
        new RetryLimitingStore(
            (_, _, _) -> {
              responses.add(new CompletableFuture<>());
              return responses.getLast();
            },
            BucketLocation.parse("s3://bucket"),
            new Ticker() {
              @Override
              public long read() {
                return nowNanos;
              }
            });
    Function<StoreRequest, List<CompletableFuture<StoreResponse>>> startAttempts =
        request ->
            Stream.generate(() -> store.send(request, ObjectStore.Pool.GENERAL, Duration.ZERO))
                .limit(4)
                .toList();
    var listings = startAttempts.apply(new StoreRequest.ListKeys("logs/", ""));
    var reads = startAttempts.apply(new StoreRequest.Get("shards/s0"));
    nowNanos += Duration.ofMinutes(1).toNanos();

    responses.remove().complete(new StoreResponse(new StoreResult.Listed(List.of(), ""), 0));
    responses.forEach(response ->
        response.complete(new StoreResponse(new StoreResult.Indeterminate("timeout"), 0)));

    assertThat(listings).noneMatch(CompletableFuture::isCompletedExceptionally);
    assertThat(reads.getLast().exceptionNow()).hasMessageContaining("key=shards/s0");
  }

  @Test
  void failsRangedReadOnlyOnceNoOtherReadSucceeds() {
    var unreadable = new StoreRequest.GetRange("layers/unreadable", 0, 1);
    var store =
        new RetryLimitingStore(
            (request, _, _) ->
                CompletableFuture.completedFuture(
                    new StoreResponse(
                        request.equals(unreadable)
                            ? new StoreResult.Indeterminate("closed")
                            : new StoreResult.Found(ByteString.EMPTY, "etag"),
                        0)),
            BucketLocation.parse("s3://bucket"),
            new Ticker() {
              @Override
              public long read() {
                return nowNanos;
              }
            });
    Function<StoreRequest, CompletableFuture<StoreResponse>> sendLater =
        request -> {
          nowNanos += Duration.ofMinutes(1).toNanos();
          return store.send(request, ObjectStore.Pool.GENERAL, Duration.ZERO);
        };

    for (int round = 0; round < 5; round++) {
      assertThat(sendLater.apply(new StoreRequest.Get("shards/s"))).isCompleted();
      assertThat(sendLater.apply(unreadable)).isCompleted();
    }
    assertThat(sendLater.apply(unreadable)).isCompletedExceptionally();
  }

  @ParameterizedTest
  @CsvSource({"false, 100, 21", "false, 4000, 3", "true, 1000, 31"})
  void failsRequestAfterTimeoutAndSeveralAttempts(
      boolean throttled, long attemptMillis, int expectedAttemptCount) {
    StoreResult result =
        throttled ? new StoreResult.Throttled() : new StoreResult.Indeterminate("timeout");
    var store =
        new RetryLimitingStore(
            (_, _, timeout) -> {
              nowNanos += timeout.toNanos();
              return CompletableFuture.completedFuture(new StoreResponse(result, 0));
            },
            BucketLocation.parse("s3://bucket"),
            new Ticker() {
              @Override
              public long read() {
                return nowNanos;
              }
            });

    for (int attempt = 1; attempt <= expectedAttemptCount; attempt++) {
      CompletableFuture<StoreResponse> response =
          store.send(
              new StoreRequest.Get("key"),
              ObjectStore.Pool.GENERAL,
              Duration.ofMillis(attemptMillis));
      assertThat(response.isCompletedExceptionally())
          .as("failure of attempt %d", attempt)
          .isEqualTo(attempt == expectedAttemptCount);
    }
  }
}
