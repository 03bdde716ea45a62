package io.cellfleet.server.http;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.google.protobuf.ByteString;
import io.cellfleet.core.proto.CellReply;
import io.cellfleet.core.proto.ErrorKind;
import io.cellfleet.server.testing.RawHttpClient;
import io.cellfleet.server.testing.RawHttpClient.Response;
import io.cellfleet.server.testing.TestConfigs;
import io.netty.channel.epoll.Epoll;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

final class EventStreamTest extends EventStreamFixture {
  private static final int MAX_SUBSCRIPTIONS = 2;
  private static final String LARGE_RESULT = '"' + "x".repeat(200 << 10) + '"';

  @BeforeEach
  void startStreamServer() throws IOException {
    startServer(
        TestConfigs.HTTP_LIMITS,
        BearerToken.NONE,
        new BrowserApi.Settings(null, CorsPolicy.NONE, MAX_SUBSCRIPTIONS));
  }

  @Test
  void sendsResultsAndRejectionsUntilProblemClosesStream() throws IOException {
    RawHttpClient client = openStream(QUERY, ACCEPT_EVENTS);

    sendResult(17, "{\"available\":5}");
    Response head = client.readResponse();
    assertThat(head.status()).isEqualTo(200);
    assertThat(head.headers())
        .containsEntry("Content-Type", "text/event-stream")
        .containsEntry("Cache-Control", "no-store")
        .containsEntry("Connection", "close")
        .doesNotContainKey("Content-Length");
    assertThat(client.readEvent()).isEqualTo("id: 17\ndata: {\"available\":5}");
    assertThat(client.readEventBlock()).matches("retry: \\d{3,}");

    sendResult(
        CellReply.newBuilder()
            .setVersion(21)
            .setRejected(true)
            .setBody(ByteString.copyFromUtf8("{}")));
    assertThat(client.readEvent()).isEqualTo("id: 21\nevent: rejection\ndata: {}");

    sendFailure(ErrorKind.CELL_FAILED, "cell_exception");
    assertThat(client.readEvent())
        .matches("event: problem\nretry: \\d+\ndata: .*\"status\":500.*\"retryable\":false}");
    assertThat(client.isClosedByServer()).isTrue();
    awaitSubscriberCount(0);
  }

  @Test
  void countsOnlyTimeSinceArrivalTowardDeadlineOfFirstEvent() throws IOException {
    long startNanos = System.nanoTime();

    openStream(QUERY, ACCEPT_EVENTS);
    awaitSubscriberCount(1);

    // The arrival is an estimate, which can be early.
    assertThat(node.latestWaitedNanos)
        .isBetween(1L, System.nanoTime() - startNanos + SECONDS.toNanos(5));
  }

  @Test
  void keepsStatusOfPermanentErrorBeforeFirstEvent() throws IOException {
    RawHttpClient client = openStream(QUERY, ACCEPT_EVENTS);

    sendFailure(ErrorKind.INVALID_ARGUMENT, "not_subscribable");

    assertProblem(client.readResponse(), 400, "not_subscribable");
    assertProblem(
        fetchResponse("GET /v1/cells/cart/c1/no", "", ACCEPT_EVENTS), 404, "unknown_method");
    assertProblem(fetchResponse(QUERY, "{}", ACCEPT_EVENTS), 400, "invalid_argument");
  }

  @Test
  void sendsRetryableErrorBeforeFirstEventAsProblemEvent() throws IOException {
    RawHttpClient client = openStream(QUERY, ACCEPT_EVENTS);

    sendFailure(ErrorKind.UNAVAILABLE, "owner_unavailable");

    assertRefusal(client.readResponse(), "owner_unavailable");
  }

  @ParameterizedTest
  @ValueSource(strings = {"*/*", "application/json, text/event-stream"})
  void answersPlainQueryIfClientAcceptsJson(String accept) throws IOException {
    assertThat(fetchResponse(QUERY, "", "Accept: " + accept).headers())
        .containsEntry("Content-Type", "application/json");
  }

  @Test
  void refusesStreamAboveLimitUntilClientDisconnects() throws IOException {
    RawHttpClient first = openStream(QUERY, ACCEPT_EVENTS);
    openStream(QUERY, ACCEPT_EVENTS);

    assertRefusal(fetchResponse(QUERY, "", ACCEPT_EVENTS), "too_many_subscriptions");

    first.close();
    awaitSubscriberCount(1);
    openStream(QUERY, ACCEPT_EVENTS);
  }

  @Test
  void answersEarlierPipelinedRequestAndRunsNoLaterOne() throws IOException {
    String command = COMMAND + " HTTP/1.1\r\nHost: localhost\r\n\r\n";
    RawHttpClient client =
        openConnection()
            .sendText(
                command
                    + QUERY
                    + " HTTP/1.1\r\nHost: localhost\r\n"
                    + ACCEPT_EVENTS
                    + "\r\n\r\n"
                    + command);
    awaitSubscriberCount(1);
    sendResult(1, "1");

    assertThat(client.readResponse().headers()).containsEntry("Content-Type", "application/json");
    assertThat(client.readResponse().headers()).containsEntry("Content-Type", "text/event-stream");
    assertThat(client.readEvent()).isEqualTo("id: 1\ndata: 1");
    assertThat(node.clientRequests).filteredOn(request -> request.getCommand()).hasSize(1);
  }

  @Test
  void slowReaderSkipsResultsAndGetsTheLatest() throws IOException {
    RawHttpClient slow = openStream(QUERY, ACCEPT_EVENTS);
    RawHttpClient fast = openStream(QUERY, ACCEPT_EVENTS);
    sendResult(0, "0");
    slow.readResponse();
    fast.readResponse();
    fast.readEvent();

    for (int version = 1; version <= 200; version++) {
      sendResult(version, LARGE_RESULT);
      assertThat(fast.readEvent()).startsWith("id: " + version + "\n");
    }

    List<Integer> versions = new ArrayList<>();
    while (!versions.contains(200)) {
      versions.add(
          Integer.valueOf(slow.readEvent().lines().findFirst().orElseThrow().substring(4)));
    }
    assertThat(versions).isSorted().doesNotHaveDuplicates().hasSizeLessThan(200);
    if (Epoll.isAvailable()) {
      // The default limit of a send buffer, 4 MiB, has room for 20 results.
      assertThat(versions).hasSizeLessThan(10);
    }
  }

  @Test
  void stoppingNodeEndsItsStreamsAndRefusesNewOnes() throws IOException {
    RawHttpClient client = openStream(QUERY, ACCEPT_EVENTS);
    sendResult(1, "1");
    client.readResponse();
    client.readEvent();

    server.beginStop(/* awaitsNewConnections= */ false);
    streams.beginStop(Duration.ZERO, Duration.ofSeconds(2));

    assertThat(client.readEvent())
        .startsWith("event: problem\nretry: 1\n")
        .contains("node_stopping");
    assertThat(client.readEventBlock()).matches("retry: \\d{3,}");
    assertThat(client.isClosedByServer()).isTrue();
    assertRefusal(fetchResponse(QUERY, "", ACCEPT_EVENTS), "node_stopping");
  }

  @ParameterizedTest
  @CsvSource({"0, 2, 0", "4000, 0, 0", "4000, 2, 4000", "4000, 59, 1000"})
  void spreadsReconnectionsOverMoreTimeForFewerPeers(
      int streamCount, int peerCount, long expectedMillis) {
    assertThat(EventStreams.computeSpread(streamCount, peerCount)).hasMillis(expectedMillis);
  }

  @Test
  void stalledReaderDoesNotPreventStopAndLeavesNoMemoryReserved() throws IOException {
    RawHttpClient stalled = openStream(QUERY, ACCEPT_EVENTS);
    for (int version = 1; version <= 200; version++) {
      sendResult(version, LARGE_RESULT);
    }
    stalled.readResponse();

    assertThat(stopServer()).succeedsWithin(Duration.ofMinutes(1));

    awaitSubscriberCount(0);
    await().atMost(Duration.ofMinutes(1)).until(() -> streams.memory.getReservedBytes() == 0);
  }

  private static void assertRefusal(Response response, String code) {
    assertThat(response.status()).isEqualTo(200);
    assertThat(response.headers()).containsEntry("Content-Type", "text/event-stream");
    assertThat(response.body())
        .matches(
            "event: problem\nretry: \\d+\ndata: .*\""
                + code
                + "\".*\"retryable\":true}\n\n"
                + (code.equals("node_stopping") ? "retry: \\d{3,}\n\n" : ""));
  }
}
