package io.cellfleet.bench.coordination;

import static com.google.common.base.Preconditions.checkArgument;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNullElse;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import io.cellfleet.bench.fleet.Polling;
import io.cellfleet.bench.history.Event;
import io.cellfleet.bench.history.EventType;
import io.cellfleet.bench.history.HistoryWriter;
import io.cellfleet.bench.history.Json;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.URI;
import java.security.MessageDigest;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;

/**
 * Partition 0's HTTP server, from which the other generators get node events and step boundaries.
 *
 * <p>Invariant: it depends on no node and no store, and a failed generator delays the others only
 * until a timeout. Thread-safe.
 */
public final class Coordinator implements Barrier {
  private static final Duration PHASE_TIMEOUT = Duration.ofMinutes(30);
  private static final Set<EventType> SHARED_EVENT_TYPES =
      Set.of(
          EventType.PARTITIONS_STARTED,
          EventType.STEP_STARTED,
          EventType.STEP_ENDED,
          EventType.READY,
          EventType.UNREADY,
          EventType.UNREACHABLE,
          EventType.UNRESPONSIVE,
          EventType.INCARNATION);

  private record FollowerState(Phase phase, long pollUs) {}

  private final HistoryWriter history;
  private final String settings;
  private final String token;
  private final Consumer<String> progress;
  private final HttpServer server;

  private final Map<Integer, FollowerState> followers = new ConcurrentHashMap<>();
  private volatile Phase phase = Phase.CONNECTED;

  /** Starts listening. A follower must present {@code token} unless it is empty. */
  public Coordinator(
      URI url,
      String token,
      int partitionCount,
      String settings,
      HistoryWriter history,
      Consumer<String> progress)
      throws IOException {
    this.history = history;
    this.settings = settings;
    this.token = token;
    this.progress = progress;
    for (int index = 1; index < partitionCount; index++) {
      followers.put(index, new FollowerState(Phase.CONNECTED, history.getTimeUs()));
    }
    // A machine's own name often resolves to loopback, where other machines cannot connect.
    boolean isLoopback = url.getHost().matches("localhost|127\\.[\\d.]+|\\[::1]");
    checkArgument(
        isLoopback || !token.isEmpty(), "coordinator=%s needs CELLFLEET_ADMIN_TOKEN", url);
    try {
      server =
          HttpServer.create(
              isLoopback
                  ? new InetSocketAddress(url.getHost(), url.getPort())
                  : new InetSocketAddress(url.getPort()),
              2 * partitionCount);
    } catch (IOException e) {
      throw new IOException("Cannot listen on coordinator=" + url, e);
    }

    server.createContext(Poll.PATH, this::handleExchange);
    server.setExecutor(Thread::startVirtualThread);
    server.start();
  }

  private void handleExchange(HttpExchange exchange) throws IOException {
    try (exchange) {
      String authorization =
          requireNonNullElse(exchange.getRequestHeaders().getFirst("Authorization"), "");
      if (!token.isEmpty()
          && !MessageDigest.isEqual(
              authorization.getBytes(UTF_8), ("Bearer " + token).getBytes(UTF_8))) {
        sendResponse(exchange, 403, "CELLFLEET_ADMIN_TOKEN differs from that of partition 0");
        return;
      }
      Poll poll = Json.MAPPER.readValue(exchange.getRequestBody(), Poll.class);
      if (!settings.equals(poll.settings())) {
        sendResponse(
            exchange,
            409,
            "Partition %d has the settings '%s', expected '%s'"
                .formatted(poll.partitionIndex(), poll.settings(), settings));
        return;
      }
      followers.put(poll.partitionIndex(), new FollowerState(poll.phase(), history.getTimeUs()));
      sendResponse(exchange, 200, Json.MAPPER.writeValueAsString(createResponse(poll)));
    }
  }

  private Poll.Response createResponse(Poll poll) {
    // The phase is read first, so that a follower has all events that preceded it.
    Phase currentPhase = phase;
    List<Event> events = history.getEvents(poll.nextEventIndex());
    return new Poll.Response(
        history.getTimeUs(),
        currentPhase,
        events.stream().filter(event -> SHARED_EVENT_TYPES.contains(event.type())).toList(),
        poll.nextEventIndex() + events.size());
  }

  private static void sendResponse(HttpExchange exchange, int status, String body)
      throws IOException {
    byte[] bytes = body.getBytes(UTF_8);
    exchange.sendResponseHeaders(status, bytes.length);
    exchange.getResponseBody().write(bytes);
  }

  @Override
  public void waitForPartitions(Phase nextPhase) throws InterruptedException {
    Polling.waitUntil(
        "all partitions have reached phase=" + nextPhase,
        PHASE_TIMEOUT,
        () -> {
          followers.forEach((index, state) -> {
            if (state.phase() != Phase.CLOSED
                && history.getElapsedTime(state.pollUs()).compareTo(Poll.FAILURE_TIMEOUT) > 0
                && followers.remove(index, state)) {
              progress.accept("Partition %d does not poll; continuing without it".formatted(index));
            }
          });
          return followers.values().stream()
              .allMatch(state -> state.phase().compareTo(nextPhase) >= 0);
        });
    if (nextPhase == Phase.LOAD_STARTED) {
      history.recordEvent(EventType.PARTITIONS_STARTED, "");
    }
    phase = nextPhase;
  }

  /** Serves node events until the other generators have finished their read-back. */
  @Override
  public void close() {
    phase = Phase.CLOSED;
    try {
      waitForPartitions(Phase.CLOSED);
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
    } catch (IllegalStateException e) {
      progress.accept(e.toString());
    } finally {
      server.stop(1);
    }
  }
}
