package io.cellfleet.client;

import static org.assertj.core.api.Assertions.assertThat;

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
}
