package io.cellfleet.server.http;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import io.cellfleet.server.eventloop.Listener;
import io.cellfleet.server.testing.RawHttpClient;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelOption;
import io.netty.channel.socket.ChannelInputShutdownEvent;
import io.netty.channel.socket.DuplexChannel;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Injects several reads within one task, so that they precede the {@link RefusalBatch}. */
final class UndecodedRefusalTest extends HttpServerFixture {
  private static final String REQUEST = COMMAND + " HTTP/1.1\r\nContent-Length: 2\r\n\r\n{}";

  private RawHttpClient client;
  private Channel channel;
  private HttpConnection connection;

  @BeforeEach
  void connectClient() throws Exception {
    startServer(HttpLimits.DEFAULT, BearerToken.NONE);
    var accepted = new CompletableFuture<Channel>();
    var listener =
        new Listener(
            loop,
            server.pauseDetector,
            RawHttpClient.ANY_PORT,
            socket -> {
              socket.config().setOption(ChannelOption.SO_SNDBUF, 16 << 10);
              connection = new HttpConnection(server, (DuplexChannel) socket);
              socket.pipeline().addLast(new RequestDecoder(connection), connection);
              accepted.complete(socket);
            });
    client = new RawHttpClient(listener.getAddress());
    channel = accepted.get();
    node.sheddingLoad = true;
  }

  @AfterEach
  void closeClient() throws IOException {
    client.close();
  }

  @Test
  void sendsDeferredRefusalBeforeLaterResponse() throws IOException {
    runOnLoop(() -> {
      injectInput(REQUEST);
      assertThat(connection.isIdle()).isFalse();
      injectInput("GET /other HTTP/1.1\r\n\r\n");
    });

    assertProblem(client.readResponse(), 429, "overloaded");
    assertProblem(client.readResponse(), 404, "unknown_route");
    node.sheddingLoad = false;
    assertThat(client.sendRequest(COMMAND, "next").readResponse().body()).isEqualTo("next");
    assertThat(node.clientRequests).hasSize(1);
  }

  @Test
  void sendsDeferredRefusalBeforeEndingOutput() throws IOException {
    runOnLoop(() -> {
      injectInput(REQUEST);
      channel.pipeline().fireUserEventTriggered(ChannelInputShutdownEvent.INSTANCE);
    });

    assertProblem(client.readResponse(), 429, "overloaded");
    assertThat(client.isClosedByServer()).isTrue();
  }

  @Test
  void decodesInputThatContinuesEarlierRequest() throws IOException {
    runOnLoop(() -> {
      injectInput("GET /other HTTP/1.1\r\nComment: ");
      injectInput(REQUEST);
      injectInput("GET /other HTTP/1.1\r\nContent-Length: " + REQUEST.length() + "\r\n\r\n");
      injectInput(REQUEST);
      injectInput("GET /other HTTP/1.1\r\n");
      injectInput(REQUEST);
    });

    assertProblem(client.readResponse(), 404, "unknown_route");
    assertProblem(client.readResponse(), 404, "unknown_route");
    assertProblem(client.readResponse(), 400, "malformed_request");
  }

  @Test
  void queuesRefusalThatFullSocketDoesNotTake() throws Exception {
    int requestCount = 0;
    do {
      runOnLoop(() -> injectInput(REQUEST));
      requestCount++;
    } while (CompletableFuture.supplyAsync(connection::isIdle, loop).get());

    for (int index = 0; index < requestCount; index++) {
      assertProblem(client.readResponse(), 429, "overloaded");
    }
    assertProblem(client.sendRequest("GET /other", "").readResponse(), 404, "unknown_route");
  }

  @Test
  void sendsBatchInOrderOfCpuWhenFullOrAfterPass() {
    var tasks = new ArrayDeque<Runnable>();
    var batch = new RefusalBatch(tasks::add);
    List<Integer> sentCpus = new ArrayList<>();

    for (int index = 0; index <= RefusalBatch.MAX_SIZE; index++) {
      int cpu = index % 3;
      batch.addRefusal(cpu, () -> sentCpus.add(cpu));
    }

    assertThat(sentCpus).hasSize(RefusalBatch.MAX_SIZE).isSorted();
    tasks.forEach(Runnable::run);
    assertThat(sentCpus).hasSize(RefusalBatch.MAX_SIZE + 1);
  }

  private void runOnLoop(Runnable task) {
    CompletableFuture.runAsync(task, loop).join();
  }

  private void injectInput(String text) {
    channel.pipeline().fireChannelRead(Unpooled.copiedBuffer(text, ISO_8859_1));
  }
}
