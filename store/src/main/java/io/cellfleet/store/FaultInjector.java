package io.cellfleet.store;

import static com.google.common.base.Preconditions.checkArgument;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** Decides the latency and the fault of each request. Thread-safe. */
final class FaultInjector {
  private static final int MAX_ACCESS_KEY_OVERRIDES = 10_000;
  private static final double DELETE_NANOS_PER_KEY = 2e6;

  enum Fault {
    NONE,
    UNAVAILABLE,
    THROTTLED,
    INTERNAL_ERROR,
    LOST_RESPONSE
  }

  /** The request takes effect after {@code effectDelayNanos}, within {@code latencyNanos}. */
  record Decision(Fault fault, long effectDelayNanos, long latencyNanos) {}

  /** The access key is null for the throttle that all keys without their own rate share. */
  record ThrottleKey(@Nullable String accessKeyId, boolean write) {}

  /** A consumption or a balance, as {@link ThrottleSynchronizer} exchanges them. */
  record Tokens(ThrottleKey throttle, double count) {}

  private final FaultSettings initialSettings;
  private final RandomGenerator random = new Random();
  private final LatencySampler latencySampler;
  private final Map<String, FaultUpdate> overridesByAccessKey = new HashMap<>();
  private final Map<ThrottleKey, TokenBucket> throttles = new HashMap<>();
  private FaultSettings globalSettings;

  FaultInjector(FaultSettings initialSettings, LatencyDistribution distribution) {
    this.initialSettings = initialSettings;
    this.globalSettings = initialSettings;
    this.latencySampler = new LatencySampler(distribution, random, System.nanoTime());
  }

  synchronized Decision decideFault(String accessKeyId, S3Operation operation) {
    boolean write = operation.isWrite();
    long nowNanos = System.nanoTime();
    FaultUpdate override = overridesByAccessKey.get(accessKeyId);
    FaultSettings settings = applyOverride(override);
    boolean ownRate =
        override != null && (write ? override.writeRate() : override.readRate()) != null;
    TokenBucket throttle = getThrottle(new ThrottleKey(ownRate ? accessKeyId : null, write));

    Fault fault = Fault.NONE;
    if (settings.unavailable()) {
      fault = Fault.UNAVAILABLE;
    } else if (!throttle.tryAcquire(
        operation.getKeyCount(), write ? settings.writeRate() : settings.readRate(), nowNanos)) {
      fault = Fault.THROTTLED;
    } else if (random.nextDouble() < settings.errorRate()) {
      fault = Fault.INTERNAL_ERROR;
    } else if (random.nextDouble() < settings.lostResponseRate()) {
      fault = Fault.LOST_RESPONSE;
    }
    double rangeMs = settings.maxLatencyMs() - settings.minLatencyMs();
    double latencyNanos =
        1e6 * (settings.minLatencyMs() + rangeMs * latencySampler.sampleFraction(nowNanos));
    if (operation instanceof S3Operation.DeleteObjects
        && settings.maxLatencyMs() > 0
        && (fault == Fault.NONE || fault == Fault.LOST_RESPONSE)) {
      latencyNanos += DELETE_NANOS_PER_KEY * operation.getKeyCount();
    }
    return new Decision(fault, (long) (latencyNanos * random.nextDouble()), (long) latencyNanos);
  }

  synchronized List<Tokens> takeConsumption() {
    return throttles.entrySet().stream()
        .map(entry -> new Tokens(entry.getKey(), entry.getValue().takeConsumedCount()))
        .toList();
  }

  /** Subtracts another partition's consumption, and returns the resulting balances. */
  synchronized List<Tokens> applyConsumption(List<Tokens> consumption) {
    var balances = new ArrayList<Tokens>();
    for (Tokens consumed : consumption) {
      ThrottleKey key = consumed.throttle();
      FaultSettings settings = applyOverride(overridesByAccessKey.get(key.accessKeyId()));
      TokenBucket throttle = getThrottle(key);
      double balance =
          throttle.refillTokens(
              key.write() ? settings.writeRate() : settings.readRate(), System.nanoTime());
      throttle.removeTokens(consumed.count());
      balances.add(new Tokens(key, balance - consumed.count()));
    }
    return balances;
  }

  synchronized void setBalances(List<Tokens> balances) {
    balances.forEach(
        balance -> getThrottle(balance.throttle()).setBalance(balance.count(), System.nanoTime()));
  }

  private TokenBucket getThrottle(ThrottleKey key) {
    return throttles.computeIfAbsent(key, _ -> new TokenBucket());
  }

  private FaultSettings applyOverride(@Nullable FaultUpdate override) {
    return override == null ? globalSettings : override.applyTo(globalSettings);
  }

  /** Returns the resulting settings. An invalid update throws and changes nothing. */
  synchronized FaultSettings updateSettings(FaultUpdate update) {
    String accessKeyId = update.accessKeyId();
    if (accessKeyId == null) {
      globalSettings = update.applyTo(globalSettings);
      return globalSettings;
    }
    FaultUpdate earlier = overridesByAccessKey.get(accessKeyId);
    checkArgument(
        earlier != null || overridesByAccessKey.size() < MAX_ACCESS_KEY_OVERRIDES,
        "At most %s access keys can have overrides",
        MAX_ACCESS_KEY_OVERRIDES);
    FaultUpdate override = earlier == null ? update : update.mergeWith(earlier);
    FaultSettings settings = override.applyTo(globalSettings);
    overridesByAccessKey.put(accessKeyId, override);
    return settings;
  }

  synchronized FaultSettings resetSettings() {
    overridesByAccessKey.clear();
    throttles.clear();
    globalSettings = initialSettings;
    return globalSettings;
  }

  synchronized FaultSettings getGlobalSettings() {
    return globalSettings;
  }
}
