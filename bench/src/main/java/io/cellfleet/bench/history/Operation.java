package io.cellfleet.bench.history;

import static com.google.common.base.Preconditions.checkArgument;

import com.fasterxml.jackson.annotation.JsonIgnore;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;

/**
 * One request and all its attempts: one line of an operations file.
 *
 * @param cell {@code type/id}
 * @param key the idempotency key of a command; null for a query
 * @param input the body of a command or the parameters of a query
 * @param scheduledUs when the request was due; its latency counts from here
 */
public record Operation(
    String cell,
    String method,
    @Nullable String key,
    JsonNode input,
    Origin origin,
    long scheduledUs,
    List<AttemptRecord> attempts,
    @Nullable Events events) {

  /** The versions and arrival times of a subscription's events, in order. */
  public record Events(List<Long> versions, List<Long> timesUs) {
    public Events {
      checkArgument(versions.size() == timesUs.size(), "expected a time for each version");
    }
  }

  /** Why the request was sent. Only {@code LOAD} counts towards latency figures. */
  public enum Origin {
    PRELOAD,
    LOAD,
    /** Sent to a paused or disconnected node regardless of its readiness. */
    DIRECT,
    /** An acknowledged command that is sent again with the same idempotency key. */
    REPEAT,
    READ_BACK,
    /** A write of the noisy step, which the figures omit. */
    NOISE,
    /**
     * The first event of a connection, or the first arrival of a result at any subscriber. It has
     * no generation and no owner.
     */
    EVENT,
    /** A whole subscription, which has {@code events}. Each attempt is one of its connections. */
    SUBSCRIPTION
  }

  /** Creates an operation that is not a subscription. */
  public Operation(
      String cell,
      String method,
      @Nullable String key,
      JsonNode input,
      Origin origin,
      long scheduledUs,
      List<AttemptRecord> attempts) {
    this(cell, method, key, input, origin, scheduledUs, attempts, /* events= */ null);
  }

  /** Returns whether it is an ordinary request, and no part of a subscription. */
  @JsonIgnore
  public boolean isRequest() {
    return origin != Origin.EVENT && origin != Origin.SUBSCRIPTION;
  }

  public Operation {
    checkArgument(cell != null && cell.contains("/"), "cell=%s, expected type/id", cell);
    checkArgument(
        method != null && input != null && origin != null, "method, input and origin are required");
    checkArgument(attempts != null && !attempts.isEmpty(), "attempts must not be empty");
  }

  /** Returns the attempt that started first. A hedge can end, and so be listed, before it. */
  @JsonIgnore
  public AttemptRecord getFirstAttempt() {
    return Collections.min(attempts, Comparator.comparingLong(AttemptRecord::startUs));
  }

  @JsonIgnore
  public long getLatencyUs() {
    return attempts.getLast().endUs() - scheduledUs;
  }
}
