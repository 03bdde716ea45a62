package io.cellfleet.cli.inspection;

import io.cellfleet.cli.CommandException;
import io.cellfleet.cli.EnvironmentDefaults;
import io.cellfleet.cli.inspection.CheckResult.Status;
import io.cellfleet.cli.operator.Output;
import io.cellfleet.core.storage.fleet.FleetTokens;
import io.cellfleet.core.storage.schema.SchemaStore;
import io.cellfleet.core.storage.settings.SettingsStore;
import java.util.ArrayList;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

@Command(
    name = "doctor",
    description = {
      "Checks a bucket's permissions, semantics and latency, and verifies the stored data.",
      "Safe beside a running fleet. Exits with code 1 if a check fails."
    })
public final class DoctorCommand implements Runnable {
  private static final String DATA_CHECK = "stored data";

  /** The output of {@code --json}. {@code damagedObjects} maps each key to its problem. */
  record Diagnosis(boolean healthy, List<CheckResult> checks, Map<String, String> damagedObjects) {}

  @Spec private CommandSpec spec;
  @Mixin private BucketOptions bucket;

  @Option(
      names = "--skip-data",
      description = "Do not verify the stored data, which reads all of it.")
  private boolean skipData;

  @Option(
      names = "--skip-history",
      description = "Do not verify the retained history, which reads all changes of the retention.")
  private boolean skipHistory;

  @Mixin private Output output;

  private final List<CheckResult> checks = new ArrayList<>();

  @Override
  public void run() {
    Map<String, String> damagedObjects = Map.of();
    try (BucketConnection connection = bucket.openConnection()) {
      boolean readable = new StoreChecks(connection, this::addResult).runChecks();
      var defaults = (EnvironmentDefaults) spec.commandLine().getDefaultValueProvider();
      FleetTokens tokens = FleetTokens.readEnvironment(defaults.environment());
      if (readable && !tokens.equals(FleetTokens.NONE)) {
        addResult(new FleetIdCheck(connection, tokens).runCheck());
      }
      if (readable && !skipData) {
        damagedObjects = verifyData(connection);
      } else {
        addResult(
            new CheckResult(
                DATA_CHECK,
                Status.SKIPPED,
                skipData ? "--skip-data is set" : "a permission is missing"));
      }
    }
    List<String> failed =
        checks.stream()
            .filter(check -> check.status() == Status.FAILED)
            .map(CheckResult::name)
            .toList();
    var summary = new StringBuilder();
    damagedObjects.forEach((key, problem) -> summary.append("  %s %s\n".formatted(key, problem)));
    summary.append("\n%d of %d checks failed.".formatted(failed.size(), checks.size()));
    output.printResult(new Diagnosis(failed.isEmpty(), checks, damagedObjects), summary.toString());
    if (!failed.isEmpty()) {
      throw new CommandException("failed checks: " + String.join(", ", failed));
    }
  }

  private Map<String, String> verifyData(BucketConnection connection) {
    var sizes = new LongSummaryStatistics();
    var scanner =
        new CellScanner(
            connection,
            connection.readCopyIdentity(),
            (_, _, cells) -> {
              cells.values().forEach(state -> sizes.accept(state.data().getEncodedBytes()));
              return true;
            });
    if (scanner.isBucketUninitialized()) {
      addResult(
          new CheckResult(
              DATA_CHECK, Status.SKIPPED, connection.getLocation() + " holds no fleet yet"));
      return Map.of();
    }
    Map<String, String> damage = scanner.verifyBucket();
    addResult(
        new CheckResult(
            DATA_CHECK,
            damage.isEmpty() ? Status.OK : Status.FAILED,
            "%d cells with %s are intact; %d objects are damaged"
                .formatted(sizes.getCount(), Output.formatBytes(sizes.getSum()), damage.size())));
    if (!damage.containsKey(SchemaStore.KEY) && !MetadataVerifier.hasRecordedMembers(connection)) {
      addResult(
          new CheckResult(
              "schema",
              Status.WARNING,
              "none is recorded, as with the example types or release 0.1.0, so the next application version is not checked"));
    }
    if (!skipHistory && !damage.containsKey(SettingsStore.KEY)) {
      new HistoryVerifier(connection).runCheck(damage).ifPresent(this::addResult);
    }
    return damage;
  }

  private void addResult(CheckResult result) {
    checks.add(result);
    if (!output.isJson()) {
      output.printProgress(
          "%-8s %-19s %s"
              .formatted(result.status(), result.name(), Output.escapeText(result.detail())));
    }
  }
}
