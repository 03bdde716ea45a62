package io.cellfleet.server.http;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.assertj.core.api.Assertions.assertThat;

import io.cellfleet.core.base.trace.Stage;
import io.cellfleet.core.base.trace.StageDurations;
import io.cellfleet.server.testing.FakeNode;
import io.cellfleet.server.testing.RawHttpClient;
import io.cellfleet.server.testing.RawHttpClient.Response;
import java.io.IOException;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class RequestTracingTest extends HttpServerFixture {
  private static final String TRACE_ID = "4bf92f3577b34da6a3ce929d0e0e4736";

  @ParameterizedTest
  @CsvSource({
    "00-TRACE-00f067aa0ba902b7-01, true",
    "01-TRACE-00f067aa0ba902b7-00, true",
    "01-TRACE-00f067aa0ba902b7-00-later-field, true",
    "00-TRACE-00f067aa0ba902b7-01-later-field, false",
    "01-TRACE-00f067aa0ba902b7-010, false",
    "ff-TRACE-00f067aa0ba902b7-01, false",
    "00-TRACE-0000000000000000-01, false",
    "00-TRACE-00F067AA0BA902B7-01, false",
    "00-00000000000000000000000000000000-00f067aa0ba902b7-01, false",
    "TRACE, false",
  })
  void passesOnTraceIdOnlyOfValidHeader(String header, boolean isValid) throws IOException {
    Response response =
        fetchResponse(COMMAND, "{}", "Traceparent: " + header.replace("TRACE", TRACE_ID));

    assertThat(response.status()).isEqualTo(200);
    assertThat(node.clientRequests.element().getTraceId()).isEqualTo(isValid ? TRACE_ID : "");
  }

  @Test
  void returnsStagesOfSlowRequest() throws IOException {
    var durations = new StageDurations();
    durations.addNanos(Stage.STORE, Duration.ofMinutes(1).toNanos());
    node.clientHandler =
        request ->
            completedFuture(
                FakeNode.createReply(request.getArgument()).toBuilder()
                    .setStages(durations.encodeStages())
                    .build());

    assertThat(fetchResponse(COMMAND, "{}").headers())
        .containsEntry("Server-Timing", "total;dur=60000.0, store;dur=60000.0;median=0.0");
  }

  @Test
  void answersPingWhileEventLoopIsBlocked() throws IOException {
    RawHttpClient client = openConnection();
    assertThat(client.sendRequest("GET /v1/ping", "").readResponse().status()).isEqualTo(200);
    var unblocked = new CompletableFuture<Void>();
    loop.execute(unblocked::join);
    try {
      assertThat(client.sendRequest("GET /v1/ping", "").readResponse().body()).isEqualTo("{}");
    } finally {
      unblocked.complete(null);
    }
  }
}
