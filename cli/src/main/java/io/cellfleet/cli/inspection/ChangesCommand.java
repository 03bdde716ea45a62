package io.cellfleet.cli.inspection;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.cellfleet.cli.CommandException;
import io.cellfleet.cli.operator.Output;
import io.cellfleet.core.operations.history.ChangeFeed;
import io.cellfleet.core.operations.history.FeedChange;
import io.cellfleet.core.operations.history.FeedPage;
import io.cellfleet.core.operations.history.FeedPosition;
import io.cellfleet.server.http.HistoryJson;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

@Command(
    name = "changes",
    description = {
      "Prints the change feed as JSON Lines: every committed change of the cells' state, in each cell's order.",
      "It reads only the bucket, and needs 'history set-retention'."
    })
public final class ChangesCommand implements Runnable {
  private static final Duration MAX_WAIT = Duration.ofSeconds(5);

  private enum Start {
    SNAPSHOT,
    NOW
  }

  @Spec private CommandSpec command;
  @Mixin private BucketOptions bucket;

  @Option(
      names = "--cursor-file",
      paramLabel = "FILE",
      description =
          "Continue from this file if it exists, and update it after each page. A run that is killed"
              + " can repeat its last page.")
  private @Nullable Path cursorFile;

  @Option(
      names = "--start",
      paramLabel = "snapshot|now",
      defaultValue = "snapshot",
      description =
          "Without a cursor: begin with the state of all cells, or only with new changes.")
  private Start start;

  @Option(names = "--type", paramLabel = "TYPE", description = "Only cells of this type.")
  private String type = "";

  @Option(
      names = "--id-prefix",
      paramLabel = "TEXT",
      description = "Only cells whose id starts with this.")
  private String idPrefix = "";

  @Option(
      names = "--follow",
      description = "Wait for further changes, instead of ending at the present.")
  private boolean follow;

  @Override
  public void run() {
    try (BucketConnection connection = bucket.openConnection()) {
      ChangeFeed feed =
          connection.callBucket((scope, store) ->
              completedFuture(new ChangeFeed(scope, store, ChangeFeed.MAX_PAGE_BYTES)));
      Supplier<FeedPage> nextPage = requestPage(connection, feed, readPosition());
      while (true) {
        FeedPage page = nextPage.get();
        boolean isLast = !follow && page.completeTime().isPresent();
        if (!isLast) {
          nextPage = requestPage(connection, feed, new FeedPosition.Cursor(page.cursor()));
        }
        if (!printChanges(page)) {
          return;
        }
        saveCursor(page.cursor());
        if (isLast) {
          return;
        }
      }
    } catch (IOException failure) {
      throw new CommandException("cannot use --cursor-file %s: %s".formatted(cursorFile, failure));
    }
  }

  private FeedPosition readPosition() throws IOException {
    if (cursorFile == null || Files.notExists(cursorFile)) {
      return start == Start.NOW
          ? new FeedPosition.Now(type, idPrefix)
          : new FeedPosition.Snapshot(type, idPrefix);
    }
    String cursor = Files.readString(cursorFile).strip();
    if (!ChangeFeed.hasFilter(cursor, type, idPrefix)) {
      throw new CommandException(
          "%s is from a run with another --type or --id-prefix".formatted(cursorFile));
    }
    return new FeedPosition.Cursor(cursor);
  }

  /** Starts to read a page, so that printing the previous one overlaps it. The result blocks. */
  private Supplier<FeedPage> requestPage(
      BucketConnection connection, ChangeFeed feed, FeedPosition position) {
    return connection.callBucket((_, _) -> {
      CompletableFuture<FeedPage> page = feed.readPage(position, follow ? MAX_WAIT : Duration.ZERO);
      Supplier<FeedPage> awaitPage = () -> connection.callBucket((_, _) -> page);
      return completedFuture(awaitPage);
    });
  }

  /** Returns false if stdout has been closed, so that the cursor must stay before the page. */
  private boolean printChanges(FeedPage page) {
    var lines = new StringBuilder();
    for (FeedChange change : page.changes()) {
      // Output escapes what is not ASCII, which the encoding of stdout may lack.
      String json = new String(HistoryJson.encodeChange(change), StandardCharsets.UTF_8);
      lines.append(Output.formatJson(StoredJson.parseValue(json))).append('\n');
    }
    return !command.commandLine().getOut().append(lines).checkError() && !System.out.checkError();
  }

  private void saveCursor(String cursor) throws IOException {
    if (cursorFile != null) {
      Path temporaryFile = cursorFile.resolveSibling(cursorFile.getFileName() + ".tmp");
      Files.writeString(
          temporaryFile,
          cursor + "\n",
          StandardOpenOption.CREATE,
          StandardOpenOption.TRUNCATE_EXISTING,
          StandardOpenOption.SYNC);
      Files.move(temporaryFile, cursorFile, StandardCopyOption.ATOMIC_MOVE);
    }
  }
}
