package io.cellfleet.server.http;

import static org.awaitility.Awaitility.await;

import com.google.protobuf.ByteString;
import io.cellfleet.core.cell.subscription.Subscriber;
import io.cellfleet.core.proto.CellError;
import io.cellfleet.core.proto.CellReply;
import io.cellfleet.core.proto.ErrorKind;
import io.cellfleet.server.testing.FakeNode;
import io.cellfleet.server.testing.RawHttpClient;
import java.io.IOException;
import java.time.Duration;
import java.util.function.Consumer;

/** The cell API with everything that browsers use. A test sends the events of subscriptions. */
abstract class EventStreamFixture extends HttpServerFixture {
  static final String QUERY = "GET /v1/cells/cart/c1/get?sku=tea";
  static final String ACCEPT_EVENTS = "Accept: text/event-stream";

  EventStreams streams;

  void startServer(HttpLimits limits, BearerToken token, BrowserApi.Settings settings)
      throws IOException {
    streams = node.createStreams(settings.maxSubscriptions());
    startServer(
        limits,
        new BrowserApi(
            node.createCellApi(loop, token, FakeNode.APPLICATION, streams), token, settings));
  }

  /** Returns once the node has the subscription. */
  RawHttpClient openStream(String methodAndTarget, String... headers) throws IOException {
    int previousCount = node.subscribers.size();
    RawHttpClient client = openConnection().sendRequest(methodAndTarget, "", headers);
    awaitSubscriberCount(previousCount + 1);
    return client;
  }

  void awaitSubscriberCount(int expectedCount) {
    await()
        .pollDelay(Duration.ZERO)
        .pollInterval(Duration.ofMillis(2))
        .atMost(Duration.ofMinutes(1))
        .until(() -> node.subscribers.size() == expectedCount);
  }

  void sendResult(long version, String body) {
    sendResult(CellReply.newBuilder().setVersion(version).setBody(ByteString.copyFromUtf8(body)));
  }

  void sendResult(CellReply.Builder builder) {
    CellReply result = builder.build();
    sendToSubscribers(subscriber -> subscriber.acceptResult(result));
  }

  void sendFailure(ErrorKind kind, String code) {
    CellError error =
        CellError.newBuilder().setKind(kind).setCode(code).setDetail("secret").build();
    sendToSubscribers(subscriber -> subscriber.acceptFailure(error));
  }

  private void sendToSubscribers(Consumer<Subscriber> event) {
    loop.execute(() -> node.subscribers.forEach(event));
  }
}
