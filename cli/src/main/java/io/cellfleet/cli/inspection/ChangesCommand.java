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
import java.time.Instant;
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

  /** The wait for a change while the history has yet to reach the command's start. */
  private static final Duration CATCH_UP_WAIT = Duration.ofSeconds(1);

  /** The history counts as stalled beyond this lag, which exceeds the recovery of a failed node. */
  private static final Duration MAX_LAG = Duration.ofSeconds(30);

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

  @Mixin private CellFilterOptions filter;

  @Option(
      names = "--follow",
      description = "Wait for further changes, instead of ending at the present.")
  private boolean follow;

  /** The {@code completeTime} of the latest stall that {@code --follow} has reported. */
  private @Nullable Instant reportedStallTime;

  @Override
  public void run() {
    filter.checkTypesExist(bucket);
    try (BucketConnection connection = bucket.openConnection()) {
      ChangeFeed feed =
          connection.callBucket((scope, store) ->
              completedFuture(new ChangeFeed(scope, store, ChangeFeed.MAX_PAGE_BYTES)));
      // The response gives the feed's bucket the store's date.
      var _ = connection.callBucket((_, _) -> feed.readStatus());
      Instant startTime = getStoreTime(connection, feed);
      Supplier<FeedPage> nextPage = requestPage(connection, feed, readPosition());
      while (true) {
        Instant requestTime = getStoreTime(connection, feed);
        FeedPage page = nextPage.get();
        boolean isLast = !follow && page.completeTime().filter(startTime::isBefore).isPresent();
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
        page.completeTime().ifPresent(completeTime -> checkLag(completeTime, requestTime));
      }
    } catch (IOException failure) {
      throw new CommandException("cannot use --cursor-file %s: %s".formatted(cursorFile, failure));
    }
  }

  /** Returns the date of the store's latest response to {@code feed}. */
  private static Instant getStoreTime(BucketConnection connection, ChangeFeed feed) {
    return Instant.ofEpochSecond(
        connection.callBucket((_, _) -> completedFuture(feed.bucket().getDateSeconds())));
  }

  /** Fails if the history is stalled. With {@code --follow}, reports each stall once instead. */
  private void checkLag(Instant completeTime, Instant storeTime) {
    Duration lag = Duration.between(completeTime, storeTime);
    if (lag.compareTo(MAX_LAG) <= 0 || completeTime.equals(reportedStallTime)) {
      return;
    }
    String message =
        ("the history is stalled at %s, %d s ago, so later changes are missing. Start a node if"
                + " none is running, or see 'The change feed is stalled or damaged' in the runbook")
            .formatted(completeTime, lag.toSeconds());
    if (!follow) {
      throw new CommandException(message);
    }
    command.commandLine().getErr().println("Warning: " + message);
    reportedStallTime = completeTime;
  }

  private FeedPosition readPosition() throws IOException {
    String type = filter.getTypes().size() == 1 ? filter.getTypes().first() : "";
    String idPrefix = filter.getIdPrefix();
    if (cursorFile == null || Files.notExists(cursorFile)) {
      return start == Start.NOW
          ? new FeedPosition.Now(type, idPrefix)
          : new FeedPosition.Snapshot(type, idPrefix);
    }
    String content = Files.readString(cursorFile).strip();
    String cursor = content.split("\\s", 2)[0];
    if (!ChangeFeed.hasFilter(cursor, type, idPrefix) || !content.equals(formatCursor(cursor))) {
      throw new CommandException(
          "%s is from a run with another --type or --id-prefix".formatted(cursorFile));
    }
    return new FeedPosition.Cursor(cursor);
  }

  /** A cursor holds at most one type. Several are filtered here, and follow it in its file. */
  private String formatCursor(String cursor) {
    return filter.getTypes().size() > 1
        ? cursor + " " + String.join(",", filter.getTypes())
        : cursor;
  }

  /** Starts to read a page, so that printing the previous one overlaps it. The result blocks. */
  private Supplier<FeedPage> requestPage(
      BucketConnection connection, ChangeFeed feed, FeedPosition position) {
    return connection.callBucket((_, _) -> {
      CompletableFuture<FeedPage> page = feed.readPage(position, follow ? MAX_WAIT : CATCH_UP_WAIT);
      Supplier<FeedPage> awaitPage = () -> connection.callBucket((_, _) -> page);
      return completedFuture(awaitPage);
    });
  }

  /** Returns false if stdout has been closed, so that the cursor must stay before the page. */
  private boolean printChanges(FeedPage page) {
    var lines = new StringBuilder();
    for (FeedChange change : page.changes()) {
      if (!filter.matchesType(change.type())) {
        continue;
      }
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
          formatCursor(cursor) + "\n",
          StandardOpenOption.CREATE,
          StandardOpenOption.TRUNCATE_EXISTING,
          StandardOpenOption.SYNC);
      Files.move(temporaryFile, cursorFile, StandardCopyOption.ATOMIC_MOVE);
    }
  }
}
