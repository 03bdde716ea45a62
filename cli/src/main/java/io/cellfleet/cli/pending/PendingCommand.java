package io.cellfleet.cli.pending;

import com.google.common.base.Splitter;
import com.google.common.escape.Escaper;
import com.google.common.net.UrlEscapers;
import io.cellfleet.cli.CommandException;
import io.cellfleet.cli.TextTable;
import io.cellfleet.cli.operator.AdminClient;
import io.cellfleet.cli.operator.FleetOptions;
import io.cellfleet.cli.operator.FleetReader;
import io.cellfleet.cli.operator.Output;
import java.net.http.HttpResponse;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

@Command(
    name = "pending",
    description = "Lists or discards the messages, tasks and outcome handlers that keep failing.",
    subcommands = {PendingCommand.ListCommand.class, PendingCommand.DiscardCommand.class})
public final class PendingCommand {
  private static final String PATH = "/v1/pending";

  private PendingCommand() {}

  @Command(
      name = "list",
      description =
          "Lists the pending work whose latest attempt has failed, up to 1,000 entries per node.")
  static final class ListCommand implements Runnable {
    @Mixin private FleetOptions options;
    @Mixin private Output output;

    @Override
    public void run() {
      JsonNode result =
          AdminClient.parseResult(options.createClient().sendRequest("GET", PATH), "entries");
      var table = new TextTable("CELL", "SEQUENCE", "KIND", "METHOD", "ATTEMPTS", "LAST ERROR");
      for (JsonNode entry : result.path("entries")) {
        String receiver =
            entry.has("receiverId") ? " of " + entry.path("receiverId").asString() : "";
        table.addRow(
            Output.escapeText(entry.path("type").asString() + "/" + entry.path("id").asString()),
            entry.path("sequence").asLong(),
            entry.path("kind").asString(),
            Output.escapeText(entry.path("method").asString() + receiver),
            entry.path("attemptCount").asLong(),
            Output.escapeText(entry.path("lastError").asString()));
      }
      output.printResult(
          result,
          result.path("entries").isEmpty() ? "No pending work is failing." : table.toString());
      if (!result.path("unreachableNodes").isEmpty()) {
        throw new CommandException(
            "the list lacks the entries of the unreachable nodes "
                + result.path("unreachableNodes"));
      }
    }
  }

  @Command(
      name = "discard",
      description = {
        "Ends the retries of one message, task or outcome handler.",
        "The handler of a discarded call or task gets the code 'discarded'. A discarded handler never runs, and its client gets 410."
      })
  static final class DiscardCommand implements Runnable {
    /** A node holds each request for over 6 s. */
    private static final int MAX_REQUEST_COUNT = 5;

    @Spec private CommandSpec command;

    @Parameters(
        index = "0",
        paramLabel = "TYPE/ID",
        description = "The cell, as 'pending list' shows it.")
    private String cell;

    @Parameters(index = "1", paramLabel = "SEQUENCE", description = "The entry's sequence number.")
    private long sequence;

    @Mixin private FleetOptions options;
    @Mixin private Output output;

    @Override
    public void run() {
      List<String> parts = Splitter.on('/').limit(2).splitToList(cell);
      if (parts.size() < 2) {
        throw new ParameterException(
            command.commandLine(), "the cell is '%s', expected TYPE/ID".formatted(cell));
      }
      Escaper escaper = UrlEscapers.urlPathSegmentEscaper();
      String path =
          "%s/%s/%s/%d"
              .formatted(
                  PATH,
                  escaper.escape(parts.getFirst()),
                  escaper.escape(parts.getLast()),
                  sequence);
      output.printResult(
          sendDiscard(options.createClient(), path), "Discarded entry %d.".formatted(sequence));
    }

    /** Repeats the request while the receiver of a discarded message has not confirmed that. */
    private static JsonNode sendDiscard(FleetReader reader, String path) {
      for (int requestCount = 1; ; requestCount++) {
        HttpResponse<String> response = reader.sendRequest("DELETE", path);
        JsonNode problem = AdminClient.parseBody(response);
        String code = problem.path("code").asString("");
        if (code.equals("not_pending")) {
          if (requestCount == 1) {
            throw new CommandException(problem.path("detail").asString());
          }
          return JsonMapper.shared().createObjectNode().put("discarded", true);
        }
        if (!code.equals("discard_pending") || requestCount == MAX_REQUEST_COUNT) {
          return AdminClient.parseResult(response, "discarded");
        }
      }
    }
  }
}
