package io.cellfleet.core.shard.activity;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import io.cellfleet.core.proto.CellRequest;
import io.cellfleet.core.proto.CellResponse;
import io.cellfleet.core.proto.MethodSample;
import io.cellfleet.core.proto.MethodSamples;
import io.cellfleet.core.proto.TaskResult;
import io.cellfleet.core.storage.state.CellId;
import java.time.Duration;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.LongSupplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Counts an owner's responses by type and method, and samples them by cell.
 *
 * <p>The requests of one cell depend on its state, so they are not independent. Each method
 * therefore has a table, indexed by cell hash, whose slots hold only their latest response.
 * Invariant: a sample has at most one response per cell, whatever the cell's request rate.
 *
 * <p>Not thread-safe. The node's event loop owns each instance.
 */
@SuppressWarnings("EnumOrdinal") // The ordinals never leave this class.
public final class MethodStatistics {
  private static final int SLOT_COUNT = 1_024;
  private static final int MAX_METHOD_COUNT = 1_024;

  /**
   * For this long after its first response, a node's latency and overload reflect the JIT compiler.
   */
  private static final Duration WARM_UP_PERIOD = Duration.ofSeconds(20);

  /** The owner's version lacks the method, or the method's earlier calls block its workers. */
  private static final Set<String> METHOD_FAILURE_CODES =
      Set.of("method_unavailable", "method_blocked");

  private enum Outcome {
    SUCCESS,
    REJECTION,
    HANDLER_REJECTION,
    /** A rejection for which the method has not run. */
    INVALID_ARGUMENT,
    FAILURE,
    OVERLOAD
  }

  private static final class MethodRecord {
    final String type;
    final String method;
    final long[] countsByOutcome = new long[Outcome.values().length];
    long durationNanos;
    boolean servedClient;

    /** 0, or from the high bits: 1 + the serving time in ms, a latency bucket and an outcome. */
    final long[] slots = new long[SLOT_COUNT];

    /** For each slot, the latest outcome other than an invalid argument or an overload. */
    final @Nullable Outcome[] executedOutcomes = new Outcome[SLOT_COUNT];

    MethodRecord(String type, String method) {
      this.type = type;
      this.method = method;
    }
  }

  private final LongSupplier nanoClock;
  private final Map<String, Map<String, MethodRecord>> recordsByType = new LinkedHashMap<>();
  private final RefusedMethods refusals = new RefusedMethods();
  private int methodCount;
  private long firstResponseNanos;

  public MethodStatistics(LongSupplier nanoClock) {
    this.nanoClock = nanoClock;
  }

  /** Ignores a response that the application did not cause. Allocates only for a new method. */
  public void recordResponse(
      CellRequest request, long cellHash, CellResponse response, long durationNanos) {
    boolean fromClient = request.getTriggerCase() == CellRequest.TriggerCase.TRIGGER_NOT_SET;
    Outcome outcome = classifyResponse(response, fromClient);
    if (outcome == null
        || request.getRestore()
        || request.hasRestoreStep()
        || request.hasAcknowledgement()
        || request.hasReleaseReceipt()
        || request.hasReceiptRelease()
        || request.hasTaskStep()
        || request.hasRepairWork()
        || request.hasDiscardedSequence()) {
      return;
    }
    recordOutcome(
        request.getType(), request.getMethod(), cellHash, outcome, fromClient, durationNanos);
  }

  /** Counts an attempt of the task {@code method} like a response of that method. */
  public void recordTaskResult(CellId cell, String method, TaskResult result, long durationNanos) {
    Outcome outcome =
        switch (result.getOutcome().getKindCase()) {
          case RESULT -> Outcome.SUCCESS;
          case PROBLEM, REJECTION -> Outcome.REJECTION;
          case FAILURE, KIND_NOT_SET ->
              result.getUnreadableArgument() ? Outcome.INVALID_ARGUMENT : Outcome.FAILURE;
        };
    recordOutcome(
        cell.type(), method, cell.hash(), outcome, /* fromClient= */ false, durationNanos);
  }

  private void recordOutcome(
      String type,
      String method,
      long cellHash,
      Outcome outcome,
      boolean fromClient,
      long durationNanos) {
    long nowNanos = nanoClock.getAsLong();
    if (methodCount == 0) {
      firstResponseNanos = nowNanos;
    }
    MethodRecord record = findOrCreateRecord(type, method);
    if (record != null) {
      record.countsByOutcome[outcome.ordinal()]++;
      record.servedClient |= outcome == Outcome.SUCCESS && fromClient;
      long servingMillis = NANOSECONDS.toMillis(nowNanos - firstResponseNanos);
      if (outcome != Outcome.OVERLOAD) {
        record.durationNanos += durationNanos;
      } else if (servingMillis < WARM_UP_PERIOD.toMillis()) {
        return;
      }
      int bucket = Long.SIZE - Long.numberOfLeadingZeros(NANOSECONDS.toMillis(durationNanos));
      int index = Math.floorMod(cellHash, SLOT_COUNT);
      record.slots[index] = ((servingMillis + 1) << 16) | ((long) bucket << 8) | outcome.ordinal();
      if (outcome != Outcome.INVALID_ARGUMENT && outcome != Outcome.OVERLOAD) {
        record.executedOutcomes[index] = outcome;
      }
    }
  }

  /** See {@link RefusedMethods}. */
  public void recordRefusal(CellRequest request) {
    refusals.recordRefusal(request, nanoClock.getAsLong());
  }

  public List<MethodTotals> listTotals() {
    return streamRecords()
        .map(record ->
            new MethodTotals(
                record.type,
                record.method,
                record.countsByOutcome[Outcome.SUCCESS.ordinal()],
                record.countsByOutcome[Outcome.REJECTION.ordinal()]
                    + record.countsByOutcome[Outcome.HANDLER_REJECTION.ordinal()]
                    + record.countsByOutcome[Outcome.INVALID_ARGUMENT.ordinal()],
                record.countsByOutcome[Outcome.FAILURE.ordinal()],
                record.durationNanos))
        .toList();
  }

  /** Returns a sample of each method that was called during the last {@code window}. */
  public MethodSamples buildSamples(Duration window) {
    long servingMillis =
        methodCount == 0 ? 0 : NANOSECONDS.toMillis(nanoClock.getAsLong() - firstResponseNanos);
    long startMillis = Math.max(0, servingMillis - window.toMillis());
    MethodSamples.Builder samples = MethodSamples.newBuilder().setServingMillis(servingMillis);
    streamRecords()
        .map(record -> buildSample(record, startMillis))
        .filter(sample -> sample.getCellCount() + sample.getOverloadCount() > 0)
        .forEach(samples::addMethods);
    refusals
        .countCellsSince(nanoClock.getAsLong() - window.toNanos())
        .forEach((name, count) ->
            samples
                .addRefusalsBuilder()
                .setName(name)
                .setOverloadCount(0)
                .setHandlerRejectionCount(0)
                .setRefusalCount(count));
    return samples.build();
  }

  private static MethodSample buildSample(MethodRecord record, long startMillis) {
    int[] outcomeCounts = new int[Outcome.values().length];
    int[] latencyCounts = new int[Long.SIZE];
    int bucketCount = 0;
    int[] priorCounts = new int[Outcome.values().length];
    for (int index = 0; index < SLOT_COUNT; index++) {
      long slot = record.slots[index];
      long servingMillis = (slot >>> 16) - 1;
      if (servingMillis >= startMillis) {
        outcomeCounts[(byte) slot]++;
        Outcome prior = record.executedOutcomes[index];
        if ((byte) slot == Outcome.INVALID_ARGUMENT.ordinal() && prior != null) {
          priorCounts[prior.ordinal()]++;
        }
        // A version that lacks a method or a field answers at once, which is no latency baseline.
        if (servingMillis >= WARM_UP_PERIOD.toMillis()
            && (byte) slot != Outcome.FAILURE.ordinal()
            && (byte) slot != Outcome.INVALID_ARGUMENT.ordinal()
            && (byte) slot != Outcome.OVERLOAD.ordinal()) {
          int bucket = (byte) (slot >>> 8);
          latencyCounts[bucket]++;
          bucketCount = Math.max(bucketCount, bucket + 1);
        }
      }
    }
    int overloadCount = outcomeCounts[Outcome.OVERLOAD.ordinal()];
    return MethodSample.newBuilder()
        .setName(record.type + "." + record.method)
        .setCellCount(Arrays.stream(outcomeCounts).sum() - overloadCount)
        .setOverloadCount(overloadCount)
        .setRefusalCount(0)
        .setServedClient(record.servedClient)
        .setRejectionCount(
            outcomeCounts[Outcome.REJECTION.ordinal()]
                + outcomeCounts[Outcome.INVALID_ARGUMENT.ordinal()])
        .setHandlerRejectionCount(outcomeCounts[Outcome.HANDLER_REJECTION.ordinal()])
        .setFailureCount(outcomeCounts[Outcome.FAILURE.ordinal()])
        .setPriorSuccessCount(priorCounts[Outcome.SUCCESS.ordinal()])
        .setPriorErrorCount(
            priorCounts[Outcome.HANDLER_REJECTION.ordinal()]
                + priorCounts[Outcome.FAILURE.ordinal()])
        .addAllLatencyCounts(Arrays.stream(latencyCounts, 0, bucketCount).boxed().toList())
        .build();
  }

  private static @Nullable Outcome classifyResponse(CellResponse response, boolean fromClient) {
    // Another version may have produced a replayed response.
    if (response.getReply().getReplayed() || response.getError().getReplayed()) {
      return null;
    }
    if (response.hasReply()) {
      Outcome rejection = fromClient ? Outcome.REJECTION : Outcome.HANDLER_REJECTION;
      return response.getReply().getRejected() ? rejection : Outcome.SUCCESS;
    }
    return switch (response.getError().getKind()) {
      case CELL_FAILED -> Outcome.FAILURE;
      case INVALID_ARGUMENT -> Outcome.INVALID_ARGUMENT;
      case TOO_LARGE -> Outcome.REJECTION;
      // A command that defers its reply has succeeded.
      case OUTCOME_UNKNOWN -> response.getError().getApplied() ? Outcome.SUCCESS : null;
      case OVERLOADED -> Outcome.OVERLOAD;
      case UNAVAILABLE ->
          METHOD_FAILURE_CODES.contains(response.getError().getCode()) ? Outcome.FAILURE : null;
      default -> null;
    };
  }

  private @Nullable MethodRecord findOrCreateRecord(String type, String method) {
    MethodRecord record = recordsByType.getOrDefault(type, Map.of()).get(method);
    if (record == null && methodCount < MAX_METHOD_COUNT) {
      methodCount++;
      record = new MethodRecord(type, method);
      recordsByType
          .computeIfAbsent(record.type, _ -> new LinkedHashMap<>())
          .put(record.method, record);
    }
    return record;
  }

  private Stream<MethodRecord> streamRecords() {
    return recordsByType.values().stream().flatMap(records -> records.values().stream());
  }
}
