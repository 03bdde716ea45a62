package io.cellfleet.bench.feed;

import static com.google.common.base.Preconditions.checkState;

import com.google.common.util.concurrent.Uninterruptibles;
import io.cellfleet.bench.fleet.Fleet;
import io.cellfleet.bench.history.HistoryWriter;
import io.cellfleet.bench.history.Json;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.Set;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import tools.jackson.databind.JsonNode;

/** Reads the change feed from any ready node into a {@link FeedChecker}, on a thread of its own. */
public final class FeedFollower implements AutoCloseable {
  private static final Duration REQUEST_TIMEOUT = Duration.ofSeconds(40);

  /** Exceeds the wait of one second, after which a node answers even without a change. */
  private static final Duration HEDGE_DELAY = Duration.ofMillis(1_500);

  private static final Duration RETRY_DELAY = Duration.ofMillis(100);
  private static final Duration CATCH_UP_TIMEOUT = Duration.ofMinutes(3);

  /** The feed's times are accurate to this. */
  private static final Duration TIME_MARGIN = Duration.ofSeconds(2);

  private record NodeResponse(int status, String body) {}

  private static final NodeResponse NO_RESPONSE = new NodeResponse(503, "");

  private final Fleet fleet;
  private final HistoryWriter history;
  private final FeedChecker checker;
  private final String token;
  private final HttpClient http =
      HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build();
  private final Thread thread =
      Thread.ofPlatform().name("feed").daemon().unstarted(this::followFeed);
  private volatile Instant completeTime = Instant.MIN;
  private volatile String failure = "";

  public FeedFollower(Fleet fleet, HistoryWriter history, FeedChecker checker, String token) {
    this.fleet = fleet;
    this.history = history;
    this.checker = checker;
    this.token = token;
  }

  /** Turns history on, and returns once the feed follows the present. */
  public void startFeed(Path logFile) throws IOException, InterruptedException {
    fleet.getStore().enableHistory(logFile);
    thread.start();
    waitForPresent();
  }

  /** Returns once the checker has every change so far, and gets no further one. */
  public void finishFeed() throws InterruptedException {
    waitForPresent();
    thread.interrupt();
    thread.join();
  }

  @Override
  public void close() {
    thread.interrupt();
    http.shutdownNow();
    Uninterruptibles.joinUninterruptibly(thread);
  }

  private void waitForPresent() throws InterruptedException {
    Instant time = Instant.now().plus(TIME_MARGIN);
    while (completeTime.isBefore(time)) {
      checkState(failure.isEmpty(), "The change feed failed: %s", failure);
      checkState(
          Instant.now().isBefore(time.plus(CATCH_UP_TIMEOUT)),
          "The change feed has not reached %s within %s",
          time,
          CATCH_UP_TIMEOUT);
      Thread.sleep(RETRY_DELAY);
    }
  }

  private void followFeed() {
    try {
      String query = "start=now";
      while (true) {
        JsonNode page = fetchPage(query);
        long arrivalUs = history.getTimeUs();
        page.path("changes").forEach(change -> checker.addChange(change, arrivalUs));
        if (page.has("completeTime")) {
          completeTime = Instant.parse(page.path("completeTime").asString());
        }
        query = "cursor=" + page.path("cursor").asString();
      }
    } catch (InterruptedException | RuntimeException end) {
      failure = end.toString();
    }
  }

  /** A page can be read twice, so a slow request is hedged, and the first page is used. */
  private JsonNode fetchPage(String query) throws InterruptedException {
    BlockingQueue<NodeResponse> responses = new LinkedBlockingQueue<>();
    Set<InetSocketAddress> pendingEndpoints = ConcurrentHashMap.newKeySet();
    while (true) {
      InetSocketAddress endpoint = fleet.selectReadyEndpoint();
      Duration timeout = RETRY_DELAY;
      if (endpoint != null && pendingEndpoints.add(endpoint)) {
        timeout = HEDGE_DELAY;
        var _ =
            http.sendAsync(buildRequest(endpoint, query), HttpResponse.BodyHandlers.ofString())
                .whenComplete((response, _) -> {
                  pendingEndpoints.remove(endpoint);
                  responses.add(
                      response == null
                          ? NO_RESPONSE
                          : new NodeResponse(response.statusCode(), response.body()));
                });
      }
      NodeResponse response = responses.poll(timeout.toMillis(), TimeUnit.MILLISECONDS);
      if (response != null) {
        int status = response.status();
        if (status == 200) {
          return Json.MAPPER.readTree(response.body());
        }
        checkState(status == 429 || status == 503, "GET /v1/changes returned status=%s", status);
        Thread.sleep(RETRY_DELAY);
      }
    }
  }

  private HttpRequest buildRequest(InetSocketAddress endpoint, String query) {
    HttpRequest.Builder request =
        HttpRequest.newBuilder(
                URI.create(
                    "http://%s:%d/v1/changes?wait=1&%s"
                        .formatted(endpoint.getHostString(), endpoint.getPort(), query)))
            .timeout(REQUEST_TIMEOUT);
    if (!token.isEmpty()) {
      request.header("Authorization", "Bearer " + token);
    }
    return request.build();
  }
}
