package io.cellfleet.cli.bulk;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.protobuf.ByteString;
import io.cellfleet.cli.CommandException;
import io.cellfleet.cli.backup.RestoreClient;
import io.cellfleet.cli.converter.AdminUrlConverter;
import io.cellfleet.cli.inspection.BucketConnection;
import io.cellfleet.cli.inspection.BucketOptions;
import io.cellfleet.cli.inspection.CellSelection;
import io.cellfleet.cli.inspection.ExampleSchema;
import io.cellfleet.cli.operator.OperatorOptions;
import io.cellfleet.cli.operator.Output;
import io.cellfleet.cli.operator.ProgressPrinter;
import io.cellfleet.core.proto.CellRequest;
import io.cellfleet.core.proto.CellResponse;
import io.cellfleet.core.proto.ErrorKind;
import io.cellfleet.core.proto.Precondition;
import io.cellfleet.core.proto.RecordedSchema;
import io.cellfleet.core.proto.VersionSet;
import io.cellfleet.core.storage.state.ApplicationState;
import io.cellfleet.core.storage.state.CellId;
import java.io.BufferedReader;
import java.io.IOException;
import java.net.URI;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.UUID;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/**
 * Each write has a precondition on the cell's version, which the write itself makes false. So a
 * repeated run or a delayed request undoes no later write, and a run keeps no record of its
 * progress.
 */
@Command(
    name = "import",
    description = {
      "Creates cells in a running fleet from the JSON Lines that 'export' prints.",
      "It never overwrites a cell without --update, so an interrupted import can be repeated."
    })
public final class ImportCommand implements Runnable {
  /** One line of the output of {@code --json}. */
  record FailedCell(String type, String id, String code, String detail) {}

  @Parameters(paramLabel = "FILE", description = "One cell per line. It is read twice.")
  private Path file;

  @Option(
      names = "--bucket",
      required = true,
      paramLabel = "s3://NAME[/PREFIX]",
      description = "The fleet's bucket, whose schema the lines must match.")
  private String bucket;

  @Option(
      names = "--endpoint",
      paramLabel = "URL",
      description = "The nodes' --endpoint, if they have one.")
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

  @Option(
      names = "--update",
      description =
          "Overwrite each cell that still has its line's version. Only for an export of this fleet.")
  private boolean update;

  @Option(
      names = "--drop-messages",
      description = "Import cells without their pending messages, tasks and outcome handlers.")
  private boolean dropMessages;

  @Option(
      names = "--allow-outdated-offsets",
      description =
          "Accept a ZonedDateTime whose offset predates a change of its zone's rules. It keeps its instant.")
  private boolean allowOutdatedOffsets;

  @Option(names = "--dry-run", description = "Only check the file.")
  private boolean dryRun;

  @Mixin private OperatorOptions options;
  @Mixin private Output output;

  private long writtenCount;
  private long matchingCount;
  private long failedCount;

  @Override
  public void run() {
    if (Files.exists(file) && !Files.isRegularFile(file)) {
      throw new CommandException(
          "%s is not a regular file, which can be read twice".formatted(file));
    }
    var client =
        RestoreClient.selectNode(options.createClients(adminUrls, RestoreClient.TIMEOUT), output);
    // An owner of 0.3.0 ignores preconditions.
    if (!client.isFleetFinalized()) {
      throw new CommandException("import needs a fleet whose upgrade is finalized");
    }
    var schema = new SchemaChecker(readSchema(), allowOutdatedOffsets);
    if (schema.isEmpty()) {
      output.printProgress("The example cell types record no schema, so names are not checked.");
    }
    var parser = new ExportLineParser(schema);
    output.printProgress("Checked %d cells.".formatted(checkFile(parser)));
    if (dryRun) {
      return;
    }
    var progress = new ProgressPrinter(output);
    client.uploadRequests(
        sender -> readRequests(parser, _ -> {}, sender),
        (cell, response) -> {
          handleResponse(cell, response);
          progress.countCell("Importing");
        });
    output.printProgress(
        "Imported %d cells; %d already match the file.".formatted(writtenCount, matchingCount));
    if (failedCount > 0) {
      throw new CommandException("%d listed cells were not imported".formatted(failedCount));
    }
  }

  private RecordedSchema readSchema() {
    try (BucketConnection connection =
        BucketOptions.of(bucket, endpoint, options.getTrust()).openConnection()) {
      return connection
          .findSchema()
          .map(ExampleSchema::replaceIfEmpty)
          .orElseThrow(() ->
              new CommandException(
                  "%s has no schema; check the prefix in --bucket".formatted(bucket)));
    }
  }

  /** Returns the number of cells. */
  private int checkFile(ExportLineParser parser) {
    var progress = new ProgressPrinter(output);
    Set<List<String>> names = new HashSet<>();
    readRequests(
        parser,
        request ->
            checkArgument(
                names.add(List.of(request.getType(), request.getId())),
                "an earlier line has the same cell"),
        _ -> progress.countCell("Checking"));
    if (names.isEmpty()) {
      throw new CommandException("%s has no cell".formatted(file));
    }
    return names.size();
  }

  /** A failure of {@code validator}, unlike one of {@code handler}, is reported with its line. */
  private void readRequests(
      ExportLineParser parser, Consumer<CellRequest> validator, Consumer<CellRequest> handler) {
    long lineNumber = 1;
    // The reader only splits the bytes into lines, so that a decoding error has its line number.
    try (BufferedReader reader = Files.newBufferedReader(file, StandardCharsets.ISO_8859_1)) {
      for (String line; (line = reader.readLine()) != null; lineNumber++) {
        // Some editors start a file with a byte order mark.
        String text = decodeLine(line, lineNumber).replaceFirst("^\uFEFF", "");
        if (text.isBlank()) {
          continue;
        }
        CellRequest request;
        try {
          request = buildRequest(parser.parseLine(text));
          validator.accept(request);
        } catch (RuntimeException failure) {
          throw new CommandException("line %d of %s".formatted(lineNumber, file), failure);
        }
        handler.accept(request);
      }
    } catch (IOException failure) {
      throw new CommandException("cannot read %s".formatted(file), failure);
    }
  }

  private String decodeLine(String latin1Line, long lineNumber) {
    ByteString bytes = ByteString.copyFrom(latin1Line, StandardCharsets.ISO_8859_1);
    if (!bytes.isValidUtf8()) {
      throw new CommandException(
          "line %d of %s is not UTF-8; save the file in that encoding".formatted(lineNumber, file));
    }
    return bytes.toStringUtf8();
  }

  private CellRequest buildRequest(ExportLineParser.ExportedCell cell) {
    checkArgument(!update || cell.version().isPresent(), "--update needs cell.version");
    // The export lacks the receipts that tell whether a message has taken effect.
    checkArgument(
        update || dropMessages || !cell.hasPendingMessages(),
        "the cell has pending messages, tasks or outcome handlers, which only 'restore' brings back; or pass --drop-messages");
    return CellRequest.newBuilder()
        .setType(cell.type())
        .setId(cell.id())
        .setRestore(true)
        .setCommand(true)
        .setIdempotencyKey(UUID.randomUUID().toString())
        .setPrecondition(
            Precondition.newBuilder()
                .setIfMatch(
                    VersionSet.newBuilder().addVersions(update ? cell.version().getAsLong() : 0)))
        .setArgument(cell.run())
        .build();
  }

  private void handleResponse(CellId cell, CellResponse response) {
    if (response.hasReply()) {
      if (ApplicationState.parseDifferenceCount(response.getReply().getBody()) > 0) {
        writtenCount++;
      } else {
        matchingCount++;
      }
      return;
    }
    failedCount++;
    String detail = response.getError().getDetail();
    if (response.getError().getKind() == ErrorKind.PRECONDITION_FAILED) {
      detail =
          update
              ? "The cell does not have the line's version"
              : "The cell exists with another state";
    }
    output.printResult(
        new FailedCell(cell.type(), cell.id(), response.getError().getCode(), detail),
        CellSelection.formatCellName(cell) + ": " + Output.escapeText(detail));
  }
}
