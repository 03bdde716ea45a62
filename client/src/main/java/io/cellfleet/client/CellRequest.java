package io.cellfleet.client;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.net.URLEncoder;
import java.util.Map;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/** A command or query, encoded once and sent unchanged by every attempt. Immutable. */
public final class CellRequest {
  /** A request that a node answers without its event loop. */
  public static final CellRequest PING = new CellRequest("/v1/ping", new byte[0], null);

  static final CellRequest ROUTES = new CellRequest("/v1/routes", new byte[0], null);

  final String target;
  final byte[] body;

  /** Null for a query. */
  final @Nullable String idempotencyKey;

  private CellRequest(String target, byte[] body, @Nullable String idempotencyKey) {
    this.target = target;
    this.body = body;
    this.idempotencyKey = idempotencyKey;
  }

  /** Creates a command with a random idempotency key. */
  public static CellRequest createCommand(String type, String id, String method, String json) {
    return createCommand(type, id, method, json, UUID.randomUUID().toString());
  }

  /** Creates a command that takes effect at most once for {@code idempotencyKey}. */
  public static CellRequest createCommand(
      String type, String id, String method, String json, String idempotencyKey) {
    if (idempotencyKey.isEmpty() || !idempotencyKey.chars().allMatch(c -> c > ' ' && c <= '~')) {
      throw new IllegalArgumentException(
          "idempotencyKey='%s' must consist of visible ASCII characters".formatted(idempotencyKey));
    }
    return new CellRequest(formatPath(type, id, method), json.getBytes(UTF_8), idempotencyKey);
  }

  /** Creates a query. */
  public static CellRequest createQuery(
      String type, String id, String method, Map<String, String> parameters) {
    var target = new StringBuilder(formatPath(type, id, method));
    char separator = '?';
    for (var parameter : parameters.entrySet()) {
      target.append(separator).append(encodeComponent(parameter.getKey()));
      target.append('=').append(encodeComponent(parameter.getValue()));
      separator = '&';
    }
    return new CellRequest(target.toString(), new byte[0], null);
  }

  private static String formatPath(String type, String id, String method) {
    return String.join(
        "/", "/v1/cells", encodeComponent(type), encodeComponent(id), encodeComponent(method));
  }

  private static String encodeComponent(String text) {
    // URLEncoder writes a space as '+', which is a literal plus sign in a path.
    return URLEncoder.encode(text, UTF_8).replace("+", "%20");
  }
}
