package io.cellfleet.cli.bulk;

import com.google.common.hash.Hashing;
import io.cellfleet.cli.CommandException;
import io.cellfleet.cli.converter.AdminUrlConverter;
import io.cellfleet.cli.inspection.BucketOptions;
import io.cellfleet.cli.inspection.CellSelection;
import io.cellfleet.cli.inspection.SelectionMatches;
import io.cellfleet.cli.operator.Output;
import io.cellfleet.cli.operator.ProgressPrinter;
import io.cellfleet.client.CellException;
import io.cellfleet.client.CellFailedException;
import io.cellfleet.client.CellReference;
import io.cellfleet.client.CellRejectedException;
import io.cellfleet.client.FleetClient;
import io.cellfleet.client.PreconditionFailedException;
import io.cellfleet.client.ResultExpiredException;
import io.cellfleet.core.storage.bucket.FormatVersion;
import io.cellfleet.core.storage.state.ApplicationState;
import io.cellfleet.core.storage.state.CellId;
import io.cellfleet.core.storage.state.RestoreSteps;
import java.net.HttpURLConnection;
import java.net.URI;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Gatherers;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Help.Visibility;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Spec;
import tools.jackson.core.JacksonException;
import tools.jackson.core.StreamReadFeature;
import tools.jackson.databind.DeserializationFeature;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.SerializationFeature;
import tools.jackson.databind.json.JsonMapper;

@Command(
    name = "call",
    description = {
      "Sends one command to every chosen cell that has state, as for a migration.",
      "A repeat with the same method and argument skips the cells that have had the command."
    })
public final class CallCommand implements Runnable {
  private static final int MAX_CONCURRENCY = 1_024;
  private static final String KEY_REUSED_CODE = "idempotency_key_reused";

  /** Latency does not matter here, and the answer to a hedge would count as a replay. */
  private static final Duration HEDGE_DELAY = Duration.ofSeconds(5);

  /** A double would round a decimal. */
  private static final JsonMapper JSON =
      JsonMapper.builder()
          .enable(StreamReadFeature.STRICT_DUPLICATE_DETECTION)
          .enable(DeserializationFeature.USE_BIG_DECIMAL_FOR_FLOATS)
          .build();

  /** One line of the output of {@code --json}. */
  record FailedCall(String type, String id, int status, String code, String detail) {}

  @Spec private CommandSpec spec;
  @Mixin private CellSelection selection;
  @Mixin private BucketOptions bucket;

  @Option(names = "--method", required = true, paramLabel = "NAME", description = "The command.")
  private String method;

  @Option(names = "--argument", paramLabel = "JSON", description = "The command's argument.")
  private String argumentText = "{}";

  @Option(
      names = "--key",
      paramLabel = "TEXT",
      description =
          "The idempotency key (default: a hash of method and argument). Another runs the command again.")
  private @Nullable String key;

  @Option(
      names = "--url",
      paramLabel = "HOST:PORT",
      converter = AdminUrlConverter.class,
      defaultValue = "127.0.0.1:8080",
      description = "The cell API of any node, or of a load balancer.")
  private URI url;

  @Option(
      names = "--api-token",
      paramLabel = "TOKEN",
      showDefaultValue = Visibility.NEVER,
      description = "Bearer token. Prefer CELLFLEET_API_TOKEN: other users can read arguments.")
  private @Nullable String apiToken;

  @Option(names = "--concurrency", paramLabel = "COUNT", description = "Commands in flight.")
  private int concurrency = 256;

  @Option(names = "--dry-run", description = "Only count the cells.")
  private boolean dryRun;

  @Mixin private Output output;

  private final AtomicLong calledCount = new AtomicLong();
  private final AtomicLong replayedCount = new AtomicLong();
  private final AtomicLong deletedCount = new AtomicLong();

  /** For each cell that a restore has changed, the latest version that one has overwritten. */
  private final Map<CellId, Long> replacedVersions = new HashMap<>();

  private volatile boolean stopped;

  @Override
  public void run() {
    checkUsage(!selection.isUnrestricted(), "choose cells with TYPE/ID, --type or --id-prefix");
    checkUsage(
        concurrency >= 1 && concurrency <= MAX_CONCURRENCY,
        "--concurrency is %d, expected 1 to %d".formatted(concurrency, MAX_CONCURRENCY));
    Object argument = parseArgument();
    List<CellId> cells = listCells();
    output.printProgress("Found %d cells.".formatted(cells.size()));
    if (dryRun) {
      return;
    }
    try (FleetClient client = createClient()) {
      callCells(client, cells, argument);
    }
    output.printProgress(
        "Called %d cells; %d more had it from an earlier attempt under this --key."
            .formatted(calledCount.get(), replayedCount.get()));
    if (deletedCount.get() > 0) {
      output.printProgress(
          "Skipped %d cells that were deleted meanwhile.".formatted(deletedCount.get()));
    }
    long remainingCount =
        cells.size() - calledCount.get() - replayedCount.get() - deletedCount.get();
    if (remainingCount > 0) {
      throw new CommandException(
          "%d cells have not confirmed the command%s"
              .formatted(remainingCount, stopped ? ", and the run has stopped early" : ""));
    }
  }

  /** Returns a map, which the client encodes in the same way for any order of its members. */
  private Object parseArgument() {
    try {
      JsonNode argument = JSON.readTree(argumentText);
      checkUsage(argument.isObject(), "--argument is no JSON object");
      return JSON.treeToValue(argument, Map.class);
    } catch (JacksonException failure) {
      throw new ParameterException(
          spec.commandLine(), "--argument is no JSON: " + failure.getOriginalMessage(), failure);
    }
  }

  /** Omits deleted cells. A scan yields one shard at a time, so the shuffle spreads the load. */
  private List<CellId> listCells() {
    List<CellId> cells = new ArrayList<>();
    SelectionMatches matches = selection.createMatches();
    selection.scanRanges(
        bucket,
        /* allCells= */ false,
        (record, _, states) -> {
          if (!FormatVersion.isFormat2(record)) {
            throw new CommandException(
                "call needs a fleet whose upgrade is finalized: until then a cell forgets the"
                    + " idempotency key within minutes, and a repeat would run the command twice");
          }
          states.forEach((cell, state) -> {
            if (matches.addCell(cell) && !ApplicationState.isEmpty(state)) {
              cells.add(cell);
              long replacedVersion = RestoreSteps.readReplacedVersion(state.data());
              if (replacedVersion > 0) {
                replacedVersions.put(cell, replacedVersion);
              }
            }
          });
          return true;
        });
    matches.checkComplete("the bucket");
    if (cells.isEmpty()) {
      throw new CommandException("no cell with state matches the selection");
    }
    Collections.shuffle(cells);
    return cells;
  }

  private FleetClient createClient() {
    FleetClient.Builder builder = FleetClient.builder(url.toString()).hedgeDelay(HEDGE_DELAY);
    if (apiToken != null) {
      builder.apiToken(apiToken);
    }
    if (url.getScheme().equalsIgnoreCase("https")) {
      bucket.getTrust().findCertificateFile().ifPresent(builder::trustedCertificates);
    }
    return builder.build();
  }

  /** The first call runs alone, because a cell records even a mistyped command under its key. */
  private void callCells(FleetClient client, List<CellId> cells, Object argument) {
    String idempotencyKey = key == null ? computeDefaultKey(argument) : key;
    var progress = new ProgressPrinter(output);
    callCell(client, cells.getFirst(), argument, idempotencyKey);
    cells.stream()
        .skip(1)
        .takeWhile(_ -> !stopped)
        .gather(
            Gatherers.mapConcurrent(
                concurrency,
                (CellId cell) -> {
                  callCell(client, cell, argument, idempotencyKey);
                  return cell;
                }))
        .forEach(_ -> progress.countCell("Calling"));
  }

  /** The key does not depend on the order of the argument's members. */
  private String computeDefaultKey(Object argument) {
    String canonical =
        JSON.writer(SerializationFeature.ORDER_MAP_ENTRIES_BY_KEYS).writeValueAsString(argument);
    return "call-" + Hashing.sha256().hashString(method + " " + canonical, StandardCharsets.UTF_8);
  }

  private void callCell(FleetClient client, CellId cell, Object argument, String idempotencyKey) {
    try {
      boolean replayed =
          createReference(client, cell)
              .sendCommand(method, argument, Object.class, idempotencyKey)
              .replayed();
      (replayed ? replayedCount : calledCount).incrementAndGet();
    } catch (ResultExpiredException _) {
      replayedCount.incrementAndGet();
    } catch (PreconditionFailedException _) {
      deletedCount.incrementAndGet();
    } catch (CellException failure) {
      boolean precedesRestore =
          replacedVersions.containsKey(cell) && failure.getCode().equals(KEY_REUSED_CODE);
      // Every further call would also find no node, or have the same wrong method or token.
      if (!precedesRestore
          && !isCellOutcome(failure)
          && (failure.getStatus() == 0 || calledCount.get() + replayedCount.get() == 0)) {
        stopped = true;
      }
      String detail =
          precedesRestore
              ? "A restore has replaced the cell since it had a command under this --key, and has"
                  + " undone that command unless the backup includes it. Another --key runs it again"
              : String.valueOf(failure.getMessage());
      output.printResult(
          new FailedCall(cell.type(), cell.id(), failure.getStatus(), failure.getCode(), detail),
          CellSelection.formatCellName(cell) + ": " + Output.escapeText(detail));
    }
  }

  /**
   * The command must not recreate a cell that has been deleted since the scan. The condition on the
   * replaced version always holds, because versions only grow. It is part of the command's
   * fingerprint, so the cell refuses a key that it got before its latest restore instead of
   * replaying a success which that restore may have undone.
   */
  private CellReference createReference(FleetClient client, CellId cell) {
    CellReference reference = client.getCell(cell.type(), cell.id());
    Long replacedVersion = replacedVersions.get(cell);
    return replacedVersion == null
        ? reference.withExpectedPresence()
        : reference.withExpectedPresence(replacedVersion);
  }

  /** Returns whether the cell has rejected the command or failed, now or in an earlier run. */
  private static boolean isCellOutcome(CellException failure) {
    return failure instanceof CellRejectedException
        || failure instanceof CellFailedException
        || failure.getStatus() == HttpURLConnection.HTTP_GONE;
  }

  private void checkUsage(boolean condition, String message) {
    if (!condition) {
      throw new ParameterException(spec.commandLine(), message);
    }
  }
}
