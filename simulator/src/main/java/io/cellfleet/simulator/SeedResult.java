package io.cellfleet.simulator;

import com.google.common.base.Throwables;
import io.cellfleet.simulator.environment.Choice;
import io.cellfleet.simulator.environment.Nanos;
import io.cellfleet.simulator.fleet.Scenario;
import io.cellfleet.simulator.history.InvariantViolation;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * The outcome of one simulation.
 *
 * @param endNanos the simulated time at which it completed or failed
 * @param counters the number of faults, operator actions, responses and core events, by name
 */
public record SeedResult(
    long seed,
    Scenario.Mode mode,
    Set<Choice> focus,
    long endNanos,
    long traceHash,
    Map<String, Long> counters,
    Optional<InvariantViolation> violation) {
  /** Returns the seed, its violation and the command that replays it. */
  String describeFailure() {
    InvariantViolation failure = violation.orElseThrow();
    Throwable cause = failure.getCause();
    String stackTrace =
        cause == null
            ? ""
            : Throwables.getStackTraceAsString(Throwables.getRootCause(cause))
                .lines()
                .limit(12)
                .collect(Collectors.joining("\n", "", "\n"));
    return "seed=%d time=%s %s\n%sReplay: simulator/run --mode %s%s --seeds %d --trace"
        .formatted(
            seed,
            Nanos.formatSeconds(endNanos),
            failure.getMessage(),
            stackTrace,
            mode.name().toLowerCase(Locale.ROOT),
            focus.stream()
                .sorted()
                .map(choice -> " --focus " + choice)
                .collect(Collectors.joining()),
            seed);
  }
}
