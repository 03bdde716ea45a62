package io.cellfleet.cli.inspection;

import io.cellfleet.cli.CommandException;
import io.cellfleet.core.storage.bucket.CorruptObjectException;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Supplier;
import java.util.stream.Stream;

/**
 * Tells damage from the deletion of an object that a running fleet has replaced, across the
 * attempts of one read. Each attempt must start from a fresh lease or ownership record, which no
 * longer names a replaced object. So only a key that fails repeatedly is damaged. Not thread-safe.
 */
final class DamageEvidence {
  /** One repeat could be a second error in transit. */
  static final int MIN_REPEAT_COUNT = 3;

  private static final int MAX_REPLACEMENT_COUNT = 50;

  private final Set<String> failedKeys = new HashSet<>();
  private int repeatCount;
  private int replacementCount;

  /** Returns the evidence for a part of the read, whose attempts continue by themselves. */
  DamageEvidence copy() {
    var copy = new DamageEvidence();
    copy.failedKeys.addAll(failedKeys);
    copy.repeatCount = repeatCount;
    copy.replacementCount = replacementCount;
    return copy;
  }

  /**
   * Returns the damaged objects, or none if the read should be repeated.
   *
   * @param otherFailures reads each object by itself, since an attempt fails with only one
   */
  List<CorruptObjectException> addFailure(
      CorruptObjectException failure, Supplier<List<CorruptObjectException>> otherFailures) {
    if (failedKeys.add(failure.getKey())) {
      if (++replacementCount == MAX_REPLACEMENT_COUNT) {
        throw new CommandException(
            "the fleet replaced objects during each of %d attempts to read them, last key=%s; use a faster link, or read a backup"
                .formatted(replacementCount, failure.getKey()));
      }
      return List.of();
    }
    if (++repeatCount < MIN_REPEAT_COUNT - 1) {
      return List.of();
    }
    List<CorruptObjectException> others = otherFailures.get();
    if (repeatCount < MIN_REPEAT_COUNT) {
      others.forEach(other -> failedKeys.add(other.getKey()));
      return List.of();
    }
    return Stream.concat(
            Stream.of(failure),
            others.stream().filter(other -> failedKeys.contains(other.getKey())))
        .toList();
  }
}
