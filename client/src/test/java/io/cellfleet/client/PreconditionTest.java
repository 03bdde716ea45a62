package io.cellfleet.client;

import static io.cellfleet.client.FakeNode.Response.createProblem;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.sun.net.httpserver.Headers;
import java.io.IOException;
import java.time.Duration;
import java.util.Map;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(60)
class PreconditionTest {
  @AutoClose private final FakeNode node = new FakeNode();
  @AutoClose private final FleetClient client = FleetClient.builder(node.getUrl()).build();

  private final CellReference cart = client.getCell("cart", "alice");

  PreconditionTest() throws IOException {}

  @Test
  void sendsExpectedVersionWithEveryAttempt() {
    node.setResponses(createProblem(503, "owner_unavailable"), FakeNode.Response.OK);

    cart.withExpectedVersion(6).sendCommand("addItem", Map.of(), Void.class, "order-17");
    cart.withExpectedVersion(6).sendQuery("listItems", Void.class);

    assertThat(node.requests)
        .hasSizeGreaterThanOrEqualTo(3)
        .allMatch(request -> "\"6\"".equals(request.headers().getFirst("If-Match")));
  }

  @Test
  void replacesPreconditionAndLeavesOriginalReferenceUnconditional() {
    cart.withExpectedVersion(6).withExpectedAbsence().sendCommand("addItem", Map.of(), Void.class);
    Headers conditional = node.requests.getLast().headers();
    cart.sendCommand("addItem", Map.of(), Void.class);

    assertThat(conditional.getFirst("If-None-Match")).isEqualTo("*");
    assertThat(conditional.getFirst("If-Match")).isNull();
    assertThat(node.requests.getLast().headers().getFirst("If-None-Match")).isNull();
  }

  @Test
  void sendsNoConditionalCommandUntilFleetIsFinalized() {
    node.isFinalized = false;

    var reply = cart.withExpectedVersion(6).sendCommandAsync("addItem", Map.of(), Void.class);

    await()
        .atMost(Duration.ofSeconds(20))
        .until(
            () -> reply.isDone() || node.routeRequestCount.get() >= SeedSampler.SAMPLE_COUNT + 2);
    assertThat(node.requests).isEmpty();
    node.isFinalized = true;
    assertThat(reply).succeedsWithin(Duration.ofSeconds(30));
  }
}
