package io.cellfleet.examples;

import io.cellfleet.api.TaskContext;
import java.io.IOException;
import java.net.URI;
import java.net.URLEncoder;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.charset.StandardCharsets;
import java.util.Optional;

/**
 * The client of a payment provider, which applies each {@code Idempotency-Key} once. Unless the
 * configuration value {@code payment-url} is set, it is a mock that declines only the token {@code
 * declined}.
 */
final class PaymentProvider {
  private static final String DECLINED_TOKEN = "declined";

  /** Creates the client's threads only if a provider is configured. */
  private static final class Http {
    static final HttpClient CLIENT =
        HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build();
  }

  private PaymentProvider() {}

  /** Returns the id of the payment, or nothing if the provider has declined it. */
  static Optional<String> createCharge(String orderId, String paymentToken, TaskContext task)
      throws IOException, InterruptedException {
    Optional<String> url = task.findConfig("payment-url");
    if (url.isEmpty()) {
      return paymentToken.equals(DECLINED_TOKEN)
          ? Optional.empty()
          : Optional.of("mock-" + task.getIdempotencyKey());
    }
    String form =
        "cart=%s&order=%s&token=%s"
            .formatted(
                encodeValue(task.getCellId()), encodeValue(orderId), encodeValue(paymentToken));
    HttpResponse<String> response =
        Http.CLIENT.send(
            HttpRequest.newBuilder(URI.create(url.get()))
                .header("Idempotency-Key", task.getIdempotencyKey())
                .header("Content-Type", "application/x-www-form-urlencoded")
                .POST(HttpRequest.BodyPublishers.ofString(form))
                .build(),
            HttpResponse.BodyHandlers.ofString());
    return switch (response.statusCode()) {
      case 200 -> Optional.of(response.body());
      case 402 -> Optional.empty();
      default -> throw new IOException("The provider answered status=" + response.statusCode());
    };
  }

  private static String encodeValue(String value) {
    return URLEncoder.encode(value, StandardCharsets.UTF_8);
  }
}
