package io.cellfleet.cli.backup;

import com.google.common.base.Throwables;
import io.cellfleet.cli.CommandException;
import io.cellfleet.cli.converter.AdminUrlConverter;
import io.cellfleet.cli.converter.InstantConverter;
import io.cellfleet.cli.inspection.BucketOptions;
import io.cellfleet.cli.inspection.CellSelection;
import io.cellfleet.cli.inspection.PastCells;
import io.cellfleet.cli.operator.OperatorOptions;
import io.cellfleet.cli.operator.Output;
import io.cellfleet.core.base.async.Futures;
import io.cellfleet.core.operations.restore.PendingMessage;
import io.cellfleet.core.operations.restore.RestoreException;
import io.cellfleet.core.operations.restore.RestoreOptions;
import io.cellfleet.core.operations.restore.RestoreRecordWriter;
import io.cellfleet.core.proto.RestoreRecord;
import java.net.URI;
import java.security.SecureRandom;
import java.time.Instant;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletionException;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Spec;

@Command(
    name = "restore",
    description = {
      "Gives cells of a running fleet the state, alarms and pending messages that they have in a backup, or had at a past time.",
      "The cells answer 503 meanwhile. An interrupted restore leaves them locked until it is repeated or aborted."
    })
public final class RestoreCommand implements Runnable {
  @Spec private CommandSpec spec;
  @Mixin private CellSelection selection;

  @Option(names = "--all", description = "Restore every cell.")
  private boolean all;

  @Option(
      names = "--from",
      paramLabel = "s3://NAME[/PREFIX]",
      description = "The backup, or with --at the fleet's bucket.")
  private @Nullable String source;

  @Option(
      names = "--at",
      paramLabel = "TIME",
      converter = InstantConverter.class,
      description =
          "Restore this past time, such as 2027-01-10T14:05:00Z, from the history in --from.")
  private @Nullable Instant time;

  @Option(names = "--endpoint", paramLabel = "URL", description = "The endpoint of --from.")
  private @Nullable URI endpoint;

  @Option(
      names = "--admin",
      paramLabel = "HOST:PORT",
      split = ",",
      hideParamSyntax = true,
      converter = AdminUrlConverter.class,
      defaultValue = OperatorOptions.DEFAULT_ADMIN_ADDRESS,
      description =
          "The admin address or URL of any node. Further ones, after commas, are fallbacks.")
  private List<URI> adminUrls;

  @Option(names = "--dry-run", description = "List the cells that differ, and change nothing.")
  private boolean dryRun;

  @Option(
      names = "--delete-newer",
      description = "Also delete the matching cells that the backup lacks. Needs --bucket or --at.")
  private boolean deleteNewer;

  @Option(
      names = "--bucket",
      paramLabel = "s3://NAME[/PREFIX]",
      description = "The fleet's bucket, in which --delete-newer finds the cells.")
  private @Nullable String bucket;

  @Option(
      names = "--bucket-endpoint",
      paramLabel = "URL",
      description = "The endpoint of --bucket (default: --endpoint).")
  private @Nullable URI bucketEndpoint;

  @Option(
      names = "--allow-external-effects",
      description =
          "Go on although messages cross between restored cells and others, or restored cells have tasks.")
  private boolean allowExternalEffects;

  @Option(names = "--abort", description = "End an interrupted restore, and unlock its cells.")
  private boolean abort;

  @Mixin private OperatorOptions options;
  @Mixin private Output output;

  @Override
  public void run() {
    try {
      if (abort) {
        abortRestore();
      } else {
        restoreCells();
      }
    } catch (CompletionException | RestoreException wrapper) {
      Throwable failure = Futures.unwrapFailure(wrapper);
      if (failure instanceof RestoreException refusal) {
        refusal.getPendingMessages().forEach(this::printMessage);
        throw new CommandException(String.valueOf(refusal.getMessage()));
      }
      Throwables.throwIfUnchecked(failure);
      throw wrapper;
    }
  }

  private void abortRestore() {
    checkUsage(
        selection.isUnrestricted() && !all && !deleteNewer && !dryRun,
        "--abort ends the whole unfinished restore, and takes no cells, --delete-newer or --dry-run");
    RestoreClient client = createClient();
    var records = new RestoreRecordWriter(client, new SecureRandom());
    Optional<RestoreRecord> aborted = records.abortRestore(allowExternalEffects).join();
    // A deleted record may have belonged to a restore that had replaced some cells.
    if (allowExternalEffects && records.recreateRecord(client.readDateSeconds()).join()) {
      output.printProgress("The fleet had no record of a restore. Any remaining locks are void.");
    }
    // Without an unfinished restore, this run may repeat an abort that was interrupted in its wait.
    if (aborted.map(RestoreRecord::getReplacing).orElse(allowExternalEffects)) {
      client.awaitEarlierDeadlines(client.readDateSeconds());
    }
    output.printProgress(
        aborted
            .map(record ->
                "Aborted 'restore %s'. Its cells are unlocked, and %s."
                    .formatted(
                        Output.escapeText(record.getDescription()),
                        record.getReplacing() ? "only some may be restored" : "unchanged"))
            .orElse("No restore is unfinished."));
  }

  private void restoreCells() {
    if (source == null) {
      throw new ParameterException(spec.commandLine(), "name the backup with --from");
    }
    checkUsage(
        all == selection.isUnrestricted(),
        "choose cells either with --all, or with TYPE/ID, --type or --id-prefix");
    String fleetBucket = bucket == null && time != null ? source : bucket;
    checkUsage(!deleteNewer || fleetBucket != null, "--delete-newer needs the fleet's --bucket");
    URI fleetEndpoint = bucketEndpoint == null ? endpoint : bucketEndpoint;
    BucketOptions backup = BucketOptions.of(source, endpoint, options.getTrust());
    var restoreOptions =
        new RestoreOptions(
            time == null ? source : source + " --at " + time,
            selection.createCellFilter(),
            all ? RestoreOptions.ALL_CELLS : selection.formatArguments(),
            deleteNewer,
            allowExternalEffects);
    try (var buckets =
        new RestoreBuckets(
            selection,
            backup,
            Optional.ofNullable(time).map(pastTime -> new PastCells(backup, pastTime)),
            Optional.ofNullable(fleetBucket)
                .map(url -> BucketOptions.of(url, fleetEndpoint, options.getTrust())))) {
      new CellRestorer(createClient(), buckets, restoreOptions, output, dryRun).restoreCells();
    }
  }

  private RestoreClient createClient() {
    return RestoreClient.selectNode(
        options.createClients(adminUrls, RestoreClient.TIMEOUT), output);
  }

  private void checkUsage(boolean condition, String message) {
    if (!condition) {
      throw new ParameterException(spec.commandLine(), message);
    }
  }

  private void printMessage(PendingMessage message) {
    spec.commandLine()
        .getErr()
        .printf(
            "Message from %s to %s: %s%n",
            CellSelection.formatCellName(message.sender()),
            CellSelection.formatCellName(message.getReceiver()),
            message.entry().getMethod());
  }
}
