package io.cellfleet.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sun.net.httpserver.HttpServer;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.Map;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;

class ProxyPageTest {
  @Test
  void retriesCommandAfterSuccessStatusWithoutCellVersion() throws Exception {
    var requestCount = new AtomicInteger();
    HttpServer proxy =
        HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    proxy.createContext(
        "/v1/cells/",
        exchange -> {
          if (exchange.getRequestMethod().equals("POST") && requestCount.incrementAndGet() > 2) {
            exchange.getResponseHeaders().add("Cell-Version", "1");
          }
          exchange.sendResponseHeaders(200, 2);
          exchange.getResponseBody().write(new byte[] {'{', '}'});
          exchange.close();
        });
    proxy.start();
    try (FleetClient client =
        FleetClient.builder("http://127.0.0.1:" + proxy.getAddress().getPort())
            .routeToOwner(false)
            .build()) {
      assertThat(
              client
                  .getCell("counter", "a")
                  .sendCommand("increment", Map.of(), Map.class)
                  .version())
          .isEqualTo(1);
    } finally {
      proxy.stop(0);
    }
  }

  @Test
  void retriesSubscriptionAfterPageOfServerAtFormerAddressOfNode() throws Exception {
    try (var seed = new FakeNode();
        var former = new FakeNode();
        FleetClient client = FleetClient.builder(seed.getUrl()).build()) {
      seed.setRoutes(former.formatRoute("a", "s"));
      former.setRoutes(former.formatRoute("a", "s"));
      FakeNode.sendQueriesUntil(client, () -> !former.requests.isEmpty());
      seed.setResponses(FakeNode.Response.createProblem(400, "answer_of_node"));
      former.replaceWithWebServer(new FakeNode.Response(404, "<h1>Not Found</h1>"));

      try (var subscription =
          client.getCell("counter", "a").subscribeToQuery("getTotal", Map.of(), Map.class)) {
        assertThatThrownBy(subscription::awaitEvent).hasMessageContaining("answer_of_node");
      }
    }
  }
}
