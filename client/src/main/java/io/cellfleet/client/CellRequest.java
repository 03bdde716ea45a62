package io.cellfleet.client;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.net.URLEncoder;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/** A command or query, encoded once and sent unchanged by every attempt. Immutable. */
public final class CellRequest {
  /** A request that a node answers without its event loop. */
  public static final CellRequest PING = new CellRequest("/v1/ping", new byte[0], null);

  static final String IF_MATCH = "If-Match";
  static final String IF_NONE_MATCH = "If-None-Match";

  static final String ROUTES_PATH = "/v1/routes";

  /** Returns the routes without nodes. */
  static final String FLEET_PATH = "/v1/cells/fleet";

  final String target;
  final byte[] body;

  /** Null for a query. */
  final @Nullable String idempotencyKey;

  /** Whether an earlier call, perhaps of another process, may have sent this command. */
  final boolean mayBeRepeat;

  /** Replaces {@link ClientOptions#attemptTimeout}, unless it is null. */
  final @Nullable Duration attemptTimeout;

  /** The precondition and the result format, which are the same in every attempt. */
  final Map<String, String> headers;

  private CellRequest(String target, byte[] body, @Nullable String idempotencyKey) {
    this(
        target,
        body,
        idempotencyKey,
        /* mayBeRepeat= */ false,
        /* attemptTimeout= */ null,
        Map.of());
  }

  private CellRequest(
      String target,
      byte[] body,
      @Nullable String idempotencyKey,
      boolean mayBeRepeat,
      @Nullable Duration attemptTimeout,
      Map<String, String> headers) {
    this.headers = headers;
    this.mayBeRepeat = mayBeRepeat;
    this.attemptTimeout = attemptTimeout;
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
    checkWellFormed("argument", json);
    return new CellRequest(formatPath(type, id, method), json.getBytes(UTF_8), idempotencyKey);
  }

  /** Creates a query. */
  public static CellRequest createQuery(
      String type, String id, String method, Map<String, String> parameters) {
    return createQuery(type, id, method, List.copyOf(parameters.entrySet()));
  }

  static CellRequest createQuery(
      String type, String id, String method, List<Map.Entry<String, String>> parameters) {
    var target = new StringBuilder(formatPath(type, id, method));
    char separator = '?';
    for (var parameter : parameters) {
      target.append(separator).append(encodeComponent("argument", parameter.getKey()));
      target.append('=').append(encodeComponent("argument", parameter.getValue()));
      separator = '&';
    }
    return new CellRequest(target.toString(), new byte[0], null);
  }

  /** Asks whether the node's fleet succeeds that of {@code previous}, if that table has an id. */
  static CellRequest createRoutesRequest(
      String path, RouteTable previous, Duration attemptTimeout) {
    String query =
        previous.fleetId().isEmpty()
            ? ""
            : "?previousFleetId=%s&previousLeaseVersion=%s"
                .formatted(
                    encodeComponent("fleetId", previous.fleetId()),
                    encodeComponent("leaseVersion", previous.leaseVersion()));
    return new CellRequest(
        path + query, new byte[0], null, /* mayBeRepeat= */ false, attemptTimeout, Map.of());
  }

  boolean isMethodCall() {
    return target.startsWith("/v1/cells/") && target.indexOf('/', "/v1/cells/".length()) >= 0;
  }

  CellRequest copyAsPossibleRepeat() {
    return new CellRequest(
        target, body, idempotencyKey, /* mayBeRepeat= */ true, attemptTimeout, headers);
  }

  CellRequest copyWithHeaders(Map<String, String> addedHeaders) {
    if (addedHeaders.isEmpty()) {
      return this;
    }
    var allHeaders = new HashMap<>(headers);
    allHeaders.putAll(addedHeaders);
    return new CellRequest(target, body, idempotencyKey, mayBeRepeat, attemptTimeout, allHeaders);
  }

  boolean hasPrecondition() {
    return headers.containsKey(IF_MATCH) || headers.containsKey(IF_NONE_MATCH);
  }

  private static String formatPath(String type, String id, String method) {
    return String.join(
        "/",
        "/v1/cells",
        encodeComponent("type", type),
        encodeComponent("id", id),
        encodeComponent("method", method));
  }

  private static String encodeComponent(String name, String text) {
    checkWellFormed(name, text);
    // URLEncoder writes a space as '+', which is a literal plus sign in a path.
    return URLEncoder.encode(text, UTF_8).replace("+", "%20");
  }

  /** UTF-8 encoders replace an unpaired surrogate with '?', which maps different texts to one. */
  private static void checkWellFormed(String name, String text) {
    for (int index = 0; index < text.length(); ) {
      int codePoint = text.codePointAt(index);
      if (codePoint >= Character.MIN_SURROGATE && codePoint <= Character.MAX_SURROGATE) {
        throw new IllegalArgumentException(
            "%s has the unpaired surrogate U+%04X, expected well-formed Unicode text"
                .formatted(name, codePoint));
      }
      index += Character.charCount(codePoint);
    }
  }
}
