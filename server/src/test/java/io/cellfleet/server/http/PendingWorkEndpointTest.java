package io.cellfleet.server.http;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.cellfleet.core.proto.CellReply;
import io.cellfleet.core.proto.CellResponse;
import io.cellfleet.core.spi.Scheduler;
import io.cellfleet.core.storage.state.PendingWork;
import io.cellfleet.server.testing.FakeNode;
import io.netty.handler.codec.http.FullHttpResponse;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;

class PendingWorkEndpointTest {
  private final FakeNode node = new FakeNode();
  private final Queue<Runnable> timers = new ArrayDeque<>();
  private ByteString replyBody = PendingWork.AWAITS_RECEIPT;

  @Test
  void reportsMessageAsDiscardedOnlyOnceItsReceiverHasReceipt() {
    CompletableFuture<FullHttpResponse> response = startDiscard();
    timers.remove().run();
    assertThat(response).isNotDone();

    replyBody = ByteString.EMPTY;
    timers.remove().run();

    assertThat(response.resultNow().content().toString(UTF_8)).isEqualTo("{\"discarded\":true}");
  }

  @Test
  void reportsDiscardThatReceiverDoesNotConfirm() {
    CompletableFuture<FullHttpResponse> response = startDiscard();
    while (!timers.isEmpty()) {
      timers.remove().run();
    }

    assertThat(response.resultNow().status().code()).isEqualTo(504);
    assertThat(response.resultNow().content().toString(UTF_8)).contains("discard_pending");
  }

  private CompletableFuture<FullHttpResponse> startDiscard() {
    node.clientHandler =
        _ ->
            completedFuture(
                CellResponse.newBuilder()
                    .setReply(CellReply.newBuilder().setBody(replyBody))
                    .build());
    var scheduler =
        new Scheduler() {
          @Override
          public Timer schedule(Duration delay, Runnable task) {
            timers.add(task);
            return () -> timers.remove(task);
          }

          @Override
          public <T> CompletableFuture<T> compute(Supplier<T> work) {
            return completedFuture(work.get());
          }
        };
    return PendingWorkEndpoint.discardEntry(
        node, scheduler, PendingWorkEndpoint.parseDiscard("/v1/pending/account/sender/1"));
  }
}
