package io.cellfleet.faults;

import static java.util.stream.Collectors.groupingBy;

import io.cellfleet.faults.LedgerCell.Summary;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicLong;

/** The responses of one {@link LedgerCell}, and their comparison with its names. Thread-safe. */
final class LedgerHistory {
  static final long NO_VERSION = -1;

  enum Outcome {
    APPENDED,
    UNCHANGED,
    REJECTED,
    REFUSED,
    UNKNOWN
  }

  /** {@code minVersion} is the highest version that a client had seen before the first attempt. */
  record Command(String name, int payloadHash, long minVersion) {}

  record Answer(Command command, Outcome outcome, long version) {}

  record Read(long minVersion, long version, Summary summary) {}

  private final Map<String, Command> commands = new ConcurrentHashMap<>();
  private final Queue<Answer> answers = new ConcurrentLinkedQueue<>();
  private final Queue<Read> reads = new ConcurrentLinkedQueue<>();
  private final AtomicLong maxVersion = new AtomicLong();

  long getMaxVersion() {
    return maxVersion.get();
  }

  List<Answer> listAnswers() {
    return List.copyOf(answers);
  }

  int countReads() {
    return reads.size();
  }

  Command recordCommand(String name, String payload) {
    var command = new Command(name, payload.hashCode(), getMaxVersion());
    commands.put(name, command);
    return command;
  }

  void recordAnswer(Command command, Outcome outcome, long version) {
    answers.add(new Answer(command, outcome, version));
    maxVersion.accumulateAndGet(version, Math::max);
  }

  void recordRead(long minVersion, long version, Summary summary) {
    reads.add(new Read(minVersion, version, summary));
    maxVersion.accumulateAndGet(version, Math::max);
  }

  /** Describes each response that contradicts the cell's final {@code names}. */
  List<String> findViolations(List<String> names) {
    var violations = new ArrayList<String>();
    var versions = new HashMap<String, Long>();
    for (int index = 0; index < names.size(); index++) {
      String name = names.get(index);
      if (versions.put(name, index + 1L) != null || !commands.containsKey(name)) {
        return List.of("repeated or unsent name=" + name);
      }
    }
    answers.stream()
        .collect(groupingBy(Answer::command))
        .forEach((command, attempts) -> {
          long version = versions.getOrDefault(command.name(), NO_VERSION);
          if (!attempts.stream().allMatch(answer -> isPossible(answer, version))
              || (version != NO_VERSION && attempts.stream().noneMatch(this::mayHaveAppended))
              || !hasSingleResult(attempts, version)) {
            violations.add("stored at version=%d, but got %s".formatted(version, attempts));
          }
        });
    reads.stream()
        .filter(read ->
            read.version() < read.minVersion()
                || read.version() > names.size()
                || !read.summary().equals(summarizeNames(names, (int) read.version())))
        .forEach(read -> violations.add("stale or wrong " + read));
    if (getMaxVersion() > names.size()) {
      violations.add("version=%d exceeds the final %d".formatted(getMaxVersion(), names.size()));
    }
    return violations;
  }

  private boolean mayHaveAppended(Answer answer) {
    return answer.outcome() == Outcome.APPENDED || answer.outcome() == Outcome.UNKNOWN;
  }

  private static boolean isPossible(Answer answer, long storedVersion) {
    long version = answer.version();
    long minVersion = answer.command().minVersion();
    return switch (answer.outcome()) {
      case APPENDED -> version == storedVersion && version > minVersion;
      case UNCHANGED, REJECTED ->
          version == NO_VERSION
              || (version >= minVersion
                  && (storedVersion == NO_VERSION || version < storedVersion));
      case REFUSED, UNKNOWN -> true;
    };
  }

  private static boolean hasSingleResult(List<Answer> attempts, long storedVersion) {
    List<Answer> withoutWrite =
        attempts.stream()
            .filter(answer ->
                answer.outcome() == Outcome.UNCHANGED || answer.outcome() == Outcome.REJECTED)
            .toList();
    return withoutWrite.isEmpty()
        || (storedVersion == NO_VERSION && withoutWrite.stream().distinct().count() == 1);
  }

  private Summary summarizeNames(List<String> names, int size) {
    return new Summary(
        size,
        size == 0 ? "" : names.get(size - 1),
        names.subList(Math.max(0, size - LedgerCell.PAYLOAD_COUNT), size).stream()
            .map(commands::get)
            .mapToInt(Command::payloadHash)
            .sum());
  }
}
