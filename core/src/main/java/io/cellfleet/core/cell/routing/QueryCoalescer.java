package io.cellfleet.core.cell.routing;

import io.cellfleet.core.base.async.Counters;
import io.cellfleet.core.base.async.TaskScope;
import io.cellfleet.core.cell.execution.RequestDeadline;
import io.cellfleet.core.proto.CellRequest;
import io.cellfleet.core.proto.CellResponse;
import io.cellfleet.core.spi.CellExecutor;
import io.cellfleet.core.spi.Scheduler;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Routes identical queries that reach this node within a few milliseconds as one, so that the owner
 * of a hot cell serves each entry node a few hundred times per second at most.
 *
 * <p>Invariant: a query shares only a request that is routed after its own arrival. That request's
 * linearization point then lies between the query's arrival and its response. A request that is
 * already in flight may have read the cell before a write that the query must see.
 *
 * <p>Not thread-safe. The node's event loop owns each instance.
 */
final class QueryCoalescer {
  /**
   * The time between two requests of a group, for each one in flight. A latency of 50 ms thus has a
   * request every 5 ms, and a pause of 300 ms leaves 35 requests to release.
   */
  private static final Duration SPACING_PER_REQUEST = Duration.ofNanos(500_000);

  private static final int RECENT_CELL_COUNT = 256;

  /** Routes a request to its owner. */
  @FunctionalInterface
  interface Sender {
    CompletableFuture<ClientResponse> sendRequest(ClientRequest request, long waitedNanos);
  }

  /** {@code socketNanos} is when the query reached this node's socket. */
  private record WaitingQuery(
      ClientRequest request, long socketNanos, CompletableFuture<ClientResponse> response) {}

  /** The queries with one key. It has waiting ones only while it has a request in flight. */
  private static final class Group {
    final CellRequest key;
    List<WaitingQuery> waiting = new ArrayList<>(1);
    Scheduler.@Nullable Timer sendTimer;
    int inFlightCount;
    long sendNanos;

    Group(CellRequest key) {
      this.key = key;
    }
  }

  private final TaskScope scope;
  private final Sender sender;
  private final CellExecutor executor;
  private final Counters counters;
  private final Map<CellRequest, Group> groups = new LinkedHashMap<>();

  /** A direct-mapped set of the queried cells' hashes, which spares other queries the lookup. */
  private final long[] recentCellHashes = new long[RECENT_CELL_COUNT];

  QueryCoalescer(TaskScope scope, Sender sender, CellExecutor executor, Counters counters) {
    this.scope = scope;
    this.sender = sender;
    this.executor = executor;
    this.counters = counters;
  }

  /** Routes a command or a query that reached this node's socket {@code waitedNanos} ago. */
  CompletableFuture<ClientResponse> routeClientRequest(ClientRequest request, long waitedNanos) {
    if (!isShareable(request, waitedNanos) || !recordQueriedCell(request.cellHash())) {
      return sender.sendRequest(request, waitedNanos);
    }
    Group group = groups.computeIfAbsent(computeKey(request.request()), Group::new);
    long nowNanos = scope.readNanos();
    var query = new WaitingQuery(request, nowNanos - waitedNanos, new CompletableFuture<>());
    group.waiting.add(query);
    long delayNanos =
        group.sendNanos + group.inFlightCount * SPACING_PER_REQUEST.toNanos() - nowNanos;
    if (group.inFlightCount == 0 || delayNanos <= 0) {
      sendWaitingQueries(group);
    } else if (group.sendTimer == null) {
      group.sendTimer =
          scope.schedule(Duration.ofNanos(delayNanos), () -> sendWaitingQueries(group));
    }
    return query.response();
  }

  /** Answers the queries that the router does not have yet, because the incarnation has ended. */
  void failWaitingQueries(CellResponse error) {
    for (Group group : List.copyOf(groups.values())) {
      takeWaitingQueries(group)
          .forEach(query -> query.response().complete(ClientResponse.of(error)));
    }
  }

  /** A batch has the deadline of its oldest query, so one that has waited long stays separate. */
  private static boolean isShareable(ClientRequest request, long waitedNanos) {
    return !request.request().getCommand()
        && request.maxDeadlineDateSeconds() == Long.MAX_VALUE
        && waitedNanos < RequestDeadline.QUEUE_TIMEOUT.toNanos();
  }

  /** Returns whether the cell was queried recently. */
  private boolean recordQueriedCell(long cellHash) {
    int index = Math.floorMod(cellHash, RECENT_CELL_COUNT);
    boolean isRecent = recentCellHashes[index] == cellHash;
    recentCellHashes[index] = cellHash;
    return isRecent;
  }

  /**
   * Every field counts except the trace id, which a proxy may add to each request and which only
   * labels log lines. A sampled request also has a trace parent, so it is not shared.
   */
  private static CellRequest computeKey(CellRequest query) {
    return query.getTraceId().isEmpty() ? query : query.toBuilder().clearTraceId().build();
  }

  private static List<WaitingQuery> takeWaitingQueries(Group group) {
    if (group.sendTimer != null) {
      group.sendTimer.cancel();
      group.sendTimer = null;
    }
    List<WaitingQuery> batch = group.waiting;
    group.waiting = new ArrayList<>(1);
    return batch;
  }

  private void sendWaitingQueries(Group group) {
    List<WaitingQuery> batch = takeWaitingQueries(group);
    group.inFlightCount++;
    group.sendNanos = scope.readNanos();
    long waitedNanos = 0;
    for (WaitingQuery query : batch) {
      waitedNanos = Math.max(waitedNanos, group.sendNanos - query.socketNanos());
    }
    scope.spawn(
        sender
            .sendRequest(batch.getFirst().request(), waitedNanos)
            .thenAccept(response -> finishBatch(group, batch, response)));
  }

  private void finishBatch(Group group, List<WaitingQuery> batch, ClientResponse response) {
    if (--group.inFlightCount == 0) {
      if (group.waiting.isEmpty()) {
        groups.remove(group.key);
      } else {
        sendWaitingQueries(group);
      }
    }
    batch.getFirst().response().complete(response);
    for (int index = 1; index < batch.size(); index++) {
      shareResponse(batch.get(index), response);
    }
  }

  /** Each connection copies the body, so a query without memory for that runs by itself. */
  private void shareResponse(WaitingQuery query, ClientResponse response) {
    if (executor.tryRetainReplay(
        response.outcome().getReply().getBody().size(), query.response())) {
      counters.increment(Counters.Event.QUERIES_COALESCED);
      query.response().complete(response);
    } else {
      scope.spawn(
          sender
              .sendRequest(query.request(), scope.readNanos() - query.socketNanos())
              .thenAccept(query.response()::complete));
    }
  }
}
