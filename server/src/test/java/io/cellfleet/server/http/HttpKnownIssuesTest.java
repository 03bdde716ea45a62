package io.cellfleet.server.http;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.cellfleet.server.testing.TestConfigs;
import java.io.IOException;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** The entries of docs/known-issues.md about the budgets of a listener. */
final class HttpKnownIssuesTest extends HttpServerFixture {
  private static final int MAX_REQUEST_COUNT = 8;
  private static final Duration LONG = Duration.ofMinutes(5);

  @Test
  @ExpectedToFail(
      value = "KI-58: The limit of requests in progress has no share per tenant",
      withExceptions = AssertionError.class)
  void servesTenantWhileRequestsOfAnotherWaitForTheirReplies() throws IOException {
    HttpLimits defaults = TestConfigs.HTTP_LIMITS;
    startServer(
        new HttpLimits(
            defaults.maxBodyBytes(),
            MAX_REQUEST_COUNT,
            defaults.maxBytesInProgress(),
            LONG,
            LONG,
            LONG,
            LONG,
            defaults.connections()),
        BearerToken.NONE);
    var defaultHandler = node.clientHandler;
    node.clientHandler =
        request ->
            request.getId().startsWith("shop::")
                ? new CompletableFuture<>()
                : defaultHandler.apply(request);
    for (int index = 0; index < MAX_REQUEST_COUNT; index++) {
      openConnection().sendRequest("POST /v1/cells/cart/shop::%d/add".formatted(index), "");
    }
    await().atMost(LONG).until(() -> node.clientRequests.size() == MAX_REQUEST_COUNT);

    assertThat(fetchResponse("POST /v1/cells/cart/other::a/add", "").status()).isEqualTo(200);
  }
}
