package io.cellfleet.bench.scenario;

import static com.google.common.base.Preconditions.checkArgument;
import static io.cellfleet.bench.scenario.Step.NodeSelection.LARGEST_OWNERS;
import static io.cellfleet.bench.scenario.Step.NodeSelection.LOG_WRITERS;
import static io.cellfleet.bench.scenario.Step.NodeSelection.ZONE;
import static java.util.Objects.requireNonNullElse;

import com.google.common.base.Splitter;
import com.google.common.primitives.Doubles;
import com.google.common.primitives.Ints;
import io.cellfleet.bench.fleet.FleetOptions;
import io.cellfleet.bench.history.EventType;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Queue;
import java.util.function.Function;

/** Parses a scenario: steps of the form {@code name[:argument...]}, separated by commas. */
public final class ScenarioParser {
  /** The syntax of every step. */
  public static final String SYNTAX =
      "warmup:TIME, steady:TIME, rate:FACTOR:TIME, noisy:RATE:BYTES:TIME, contend:THREADS:STEP, find-peak:FACTOR:TIME, deploy[:NODES[:BATCH]][+FAULT@TIME...], surge[:COUNT], add:NODES[:TIME], remove:NODES[:TIME], kill[:NODES[:DOWNTIME]], terminate[:NODES], pause:TIME[:NODES], lose:TIME[:NODES], stutter:TIME[:NODES], cut:TIME[:NODES], cut-peers:TIME[:NODES], cut-link:TIME[:NODES], isolate:TIME[:NODES], delay:TIME[:NODES], kill-writer[:DOWNTIME], FAULT-writer:TIME, FAULT-zone:TIME, outage:TIME, errors:SHARE:TIME, lost-responses:SHARE:TIME, throttle:WRITES:READS:TIME, backup[:BUCKET], observe:NAME:TIME, observe-deploy[:TIMEOUT[:NODE_TIMEOUT]], observe-restart[:TIMEOUT]";

  private final Queue<String> tokens;
  private final Function<String, Duration> durationParser;

  private ScenarioParser(String stepText, Function<String, Duration> durationParser) {
    tokens =
        new ArrayDeque<>(
            Splitter.on(':').trimResults().splitToList(stepText.toLowerCase(Locale.ROOT)));
    this.durationParser = durationParser;
  }

  /**
   * Returns the steps, or throws {@link IllegalArgumentException} if {@code fleet} cannot run them.
   */
  public static List<Step> parseScenario(
      String text, Function<String, Duration> durationParser, FleetOptions fleet) {
    var steps = new ArrayList<Step>();
    for (String stepText : Splitter.on(',').trimResults().omitEmptyStrings().split(text)) {
      try {
        checkArgument(
            steps.isEmpty() || !(steps.getLast().action() instanceof Step.ObserveRestart),
            "observe-restart must be the last step");
        var step = new Step(stepText, parseStep(stepText, durationParser));
        requireSupport(step, fleet);
        steps.add(step);
      } catch (RuntimeException e) {
        throw new IllegalArgumentException(
            "Invalid scenario step '%s': %s".formatted(stepText, e.getMessage()), e);
      }
    }
    checkArgument(!steps.isEmpty(), "The scenario is empty, expected any of %s", SYNTAX);
    return steps;
  }

  private static Step.Action parseStep(String text, Function<String, Duration> durationParser) {
    List<String> parts = Splitter.on('+').splitToList(text);
    var parser = new ScenarioParser(parts.getFirst(), durationParser);
    Step.Action action = parser.parseAction();
    checkArgument(parser.tokens.isEmpty(), "unexpected arguments %s", parser.tokens);
    if (parts.size() == 1) {
      return action;
    }
    if (!(action instanceof Step.Deploy deploy)) {
      throw new IllegalArgumentException("only deploy may be followed by +FAULT@TIME");
    }
    return new Step.Deploy(
        deploy.nodeCount(),
        deploy.batchSize(),
        parts.stream().skip(1).map(part -> parseScheduledFault(part, durationParser)).toList());
  }

  private static Step.ScheduledFault parseScheduledFault(
      String text, Function<String, Duration> durationParser) {
    List<String> parts = Splitter.on('@').trimResults().splitToList(text);
    if (parts.size() == 2
        && parseStep(parts.getFirst(), durationParser) instanceof Step.NodeFault fault) {
      return new Step.ScheduledFault(fault, durationParser.apply(parts.getLast()));
    }
    throw new IllegalArgumentException(
        "'%s' is not a fault of nodes with its start time, such as pause:15s@10s".formatted(text));
  }

  private static void requireSupport(Step step, FleetOptions fleet) {
    Step.Action action = step.unwrapAction();
    switch (fleet) {
      case FleetOptions.Remote remote -> {
        checkArgument(
            !(step.action() instanceof Step.ProcessAction || action instanceof Step.FindPeak),
            "it needs a local fleet, without --node-urls");
        checkArgument(
            !(action instanceof Step.StoreFault || action instanceof Step.Backup)
                || remote.storeUrl() != null,
            "it needs --store-url");
      }
      case FleetOptions.Local local -> {
        checkArgument(
            !(action instanceof Step.ObserveDeploy || action instanceof Step.ObserveRestart),
            "it needs --node-urls");
        checkArgument(
            step.listFaultKinds().stream().noneMatch(FaultKind::cutsStore)
                || local.upstream() == null,
            "with --upstream all nodes share one access key");
        checkArgument(
            !(action instanceof Step.Backup) || local.upstream() == null,
            "it needs a store without --upstream");
        boolean overlapsFaults = action instanceof Step.Deploy deploy && !deploy.faults().isEmpty();
        checkArgument(
            local.workerdBinary() == null
                || !(step.needsRelay()
                    || step.needsZones()
                    || overlapsFaults
                    || action instanceof Step.Surge
                    || action instanceof Step.Backup),
            "it needs --target cellfleet");
      }
    }
  }

  private Step.Action parseAction() {
    String name = tokens.remove();
    return switch (name) {
      case "warmup", "steady" -> new Step.Load(1, parseDuration(""));
      case "rate" -> new Step.Load(parseNumber(1_000), parseDuration(""));
      case "noisy" ->
          new Step.NoisyCell(
              parseNumber(100_000), (int) Math.ceil(parseNumber(1 << 20)), parseDuration(""));
      case "contend" -> parseContention();
      case "find-peak" -> new Step.FindPeak(parseNumber(1_000), parseDuration(""));
      case "deploy" -> new Step.Deploy(parseNodeCount("all"), parseNodeCount("1"), List.of());
      case "surge" -> new Step.Surge(parseNodeCount("4"));
      case "add" -> new Step.AddNodes(parseExplicitNodeCount(), parseDuration("20s"));
      case "remove" -> new Step.RemoveNodes(parseExplicitNodeCount(), parseDuration("20s"));
      case "terminate" -> new Step.Terminate(parseNodeCount("1"));
      case "outage" ->
          new Step.StoreFault(EventType.STORE_CUT, Map.of("unavailable", true), parseDuration(""));
      case "errors" -> parsePartialFault("errorRate");
      case "lost-responses" -> parsePartialFault("lostResponseRate");
      case "throttle" ->
          new Step.StoreFault(
              EventType.STORE_DEGRADED,
              Map.of("writeRate", parseNumber(1_000_000), "readRate", parseNumber(1_000_000)),
              parseDuration(""));
      case "backup" -> new Step.Backup(requireNonNullElse(tokens.poll(), "cellfleet"));
      case "observe" -> new Step.Observe(parseName(), parseDuration(""));
      case "observe-deploy" -> new Step.ObserveDeploy(parseDuration("30m"), parseDuration("60s"));
      case "observe-restart" -> new Step.ObserveRestart(parseDuration("30m"));
      default -> parseNodeFault(name);
    };
  }

  private Step.Contention parseContention() {
    int threadCount = (int) Math.ceil(parseNumber(1_000));
    if (!tokens.isEmpty()
        && parseAction() instanceof Step.ControlledAction action
        && !(action instanceof Step.Contention)) {
      return new Step.Contention(threadCount, action);
    }
    throw new IllegalArgumentException(
        "expected a step that bench performs, as in contend:6:deploy");
  }

  private Step.NodeFault parseNodeFault(String name) {
    FaultKind kind =
        FaultKind.findByStepName(name.replaceFirst("-(writer|zone)$", ""))
            .orElseThrow(() -> new IllegalArgumentException("expected one of " + SYNTAX));
    String defaultDuration = kind == FaultKind.KILL ? "5s" : "";
    if (name.endsWith("-zone")) {
      return new Step.NodeFault(kind, ZONE, Integer.MAX_VALUE, parseDuration(defaultDuration));
    }
    if (name.endsWith("-writer")) {
      return new Step.NodeFault(kind, LOG_WRITERS, 1, parseDuration(defaultDuration));
    }
    if (kind == FaultKind.KILL) {
      return new Step.NodeFault(
          kind, LARGEST_OWNERS, parseNodeCount("1"), parseDuration(defaultDuration));
    }
    Duration duration = parseDuration(defaultDuration);
    return new Step.NodeFault(kind, LARGEST_OWNERS, parseNodeCount("1"), duration);
  }

  private Step.Action parsePartialFault(String faultName) {
    return new Step.StoreFault(
        EventType.STORE_DEGRADED, Map.of(faultName, parseNumber(1)), parseDuration(""));
  }

  private String parseName() {
    String name = requireNonNullElse(tokens.poll(), "");
    checkArgument(
        name.matches("[\\w-]+"),
        "name='%s' must consist of letters, digits, hyphens and underscores",
        name);
    return name;
  }

  private int parseExplicitNodeCount() {
    checkArgument(!"all".equals(tokens.peek()), "the node count must be a number");
    return parseNodeCount("");
  }

  private Duration parseDuration(String defaultText) {
    return durationParser.apply(requireNonNullElse(tokens.poll(), defaultText));
  }

  private double parseNumber(int maximum) {
    String token = requireNonNullElse(tokens.poll(), "");
    double number = requireNonNullElse(Doubles.tryParse(token), 0.0);
    checkArgument(
        number > 0 && number <= maximum,
        "'%s' is not a number above 0 and up to %s",
        token,
        maximum);
    return number;
  }

  private int parseNodeCount(String defaultText) {
    String token = requireNonNullElse(tokens.poll(), defaultText);
    int nodeCount =
        token.equals("all") ? Integer.MAX_VALUE : requireNonNullElse(Ints.tryParse(token), 0);
    checkArgument(nodeCount > 0, "'%s' is neither a positive node count nor 'all'", token);
    return nodeCount;
  }
}
