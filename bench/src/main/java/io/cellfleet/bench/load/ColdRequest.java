package io.cellfleet.bench.load;

import io.cellfleet.bench.history.Json;
import java.net.InetSocketAddress;
import java.net.URI;
import java.net.http.HttpRequest;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/**
 * A request to a cart that gets no other command, so that its response is known.
 *
 * @param expected the result of {@code getItem} after the request
 */
record ColdRequest(Kind kind, String id, String idempotencyKey, ObjectNode expected) {
  private static final String SKU = DormantCart.formatSku(0);

  enum Kind {
    DORMANT_READ,
    DORMANT_WRITE,
    NEW_CELL,
    DELETION,
    /** A repeat of the command whose idempotency key was seeded. */
    LATE_REPEAT
  }

  /** Returns the request of {@code kind} to the cart with {@code index}. */
  static ColdRequest create(Kind kind, int index) {
    DormantCart cart = DormantCart.create(index);
    String id = kind == Kind.NEW_CELL ? "new-" + index : cart.formatId();
    ObjectNode item = Json.createObject().put("sku", SKU);
    return new ColdRequest(
        kind,
        id,
        kind == Kind.LATE_REPEAT ? cart.formatSeededKey() : "cold-" + id,
        switch (kind) {
          case DORMANT_READ, DORMANT_WRITE, LATE_REPEAT ->
              item.put("quantity", cart.getQuantity() + (kind == Kind.DORMANT_WRITE ? 1L : 0L))
                  .put("note", cart.createNote(0));
          case NEW_CELL -> item.put("quantity", 1L);
          case DELETION -> item.put("quantity", 0L);
        });
  }

  /** Returns the query that verifies the effect of this request. */
  ColdRequest toReadBack() {
    return new ColdRequest(Kind.DORMANT_READ, id, idempotencyKey, expected);
  }

  boolean isExpected(int status, String body) {
    if (status != (kind == Kind.LATE_REPEAT ? 410 : 200)) {
      return false;
    }
    JsonNode json = Json.MAPPER.readTree(body);
    return switch (kind) {
      case DORMANT_READ -> json.equals(expected);
      case DORMANT_WRITE, NEW_CELL -> json.path("quantity").equals(expected.path("quantity"));
      case DELETION -> true;
      case LATE_REPEAT -> json.path("applied").asBoolean(false);
    };
  }

  HttpRequest.Builder toHttpRequest(InetSocketAddress endpoint) {
    String method =
        switch (kind) {
          case DORMANT_READ -> "getItem?sku=" + SKU;
          case DORMANT_WRITE, NEW_CELL, LATE_REPEAT -> DormantCart.COMMAND_METHOD;
          case DELETION -> "deleteCart";
        };
    HttpRequest.Builder builder =
        HttpRequest.newBuilder(
            URI.create(
                "http://%s:%d/v1/cells/%s/%s/%s"
                    .formatted(
                        endpoint.getHostString(),
                        endpoint.getPort(),
                        DormantCart.TYPE,
                        id,
                        method)));
    String token = System.getenv().getOrDefault("CELLFLEET_API_TOKEN", "").strip();
    if (!token.isEmpty()) {
      builder.header("Authorization", "Bearer " + token);
    }
    if (kind != Kind.DORMANT_READ) {
      builder
          .header("Idempotency-Key", idempotencyKey)
          .POST(
              HttpRequest.BodyPublishers.ofString(
                  kind == Kind.DELETION ? "{}" : DormantCart.COMMAND_ARGUMENT));
    }
    return builder;
  }
}
