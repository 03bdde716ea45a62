package io.cellfleet.bench.check;

import com.google.common.base.Ascii;
import com.google.common.collect.Sets;
import io.cellfleet.bench.check.CellHistory.Command;
import io.cellfleet.bench.check.CellModel.Expected;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;

/**
 * Replays one cell in version order and compares every response with {@link CellModel}.
 *
 * <p>A version without an acknowledged command must belong to a command with an unknown outcome.
 * Invariant: {@code candidates} holds every assignment of such commands to such versions that
 * agrees with the responses so far. The replay stops at the first mismatch, since later ones would
 * be its consequences. Owned by one thread.
 */
final class ModelChecker {
  private static final int MAX_CANDIDATES = 20_000;
  private static final int MAX_OUTPUT_CHARACTERS = 400;

  private record Candidate(CellModel model, Set<Command> appliedCommands) {}

  private final CellHistory history;
  private final Findings findings;
  private final List<Command> unacknowledgedCommands;
  private final Set<String> readBackKeys = new HashSet<>();
  private List<Candidate> candidates = List.of(new Candidate(new CellModel(), Set.of()));
  private long version;

  ModelChecker(CellHistory history, Findings findings) {
    this.history = history;
    this.findings = findings;
    unacknowledgedCommands =
        history.commands().values().stream()
            .filter(command ->
                command.firstAcknowledgement == null && command.recordedRejection == null)
            .toList();
  }

  void checkResponses(boolean expectsReadBack) {
    Observation[] earliestSuccessors = history.findEarliestSuccessors();
    for (int index = 0; index < earliestSuccessors.length; index++) {
      Observation observation = history.order().get(index);
      long precedingVersion = observation.getVersion() - (observation.isWrite() ? 1 : 0);
      if (precedingVersion < version) {
        return; // OrderChecker reports the duplicate version.
      }
      if (!fillGap(precedingVersion, earliestSuccessors[index]) || !compareResponse(observation)) {
        return;
      }
      version = observation.getVersion();
    }
    if (expectsReadBack) {
      checkReadBackCoverage();
    }
  }

  /** Advances to {@code targetVersion} with commands that began before {@code successor} ended. */
  private boolean fillGap(long targetVersion, Observation successor) {
    while (version < targetVersion && !candidates.isEmpty()) {
      version++;
      var extended = new HashSet<Candidate>();
      for (Candidate candidate : candidates) {
        extendCandidate(candidate, successor.getEndUs(), extended);
        if (extended.size() > MAX_CANDIDATES) {
          findings.recordUndecidedCell(history.cell());
          return false;
        }
      }
      candidates = List.copyOf(extended);
    }
    boolean isFilled = !candidates.isEmpty();
    Optional<Command> refused =
        isFilled ? Optional.empty() : findRefusedCommand(successor.getEndUs());
    findings.recordCheck(
        refused.isPresent() ? Rule.REFUSAL_NOT_APPLIED : Rule.GAPLESS_VERSIONS,
        isFilled,
        history.cell(),
        () ->
            "%s implies version=%d, which no acknowledged or unresolved command can have written; %s"
                .formatted(
                    successor,
                    version,
                    refused
                        .map(command ->
                            "key=%s was refused before then".formatted(command.operation.key()))
                        .orElse("a command was applied twice or a version was skipped")));
    return isFilled;
  }

  private void extendCandidate(Candidate candidate, long latestStartUs, Set<Candidate> results) {
    for (Command command : unacknowledgedCommands) {
      if (command.firstApplicableStartUs <= latestStartUs
          && !candidate.appliedCommands().contains(command)) {
        CellModel model = candidate.model().copyState();
        if (model.applyOperation(command.operation).status() == 200) {
          results.add(
              new Candidate(
                  model, Set.copyOf(Sets.union(candidate.appliedCommands(), Set.of(command)))));
        }
      }
    }
  }

  private Optional<Command> findRefusedCommand(long timeUs) {
    return unacknowledgedCommands.stream()
        .filter(command ->
            command.firstRefusedStartUs <= timeUs && command.firstApplicableStartUs > timeUs)
        .findFirst();
  }

  private boolean compareResponse(Observation observation) {
    var matching = new ArrayList<Candidate>(candidates.size());
    var mismatches = new ArrayList<Expected>();
    for (Candidate candidate : candidates) {
      Expected expected = candidate.model().applyOperation(observation.operation());
      if (expected.status() == observation.attempt().status()
          && expected.output().equals(observation.getOutput())) {
        matching.add(candidate);
        if (observation.isReadBack()) {
          readBackKeys.addAll(expected.revealedKeys());
        }
      } else {
        mismatches.add(expected);
      }
    }
    candidates = matching;
    findings.recordCheck(
        observation.isReadBack() ? Rule.READ_BACK_STATE : Rule.MODEL_RESPONSE,
        !matching.isEmpty(),
        history.cell(),
        () ->
            "%s returned %s, expected %s"
                .formatted(
                    observation,
                    abbreviateOutput(observation.getOutput()),
                    abbreviateOutput(mismatches.getFirst().output())));
    return !matching.isEmpty();
  }

  private void checkReadBackCoverage() {
    boolean wasRead = history.order().stream().anyMatch(Observation::isReadBack);
    boolean isCovered =
        candidates.stream()
            .anyMatch(candidate -> readBackKeys.containsAll(candidate.model().entries().keySet()));
    findings.recordCheck(
        Rule.READ_BACK_COVERAGE,
        wasRead && isCovered,
        history.cell(),
        () ->
            "the read-back did not return all %d entries of version=%d"
                .formatted(candidates.getFirst().model().entries().size(), version));
  }

  private static String abbreviateOutput(@Nullable JsonNode output) {
    return Ascii.truncate(String.valueOf(output), MAX_OUTPUT_CHARACTERS, "...");
  }
}
