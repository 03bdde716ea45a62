package io.cellfleet.core.storage.bucket;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import com.google.protobuf.ByteString;
import io.cellfleet.core.spi.StoreRequest;
import io.cellfleet.core.spi.StoreResult;
import io.cellfleet.core.testing.TestEnvironment;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class DeletionQueueTest {
  private final TestEnvironment environment = new TestEnvironment(1);
  private final Bucket bucket = environment.createBucket();
  private final DeletionQueue queue =
      new DeletionQueue(environment.scope, environment.storeClock, bucket);

  @BeforeEach
  void startTimers() {
    queue.startTimers();
  }

  private final List<String> deletedKeys = new ArrayList<>();
  private final Multiset<Long> deletionSeconds = HashMultiset.create();

  DeletionQueueTest() {
    environment.store.handler =
        request -> {
          if (request instanceof StoreRequest.Delete(List<String> keys)) {
            deletedKeys.addAll(keys);
            deletionSeconds.add(environment.loop.readNanos() / 1_000_000_000, keys.size());
          }
          return environment.store.applyRequest(request);
        };
  }

  @Test
  void repeatsDeleteOnlyAfterIndeterminatePutAndDelayByBothClocks() {
    createObject("settled");
    environment.store.failureRate = 1;
    CompletableFuture<Void> created =
        bucket.createUnique("unsettled", ByteString.EMPTY, Priority.COMMIT);
    environment.store.failureRate = 0;
    environment.loop.awaitResult(created);

    CompletableFuture<Void> erased = queue.eraseSegments(List.of("settled", "unsettled"));
    environment.loop.runFor(Duration.ofMinutes(10));
    assertThat(erased).isNotDone();
    environment.store.putObject("unsettled", ByteString.copyFromUtf8("delayed write"));
    createObject("shows-the-date");
    environment.loop.awaitResult(erased);

    assertThat(deletedKeys).containsExactly("settled", "unsettled", "unsettled");
    assertThat(environment.store.objects).containsOnlyKeys("shows-the-date");
  }

  @Test
  void leavesMostOfThrottledRateToOtherWritesAndStillDeletesBacklog() {
    CompletableFuture<Void> erased =
        queue.eraseSegments(Stream.generate(environment.scope::generateId).limit(3_600).toList());
    var handler = environment.store.handler;
    environment.store.handler =
        request ->
            request instanceof StoreRequest.Create && environment.random.nextBoolean()
                ? new StoreResult.Throttled()
                : handler.apply(request);
    environment.scope.repeat(
        Duration.ofMillis(500),
        () ->
            environment.scope.spawn(
                bucket.createUnique(
                    environment.scope.generateId(), ByteString.EMPTY, Priority.COMMIT)));
    environment.loop.runFor(Duration.ofSeconds(5));
    int earlierCount = deletedKeys.size();

    environment.loop.runFor(Duration.ofSeconds(40));
    assertThat(deletedKeys.size() - earlierCount)
        .as("keys in the 40 s of a drain, at 50 writes/s")
        .isLessThan(40 * 25);

    environment.loop.runFor(Duration.ofSeconds(200));
    assertThat(erased).isDone();
  }

  @Test
  void spreadsBurstsEvenlyAndKeepsUp() {
    environment.scope.repeat(
        Duration.ofSeconds(2),
        () ->
            environment.scope.spawn(
                queue.eraseSegments(
                    Stream.generate(environment.scope::generateId).limit(1_000).toList())));

    environment.loop.runFor(Duration.ofSeconds(100));

    assertThat(deletionSeconds.entrySet()).allMatch(second -> second.getCount() < 700);
    assertThat(deletedKeys).hasSizeGreaterThan(45_000);
  }

  @Test
  void retriesThrottledDeleteWithoutLimitingOtherWrites() {
    environment.store.handler = _ -> new StoreResult.Throttled();
    CompletableFuture<Void> erased = queue.eraseSegments(List.of("key"));
    environment.loop.runFor(Duration.ofSeconds(20));
    assertThat(erased).isNotDone();
    assertThat(bucket.isThrottled()).isFalse();

    environment.store.handler = environment.store::applyRequest;
    environment.loop.awaitResult(erased);
  }

  private void createObject(String key) {
    environment.loop.awaitResult(bucket.createUnique(key, ByteString.EMPTY, Priority.COMMIT));
  }
}
