package io.cellfleet.bench.checkout;

import com.google.common.base.Splitter;
import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.charset.StandardCharsets;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.LongAdder;

/**
 * The provider that the example cart's task calls, on loopback. It applies each idempotency key
 * once, declines the token {@code declined}, and answers some charges that it has applied with 500.
 * Thread-safe.
 */
public final class MockPaymentProvider implements AutoCloseable {
  static final String DECLINED_TOKEN = "declined";

  private static final double ERROR_SHARE = 0.01;

  private final HttpServer server;
  private final Map<String, Set<String>> keysByCartId = new ConcurrentHashMap<>();
  private final LongAdder requestCount = new LongAdder();

  public MockPaymentProvider() throws IOException {
    // Nagle's algorithm would otherwise delay each response's body by 40 ms.
    System.setProperty("sun.net.httpserver.nodelay", "true");
    server = HttpServer.create(new InetSocketAddress(InetAddress.ofLiteral("127.0.0.1"), 0), 1_024);
    server.createContext("/", this::handleCharge);
    server.setExecutor(Thread::startVirtualThread);
    server.start();
  }

  /** Returns the flag that directs a node's example cart to this provider. */
  public String getNodeArgument() {
    return "--app-config=payment-url=http://127.0.0.1:%d/charges"
        .formatted(server.getAddress().getPort());
  }

  /**
   * Returns the distinct idempotency keys of the charges of a cart. Each is also a payment's id.
   */
  Set<String> getKeys(String cartId) {
    return keysByCartId.getOrDefault(cartId, Set.of());
  }

  long getRequestCount() {
    return requestCount.sum();
  }

  private void handleCharge(HttpExchange exchange) throws IOException {
    try (exchange) {
      // The benchmark's ids need no percent-encoding.
      Map<String, String> form =
          Splitter.on('&')
              .withKeyValueSeparator('=')
              .split(new String(exchange.getRequestBody().readAllBytes(), StandardCharsets.UTF_8));
      String key = exchange.getRequestHeaders().getFirst("Idempotency-Key");
      keysByCartId
          .computeIfAbsent(form.getOrDefault("cart", ""), _ -> ConcurrentHashMap.newKeySet())
          .add(key);
      requestCount.increment();
      int status = DECLINED_TOKEN.equals(form.get("token")) ? 402 : 200;
      byte[] body = key.getBytes(StandardCharsets.UTF_8);
      exchange.sendResponseHeaders(
          ThreadLocalRandom.current().nextDouble() < ERROR_SHARE ? 500 : status, body.length);
      exchange.getResponseBody().write(body);
    }
  }

  @Override
  public void close() {
    server.stop(0);
  }
}
