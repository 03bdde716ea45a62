package io.cellfleet.core.base.trace;

import io.cellfleet.core.proto.RequestStages;

/** The time of one request by {@link Stage}, in microseconds. Not thread-safe. */
@SuppressWarnings("EnumOrdinal") // The ordinal is the index in RequestStages.micros.
public final class StageDurations {
  private final int[] micros = new int[Stage.ALL.size()];

  /** Ignores the stages of a later release, whose time then counts as the enclosing stage's. */
  public static StageDurations decodeStages(RequestStages stages) {
    var durations = new StageDurations();
    for (int index = 0; index < Math.min(stages.getMicrosCount(), Stage.ALL.size()); index++) {
      durations.micros[index] = Math.max(0, stages.getMicros(index));
    }
    return durations;
  }

  public int getMicros(Stage stage) {
    return micros[stage.ordinal()];
  }

  public long sumMicros() {
    long sum = 0;
    for (int stageMicros : micros) {
      sum += stageMicros;
    }
    return sum;
  }

  public void addNanos(Stage stage, long nanos) {
    micros[stage.ordinal()] = convertToMicros(1_000L * getMicros(stage) + Math.max(0, nanos));
  }

  /** Adds to {@code stage} the part of {@code totalNanos} that no stage accounts for yet. */
  public void addRemainder(Stage stage, long totalNanos) {
    addNanos(stage, totalNanos - 1_000 * sumMicros());
  }

  /** Returns the durations without the zeros at their end, which most requests have. */
  public RequestStages.Builder encodeStages() {
    int length = micros.length;
    while (length > 0 && micros[length - 1] == 0) {
      length--;
    }
    RequestStages.Builder stages = RequestStages.newBuilder();
    for (int index = 0; index < length; index++) {
      stages.addMicros(micros[index]);
    }
    return stages;
  }

  static int convertToMicros(long nanos) {
    return Math.clamp(nanos / 1_000, 0, Integer.MAX_VALUE);
  }
}
