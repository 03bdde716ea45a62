package io.cellfleet.server.http;

import static io.netty.handler.codec.http.HttpResponseStatus.OK;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.google.protobuf.ByteString;
import io.cellfleet.core.operations.history.FeedChange;
import io.cellfleet.core.operations.history.FeedPage;
import io.cellfleet.core.operations.history.FeedPosition;
import io.cellfleet.core.spi.memory.MemoryPool;
import io.cellfleet.core.storage.state.ApplicationState;
import io.cellfleet.executor.StateBuilder;
import io.cellfleet.server.testing.RawHttpClient;
import io.cellfleet.server.testing.TestConfigs;
import io.netty.buffer.Unpooled;
import io.netty.handler.codec.http.FullHttpResponse;
import io.netty.handler.codec.http.HttpUtil;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.time.Instant;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class HistoryEndpointTest extends HttpServerFixture {
  private static final FeedChange CHANGE =
      new FeedChange("cart", "alice", 1, Instant.EPOCH, /* reset= */ true, ByteString.EMPTY);

  private final HistoryEndpoint endpoint = new HistoryEndpoint(node, loop, resultBudget);

  @Test
  void refusesPageWhileUnsentResponsesFillResultBudget() {
    List<MemoryPool.Reservation> unsentPages =
        Stream.generate(() -> resultBudget.forceReserve(16 << 20)).limit(8).toList();

    assertThat(encodePage(/* changeCount= */ 10_000)).isEqualTo(429);
    assertThat(encodePage(/* changeCount= */ 0)).isEqualTo(200);

    unsentPages.forEach(MemoryPool.Reservation::close);
    assertThat(encodePage(/* changeCount= */ 10_000)).isEqualTo(200);
    assertThat(resultBudget.getReservedBytes()).isZero();
  }

  @Test
  void streamsLargePageAndThenAnswersPipelinedRequest() throws IOException {
    FeedChange change = createChange(/* entryCount= */ 100_000, /* valueBytes= */ 0);
    FeedChange largeValues = createChange(/* entryCount= */ 3, /* valueBytes= */ 600_000);
    List<FeedChange> changes = List.of(CHANGE, change, largeValues);
    servePage(new FeedPage("cursor", changes, Optional.empty()));

    RawHttpClient client = openConnection().sendRequest("GET /", "").sendRequest("GET /", "");

    String expected =
        changes.stream()
            .map(item -> new String(HistoryJson.encodeChange(item), UTF_8))
            .collect(joining(",", "{\"cursor\":\"cursor\",\"changes\":[", "]}"));
    assertThat(client.readResponse().body()).isEqualTo(expected);
    assertThat(client.readResponse().parseJson().at("/changes/1/entries")).hasSize(100_000);
    await().until(() -> resultBudget.getReservedBytes() == 0);
  }

  @Test
  void namesKeyTypeOfMapEntries() {
    var state = new StateBuilder();
    state.addMapEntry("lines", 1L, ByteString.copyFromUtf8("2"));
    state.addMapEntry("lines", "1", ByteString.copyFromUtf8("3"));
    state.addValue("lines", ByteString.copyFromUtf8("4"));
    ByteString run = ApplicationState.extractRun(state.buildState());
    var change = new FeedChange("cart", "a", 1, Instant.EPOCH, /* reset= */ false, run);

    assertThat(new String(HistoryJson.encodeChange(change), UTF_8))
        .contains(
            "\"key\":\"1\",\"keyType\":\"long\",\"value\":2",
            "\"key\":\"1\",\"keyType\":\"string\",\"value\":3",
            "\"key\":null,\"value\":4");
  }

  @Test
  void holdsNoJsonOfLargePageAndReleasesItWhenClientLeaves() throws IOException {
    FeedChange change = createChange(/* entryCount= */ 500_000, /* valueBytes= */ 0);
    var page = new FeedPage("cursor", List.of(change), Optional.empty());
    FullHttpResponse response = loop.submit(() -> endpoint.encodePage(page)).join();
    assertThat(response.content().readableBytes()).isZero();
    assertThat(HttpUtil.getContentLength(response)).isGreaterThan(2 * page.countBytes());
    response.release();
    assertThat(resultBudget.getReservedBytes()).isZero();

    servePage(page);
    RawHttpClient client = openConnection().sendRequest("GET /", "");
    await().until(client::hasUnreadInput);
    client.close();

    await().until(() -> resultBudget.getReservedBytes() == 0);
  }

  @Test
  void repeatedRequestGetsPageWhoseReadOutlastedItsPredecessor() {
    var slowRead = new CompletableFuture<FullHttpResponse>();
    assertThat(awaitPage("first", slowRead)).isEqualTo(503);
    assertThat(awaitPage("first", new CompletableFuture<>())).isEqualTo(503);

    loop.execute(() -> slowRead.complete(Responses.createJson(OK, Unpooled.buffer(0))));

    assertThat(awaitPage("second", new CompletableFuture<>())).isEqualTo(503);
    assertThat(awaitPage("first", new CompletableFuture<>())).isEqualTo(200);
    assertThat(awaitPage("first", new CompletableFuture<>())).isEqualTo(503);
  }

  /** Returns the status of a request for {@code cursor}, which may start {@code read}. */
  private int awaitPage(String cursor, CompletableFuture<FullHttpResponse> read) {
    return loop.submit(() ->
            endpoint.awaitPage(new FeedPosition.Cursor(cursor), () -> read, Duration.ofMillis(10)))
        .join()
        .status()
        .code();
  }

  private void servePage(FeedPage page) throws IOException {
    startServer(TestConfigs.HTTP_LIMITS, _ -> (Route.Endpoint) _ -> endpoint.encodePage(page));
  }

  /** Returns a change of a map of strings. */
  private static FeedChange createChange(int entryCount, int valueBytes) {
    byte[] value = ("\"" + "x".repeat(valueBytes) + "\"").getBytes(UTF_8);
    ByteBuffer run = ByteBuffer.allocate(entryCount * (32 + valueBytes));
    for (int index = 0; index < entryCount; index++) {
      byte[] key = "m\0s%06d".formatted(index).getBytes(UTF_8);
      run.putInt(key.length).putInt(value.length).put(key).put(value);
    }
    return new FeedChange(
        "cart", "bob", 1, Instant.EPOCH, /* reset= */ true, ByteString.copyFrom(run.flip()));
  }

  /** Returns the status of the response. */
  private int encodePage(int changeCount) {
    var page = new FeedPage("cursor", Collections.nCopies(changeCount, CHANGE), Optional.empty());
    FullHttpResponse response = loop.submit(() -> endpoint.encodePage(page)).join();
    response.release();
    return response.status().code();
  }
}
