package io.cellfleet.simulator.scale;

import com.google.protobuf.ByteString;
import io.cellfleet.core.proto.FleetSettings;
import io.cellfleet.core.proto.Lease;
import io.cellfleet.core.proto.LeaseState;
import io.cellfleet.core.proto.OwnershipRecord;
import io.cellfleet.core.proto.Segment;
import io.cellfleet.core.proto.SplitState;
import io.cellfleet.core.spi.StoreRequest;
import io.cellfleet.core.spi.StoreResponse;
import io.cellfleet.core.spi.StoreResult;
import io.cellfleet.core.storage.bucket.Frames;
import io.cellfleet.core.storage.history.HistorySettings;
import io.cellfleet.core.storage.ownership.OwnershipStore;
import io.cellfleet.core.storage.ownership.ShardId;
import io.cellfleet.core.storage.settings.SettingsStore;
import io.cellfleet.simulator.environment.Bucket;
import io.cellfleet.simulator.environment.Nanos;
import java.util.HexFormat;
import java.util.List;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;

/**
 * A bucket with 20 to 150 ms of uniform latency that admits a percentage of 3,500 writes and 5,500
 * reads per second, with bursts of one second's worth. A listing and each key of a batch delete
 * count as a write. The controller owns it.
 */
final class ThrottledStore {
  static final long START_DATE_SECONDS = 1_800_000_000L;
  private static final int PAGE_SIZE = 1_000;

  private final Actor controller;
  private final RandomGenerator random;
  private final Supplier<Measurements> measurements;
  private final OwnershipObserver ownership;
  private final Bucket bucket = new Bucket(PAGE_SIZE, /* dateSeconds= */ () -> 0);
  private RateLimit writeLimit;
  private RateLimit readLimit;
  private BiFunction<StoreRequest, StoreResult, StoreResult> resultFilter = (_, result) -> result;

  ThrottledStore(
      int limitPercent,
      Actor controller,
      RandomGenerator random,
      Supplier<Measurements> measurements,
      OwnershipObserver ownership) {
    writeLimit = new RateLimit(3_500 * limitPercent / 100);
    readLimit = new RateLimit(5_500 * limitPercent / 100);
    this.controller = controller;
    this.random = random;
    this.measurements = measurements;
    this.ownership = ownership;
  }

  void setLimits(int writesPerSecond, int readsPerSecond) {
    writeLimit = new RateLimit(writesPerSecond);
    readLimit = new RateLimit(readsPerSecond);
  }

  /** Adds the retired leases of {@code incarnationCount} incarnations, and a seal for each. */
  void addRetiredIncarnations(int incarnationCount) {
    if (incarnationCount > 0) {
      // Leases without a root record would count as damage.
      String key = "shards/" + ShardId.ROOT;
      var root = OwnershipRecord.newBuilder().setShard(ShardId.ROOT.bits()).setGeneration(1);
      bucket.applyRequest(new StoreRequest.Create(key, Frames.encode(key, root.build())));
    }
    for (int index = 0; index < incarnationCount; index++) {
      String incarnation = HexFormat.of().toHexDigits(random.nextLong());
      String leaseKey = "leases/" + incarnation;
      String sealKey = "logs/" + incarnation + "-0/000000000001";
      Lease lease =
          Lease.newBuilder().setIncarnation(incarnation).setState(LeaseState.RETIRED).build();
      Segment seal = Segment.newBuilder().setSeal(true).build();
      bucket.applyRequest(new StoreRequest.Create(leaseKey, Frames.encode(leaseKey, lease)));
      bucket.applyRequest(new StoreRequest.Create(sealKey, Frames.encode(sealKey, seal)));
    }
  }

  /** Replaces the root by a tree whose leaves at {@code depth} are empty and have no owner. */
  void addReleasedShards(int depth) {
    for (long bits = ShardId.ROOT.bits(); depth > 0 && bits < 2L << depth; bits++) {
      var shard = new ShardId(bits);
      OwnershipRecord record =
          OwnershipRecord.newBuilder()
              .setShard(bits)
              .setGeneration(1)
              .setSplitState(shard.getDepth() < depth ? SplitState.SPLIT_COMPLETE : SplitState.LEAF)
              .build();
      String key = OwnershipStore.getKey(shard);
      ByteString body = Frames.encode(key, record);
      bucket.applyRequest(new StoreRequest.Delete(List.of(key)));
      bucket.applyRequest(new StoreRequest.Create(key, body));
      ownership.observeWrite(key, body);
    }
  }

  void addObject(String key, ByteString body) {
    bucket.putObject(key, body);
    ownership.observeWrite(key, body);
  }

  /** Makes {@code filter} replace the result of each admitted request. */
  void setResultFilter(BiFunction<StoreRequest, StoreResult, StoreResult> filter) {
    resultFilter = filter;
  }

  void enableHistory() {
    FleetSettings settings =
        FleetSettings.newBuilder()
            .setHistoryId(1)
            .setHistoryRetentionSeconds(HistorySettings.MIN_RETENTION.toSeconds())
            .build();
    bucket.applyRequest(
        new StoreRequest.Create(SettingsStore.KEY, Frames.encode(SettingsStore.KEY, settings)));
  }

  /** Called on the thread of {@code client}, on which {@code callback} runs too. */
  void sendRequest(Actor client, StoreRequest request, Consumer<StoreResponse> callback) {
    client.sendTask(
        controller,
        () -> {
          long oneWayNanos =
              random.nextLong(10 * Nanos.MILLISECOND, 75 * Nanos.MILLISECOND)
                  - ActorSystem.STEP_NANOS;
          controller.scheduleTask(
              oneWayNanos,
              () -> {
                var response =
                    new StoreResponse(
                        serveRequest(request),
                        START_DATE_SECONDS + controller.readNanos() / Nanos.SECOND);
                long serviceNanos =
                    response.result() instanceof StoreResult.Throttled
                        ? 0
                        : Bucket.computeServiceNanos(request);
                controller.scheduleTask(
                    oneWayNanos + serviceNanos,
                    () -> controller.sendTask(client, () -> callback.accept(response)));
              });
        });
  }

  private StoreResult serveRequest(StoreRequest request) {
    String label = classifyRequest(request);
    boolean isRead = label.startsWith("GET");
    int cost = request instanceof StoreRequest.Delete delete ? delete.keys().size() : 1;
    Measurements current = measurements.get();
    if (!(isRead ? readLimit : writeLimit).tryAcquire(cost, controller.readNanos())) {
      current.throttledRequests.addAmount(label, 1);
      return new StoreResult.Throttled();
    }
    if (request instanceof StoreRequest.Delete(List<String> keys)) {
      keys.forEach(key -> current.storeWrites.addAmount("DELETE:" + getPrefix(key), 1));
    } else {
      (isRead ? current.storeReads : current.storeWrites).addAmount(label, 1);
    }
    StoreResult result = resultFilter.apply(request, bucket.applyRequest(request));
    if (result instanceof StoreResult.Stored) {
      if (request instanceof StoreRequest.Create create) {
        ownership.observeWrite(create.key(), create.body());
      } else if (request instanceof StoreRequest.Replace replace) {
        ownership.observeWrite(replace.key(), replace.body());
      }
    }
    return result;
  }

  private static String classifyRequest(StoreRequest request) {
    return switch (request) {
      case StoreRequest.Get get -> "GET:" + getPrefix(get.key());
      case StoreRequest.GetRange get -> "GET:" + getPrefix(get.key());
      case StoreRequest.ListKeys list -> "LIST:" + getPrefix(list.prefix());
      case StoreRequest.Create put -> "PUT:" + getPrefix(put.key());
      case StoreRequest.Replace put -> "PUT:" + getPrefix(put.key());
      case StoreRequest.Delete delete -> "DELETE:" + getPrefix(delete.keys().getFirst());
    };
  }

  private static String getPrefix(String key) {
    return key.split("/", 2)[0];
  }

  /** The generic cell rate algorithm, which is equivalent to a token bucket. */
  private static final class RateLimit {
    private final long intervalNanos;
    private long theoreticalArrivalNanos;

    RateLimit(int ratePerSecond) {
      intervalNanos = Nanos.SECOND / ratePerSecond;
    }

    boolean tryAcquire(int cost, long nowNanos) {
      if (theoreticalArrivalNanos - nowNanos >= Nanos.SECOND) {
        return false;
      }
      theoreticalArrivalNanos = Math.max(theoreticalArrivalNanos, nowNanos) + cost * intervalNanos;
      return true;
    }
  }
}
