package io.cellfleet.bench.report;

import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The figures of one step. A request belongs to the step in which it was scheduled.
 *
 * @param store null when the store's counters are unknown
 */
public record StepReport(
    String name,
    double startSeconds,
    double durationSeconds,
    Requests requests,
    Nodes nodes,
    @Nullable Store store,
    Resources resources) {
  /**
   * What clients saw. Latency counts from the scheduled time to the end of the last attempt.
   *
   * @param writes all commands that cell code did not reject, unanswered ones included
   * @param hotCellWrites the commands to the hot cell of a sale, which {@code writes}, {@code
   *     reads} and the tails omit
   * @param scheduleLag from the scheduled time until the first attempt was sent
   * @param networkProbe pings beside the load, which involve no protocol work
   * @param eventDelays for each event of a subscription, the time since the acknowledgement of the
   *     oldest write that is new in it, including any reconnection
   * @param disconnections the ends and refusals of event streams, by their cause
   * @param unansweredCount requests that never got a 200 or a 409
   * @param refusals attempts without a 200 or a 409, by status and code or by connection failure
   * @param writeTail the origin of the slowest writes, by entry node, owner and the age of each
   */
  public record Requests(
      long count,
      Latency writes,
      Latency reads,
      Latency hotCellWrites,
      Latency hotCellReads,
      Latency rejections,
      Latency metHandoff,
      Latency scheduleLag,
      Latency networkProbe,
      Latency eventDelays,
      Map<String, Long> disconnections,
      long acknowledgedWriteCount,
      long unansweredCount,
      Map<String, Long> refusals,
      Map<String, List<TailGroup>> writeTail,
      Map<String, List<TailGroup>> readTail,
      List<TailStages> writeStages,
      List<SlowRequest> slowest) {}

  /**
   * Where the time of the slowest {@code tailPercent} of the writes went.
   *
   * @param markPercents the share of these writes with a young JVM or a collector pause on their
   *     path
   * @param nodePercents the nodes that the most of these writes crossed, each with its role
   */
  public record TailStages(
      double tailPercent,
      long writeCount,
      double meanMs,
      List<StageShare> stages,
      Map<String, Double> markPercents,
      Map<String, Double> nodePercents) {}

  /**
   * One stage's part in a set of writes.
   *
   * @param meanExcessMs the mean of the stage's duration minus its median
   * @param largestExcessPercent the share of the writes in which no stage has a larger excess
   */
  public record StageShare(
      String name, double meanMs, double meanExcessMs, double largestExcessPercent) {}

  /** One group's share of all requests, and of those at or above the step's p99 and p99.9. */
  public record TailGroup(
      String name,
      double requestPercent,
      double p99TailPercent,
      double p999TailPercent,
      Latency latency) {}

  /** One of the slowest requests; each attempt is given as its entry node and outcome. */
  public record SlowRequest(
      double timeSeconds,
      double latencyMs,
      String cell,
      String method,
      String owner,
      @Nullable Double ownerAgeSeconds,
      @Nullable Double entryAgeSeconds,
      boolean metHandoff,
      List<String> attempts,
      @Nullable String serverTiming) {}

  /**
   * What happened to nodes and shards.
   *
   * @param drains from SIGTERM until the node owned no shard
   * @param exits from SIGTERM until the process ended
   * @param starts from the start of the process until it was ready
   * @param returnedShardCount shards that an incarnation regained within 5 minutes of losing them
   * @param forcedReturnCount such returns from a draining or failed node, which are counted only
   *     here
   * @param unexpectedIncarnationCount leases that nodes without a fault lost
   */
  public record Nodes(
      Latency drains,
      Latency exits,
      Latency starts,
      double movesPerCell,
      long returnedShardCount,
      long forcedReturnCount,
      long unexpectedIncarnationCount) {}

  /** Store traffic; {@code dollarsPerDay} extrapolates the step's requests at S3's prices. */
  public record Store(
      long writeCount,
      long readCount,
      long throttledCount,
      long lateResponseCount,
      long bytesWritten,
      long bytesRead,
      @Nullable Double writesPerAcknowledgedWrite,
      double dollarsPerDay) {}

  /**
   * CPU and memory. Generator cores and steal are the highest among the generators' machines.
   *
   * @param minMemoryPercent resident bytes over the memory limit, on the emptiest node at the
   *     step's end
   */
  public record Resources(
      @Nullable Double nodeCpuSecondsPerRequest,
      double generatorCores,
      @Nullable Double stealPercent,
      long minMemoryPercent,
      long maxMemoryPercent) {}
}
