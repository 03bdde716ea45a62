package io.cellfleet.cli.backup;

import com.google.common.base.Throwables;
import com.google.common.base.Ticker;
import com.google.common.collect.Iterables;
import com.google.protobuf.ByteString;
import io.cellfleet.cli.CommandException;
import io.cellfleet.cli.converter.AdminUrlConverter;
import io.cellfleet.cli.inspection.BucketConnection;
import io.cellfleet.cli.inspection.BucketOptions;
import io.cellfleet.cli.inspection.CellSelection;
import io.cellfleet.cli.operator.AdminClient;
import io.cellfleet.cli.operator.OperatorOptions;
import io.cellfleet.cli.operator.Output;
import io.cellfleet.core.proto.RecordedSchema;
import io.cellfleet.core.storage.state.ApplicationState;
import io.cellfleet.core.storage.state.CellId;
import java.net.URI;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Predicate;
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
      "Gives cells of a running fleet the state and alarms that they have in a backup, as new writes.",
      "Pending messages, receipts and idempotency records stay as they are."
    })
public final class RestoreCommand implements Runnable {
  /** One line of the output of {@code --json}. */
  record RestoredCell(String type, String id, int changedKeyCount, boolean dryRun) {}

  @Spec private CommandSpec spec;
  @Mixin private CellSelection selection;

  @Option(
      names = "--from",
      required = true,
      paramLabel = "s3://NAME[/PREFIX]",
      description = "The backup.")
  private String source;

  @Option(names = "--endpoint", paramLabel = "URL", description = "The endpoint of --from.")
  private @Nullable URI endpoint;

  @Option(
      names = "--admin",
      paramLabel = "HOST:PORT",
      converter = AdminUrlConverter.class,
      defaultValue = OperatorOptions.DEFAULT_ADMIN_ADDRESS,
      description = "The admin address or URL of any node of the fleet.")
  private URI adminUrl;

  @Option(names = "--dry-run", description = "List the cells that differ, and change nothing.")
  private boolean dryRun;

  @Mixin private OperatorOptions options;
  @Mixin private Output output;

  private final UploadWindow window = new UploadWindow(Ticker.systemTicker());
  private final AtomicReference<@Nullable Throwable> firstFailure = new AtomicReference<>();
  private boolean earlierDeadlinesPassed;
  private long chosenCount;
  private long changedCount;

  @Override
  public void run() {
    if (selection.isUnrestricted()) {
      throw new ParameterException(
          spec.commandLine(), "choose cells with TYPE/ID, --type or --id-prefix");
    }
    BucketOptions backup = BucketOptions.of(source, endpoint, options.getTrust());
    Predicate<String> typeFilter = selection.createTypeFilter();
    AdminClient admin = options.createClients(List.of(adminUrl), RestoreClient.TIMEOUT).getFirst();
    var client = new RestoreClient(admin, readSchema(backup, typeFilter), dryRun);
    try (ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor()) {
      selection.scanCells(
          backup,
          (_, _, cells) -> {
            cells.forEach((cell, state) ->
                startRestore(executor, client, cell, ApplicationState.extractRun(state)));
            return true;
          });
    }
    checkNoFailure();
    if (chosenCount == 0) {
      throw new CommandException("no cell of %s matches the selection".formatted(source));
    }
    output.printProgress(
        "%s %d cells; %d already match the backup."
            .formatted(
                dryRun ? "Would restore" : "Restored", changedCount, chosenCount - changedCount));
  }

  /** Omits the members of cell types that are not restored, which the fleet need not have. */
  private static RecordedSchema readSchema(BucketOptions backup, Predicate<String> typeFilter) {
    try (BucketConnection connection = backup.openConnection()) {
      RecordedSchema schema = connection.findSchema().orElse(RecordedSchema.getDefaultInstance());
      return schema.toBuilder()
          .clearMembers()
          .addAllMembers(
              Iterables.filter(
                  schema.getMembersList(),
                  entry -> typeFilter.test(entry.getMember().getPath().split("\\.", 2)[0])))
          .build();
    }
  }

  /** Blocks while too many cells or bytes are in flight. */
  private void startRestore(Executor executor, RestoreClient client, CellId cell, ByteString run) {
    if (!dryRun && !earlierDeadlinesPassed) {
      output.printProgress(
          "Waiting up to %d s, until the requests of any earlier restore have expired."
              .formatted(RestoreClient.START_DELAY.toSeconds()));
      client.awaitEarlierDeadlines();
      client.importSchema();
      earlierDeadlinesPassed = true;
    }
    checkNoFailure();
    window.acquireBytes(run.size());
    executor.execute(() -> {
      try {
        printCell(
            cell,
            client.restoreCell(cell, run.toByteArray(), () -> window.reacquireBytes(run.size())));
      } catch (RuntimeException | Error failure) {
        firstFailure.compareAndSet(null, failure);
      } finally {
        window.releaseBytes(run.size());
      }
    });
  }

  private void checkNoFailure() {
    Throwable failure = firstFailure.get();
    if (failure != null) {
      Throwables.throwIfUnchecked(failure);
    }
  }

  private synchronized void printCell(CellId cell, int changedKeyCount) {
    chosenCount++;
    if (changedKeyCount > 0) {
      changedCount++;
      output.printResult(
          new RestoredCell(cell.type(), cell.id(), changedKeyCount, dryRun),
          "%s: %d keys".formatted(CellSelection.formatCellName(cell), changedKeyCount));
    }
  }
}
