package io.cellfleet.cli.operator;

import com.google.common.base.Suppliers;
import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.Parser;
import io.cellfleet.cli.CommandException;
import io.cellfleet.cli.ErrorReporter;
import io.cellfleet.core.proto.RestoreRecord;
import java.io.IOException;
import java.net.ConnectException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import javax.net.ssl.SSLHandshakeException;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JacksonException;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;
import tools.jackson.databind.node.MissingNode;

/**
 * A blocking client of one node's admin API. Every failure is a {@link CommandException} that names
 * the URL. Thread-safe.
 */
public final class AdminClient {
  /** Whether the next node may be drained, and if not, why. */
  public record RolloutGate(boolean open, List<String> reasons, List<String> regressions) {}

  /** The bucket's record of rollouts. If it is absent, {@code etag} is empty. */
  public record RolloutObject(String etag, JsonNode document) {}

  public static final String RESTORE_STATUS_PATH = "/v1/restore/status";

  private static final Supplier<HttpClient> DEFAULT_HTTP_CLIENT =
      Suppliers.memoize(HttpClient::newHttpClient);

  private final HttpClient httpClient;
  private final URI baseUrl;
  private final @Nullable String token;
  private final Duration timeout;

  public AdminClient(URI baseUrl, @Nullable String token, Duration timeout) {
    this(DEFAULT_HTTP_CLIENT.get(), baseUrl, token, timeout);
  }

  AdminClient(HttpClient httpClient, URI baseUrl, @Nullable String token, Duration timeout) {
    this.httpClient = httpClient;
    this.baseUrl = baseUrl;
    this.token = token;
    this.timeout = timeout;
  }

  /** Returns false also when the node is unreachable. */
  public boolean isReady() {
    try {
      return sendRequest("GET", "/readyz").statusCode() == 200;
    } catch (CommandException _) {
      return false;
    }
  }

  /** The probe trusts the same certificates as this client. */
  PortProbe createPortProbe() {
    return new PortProbe(httpClient);
  }

  FleetView getFleet() {
    return JsonMapper.shared()
        .treeToValue(parseResult(sendRequest("GET", "/v1/fleet"), "nodes"), FleetView.class);
  }

  /** Returns the default instance for a node of 0.3.0, whose fleet has no restore with locks. */
  RestoreRecord getRestoreRecord() {
    HttpResponse<String> response = sendRequest("GET", RESTORE_STATUS_PATH);
    return response.statusCode() == 404
        ? RestoreRecord.getDefaultInstance()
        : parseMessage(parseResult(response, "record").path("record"), RestoreRecord.parser());
  }

  RolloutObject getRolloutObject() {
    return parseRolloutObject(sendRequest("GET", "/v1/fleet/rollout"));
  }

  /** Writes if the object still has the ETag of {@code update}, and returns it as it then is. */
  RolloutObject putRolloutObject(RolloutObject update) {
    String body = JsonMapper.shared().writeValueAsString(update);
    return parseRolloutObject(
        sendRequest(
            "PUT",
            "/v1/rollout",
            Map.of("Content-Type", "application/json"),
            HttpRequest.BodyPublishers.ofString(body)));
  }

  private static RolloutObject parseRolloutObject(HttpResponse<String> response) {
    JsonNode body = parseResult(response, "etag");
    return new RolloutObject(body.path("etag").asString(), body.path("document"));
  }

  ClusterVersionView finalizeClusterVersion() {
    return JsonMapper.shared()
        .treeToValue(
            parseResult(sendRequest("POST", "/v1/cluster-version/finalize"), "finalized"),
            ClusterVersionView.class);
  }

  /** Waits until the node owns no shard, and returns its report. */
  public JsonNode drainNode() {
    return parseResult(sendRequest("POST", "/v1/node/drain"), "nodeId");
  }

  /** {@code parameters} is empty, or further query parameters that each start with an ampersand. */
  RolloutGate getRolloutGate(int maxUnavailable, boolean allowStarting, String parameters) {
    HttpResponse<String> response =
        sendRequest(
            "GET",
            "/v1/fleet/rollout-gate?maxUnavailable="
                + maxUnavailable
                + (allowStarting ? "&allowStarting=true" : "")
                + parameters);
    if (allowStarting && response.statusCode() == 400) {
      // A node of 0.3.0 does not have the parameter.
      return getRolloutGate(maxUnavailable, /* allowStarting= */ false, parameters);
    }
    JsonNode reasons = parseBody(response).path("reasons");
    boolean open = response.statusCode() == 200;
    if (!open && reasons.isEmpty()) {
      throw createResponseException(response);
    }
    return new RolloutGate(
        open,
        reasons.valueStream().map(JsonNode::asString).toList(),
        parseBody(response).path("regressions").valueStream().map(JsonNode::asString).toList());
  }

  private HttpResponse<String> sendRequest(String method, String path) {
    return sendRequest(method, path, Map.of(), HttpRequest.BodyPublishers.noBody());
  }

  public HttpResponse<String> sendRequest(
      String method, String path, Map<String, String> headers, HttpRequest.BodyPublisher body) {
    URI url = URI.create(baseUrl + path);
    HttpRequest.Builder request =
        HttpRequest.newBuilder(url)
            .method(method, body)
            .version(HttpClient.Version.HTTP_1_1)
            .timeout(timeout);
    headers.forEach(request::header);
    if (token != null) {
      request.header("Authorization", "Bearer " + token.strip());
    }
    try {
      return httpClient.send(request.build(), HttpResponse.BodyHandlers.ofString());
    } catch (ConnectException _) {
      throw new CommandException("cannot connect to " + baseUrl);
    } catch (SSLHandshakeException failure) {
      throw new CommandException(
          "the TLS handshake with %s failed (for a private CA, set --ca-certificate)"
              .formatted(baseUrl),
          failure);
    } catch (IOException failure) {
      throw new CommandException(
          "%s %s failed: %s".formatted(method, url, ErrorReporter.describeFailure(failure)),
          failure);
    } catch (InterruptedException failure) {
      Thread.currentThread().interrupt();
      throw new CommandException("%s %s was interrupted".formatted(method, url), failure);
    }
  }

  public static JsonNode parseResult(HttpResponse<String> response, String requiredMember) {
    JsonNode body = parseBody(response);
    if (response.statusCode() != 200 || !body.has(requiredMember)) {
      throw createResponseException(response);
    }
    return body;
  }

  /** Decodes a member of a response that holds a Protocol Buffers message in Base64. */
  public static <T> T parseMessage(JsonNode member, Parser<T> parser) {
    try {
      return parser.parseFrom(member.binaryValue());
    } catch (InvalidProtocolBufferException | JacksonException failure) {
      throw new CommandException("the node's response is malformed", failure);
    }
  }

  public static JsonNode parseBody(HttpResponse<String> response) {
    try {
      return JsonMapper.shared().readTree(response.body());
    } catch (JacksonException _) {
      return MissingNode.getInstance();
    }
  }

  private static CommandException createResponseException(HttpResponse<String> response) {
    String explanation =
        switch (response.statusCode()) {
          case 401 -> "set CELLFLEET_ADMIN_TOKEN to the node's admin token";
          case 200, 404 -> "this is not the --admin-listen address of a node";
          default -> parseBody(response).path("detail").asString("the response has no detail");
        };
    return new CommandException(
        "%s %s returned %d: %s"
            .formatted(
                response.request().method(), response.uri(), response.statusCode(), explanation));
  }
}
