package io.cellfleet.core.testing;

import com.google.common.hash.Hashing;
import com.google.protobuf.ByteString;
import io.cellfleet.core.spi.ObjectStore;
import io.cellfleet.core.spi.StoreRequest;
import io.cellfleet.core.spi.StoreResponse;
import io.cellfleet.core.spi.StoreResult;
import java.time.Duration;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.random.RandomGenerator;

/** A bucket with 20-150 ms of latency. A request takes effect at a random point within it. */
public final class InMemoryStore implements ObjectStore {
  public static final long INITIAL_DATE_SECONDS = 1_800_000_000;

  private static final int PAGE_SIZE = 100;

  public final NavigableMap<String, ByteString> objects = new TreeMap<>();

  /** The fraction of requests that fail. Each is applied before its failure, later, or never. */
  public double failureRate;

  public long dateOffsetSeconds;

  /** Applies a request. A test replaces it to model a defective server. */
  public Function<StoreRequest, StoreResult> handler = this::applyRequest;

  private final ManualEventLoop scheduler;
  private final RandomGenerator random;

  public InMemoryStore(ManualEventLoop scheduler, RandomGenerator random) {
    this.scheduler = scheduler;
    this.random = random;
  }

  @Override
  public CompletableFuture<StoreResponse> send(StoreRequest request, Pool pool, Duration timeout) {
    int latencyMillis = random.nextInt(20, 151);
    boolean failed = random.nextDouble() < failureRate;
    var applied = new CompletableFuture<StoreResult>();
    if (!failed || random.nextInt(3) > 0) {
      int delayMillis = random.nextInt(failed && random.nextBoolean() ? 5_000 : latencyMillis);
      scheduler.schedule(
          Duration.ofMillis(delayMillis), () -> applied.complete(handler.apply(request)));
    }
    var response = new CompletableFuture<StoreResult>();
    scheduler.schedule(
        Duration.ofMillis(latencyMillis),
        () ->
            response.complete(
                failed ? new StoreResult.Indeterminate("injected") : applied.resultNow()));
    return response.thenApply(result -> new StoreResponse(result, getDateSeconds()));
  }

  public long getDateSeconds() {
    return INITIAL_DATE_SECONDS + dateOffsetSeconds + scheduler.readWallMillis() / 1_000;
  }

  public StoreResult applyRequest(StoreRequest request) {
    return switch (request) {
      case StoreRequest.Get(String key) -> readObject(key, 0, Integer.MAX_VALUE);
      case StoreRequest.GetRange(String key, long offset, int length) ->
          readObject(key, offset, length);
      case StoreRequest.Create(String key, ByteString body) ->
          objects.containsKey(key) ? new StoreResult.PreconditionFailed() : putObject(key, body);
      case StoreRequest.Replace replace when !objects.containsKey(replace.key()) ->
          new StoreResult.NotFound();
      case StoreRequest.Replace(String key, ByteString body, String etag) ->
          computeEtag(objects.get(key)).equals(etag)
              ? putObject(key, body)
              : new StoreResult.PreconditionFailed();
      case StoreRequest.ListKeys(String prefix, String startAfter, String token) -> {
        List<String> keys =
            objects.tailMap(token.isEmpty() ? startAfter : token, false).keySet().stream()
                .filter(key -> key.startsWith(prefix))
                .toList();
        yield new StoreResult.Listed(
            keys.stream().limit(PAGE_SIZE).toList(),
            keys.size() > PAGE_SIZE ? keys.get(PAGE_SIZE - 1) : "");
      }
      case StoreRequest.Delete(List<String> keys) -> {
        keys.forEach(objects::remove);
        yield new StoreResult.Deleted();
      }
    };
  }

  public StoreResult putObject(String key, ByteString body) {
    objects.put(key, body);
    return new StoreResult.Stored(computeEtag(body));
  }

  private StoreResult readObject(String key, long offset, int length) {
    ByteString body = objects.get(key);
    return body == null
        ? new StoreResult.NotFound()
        : new StoreResult.Found(
            body.substring(
                Math.clamp(offset, 0, body.size()), Math.clamp(offset + length, 0, body.size())),
            computeEtag(body));
  }

  private static String computeEtag(ByteString body) {
    return Hashing.murmur3_128().hashBytes(body.asReadOnlyByteBuffer()).toString();
  }
}
