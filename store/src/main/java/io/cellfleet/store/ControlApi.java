package io.cellfleet.store;

import static com.google.common.base.Preconditions.checkArgument;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.CharMatcher;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufInputStream;
import io.netty.handler.codec.http.FullHttpResponse;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.QueryStringDecoder;
import java.io.InputStream;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import tools.jackson.core.JacksonException;
import tools.jackson.databind.DeserializationFeature;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.exc.UnrecognizedPropertyException;
import tools.jackson.databind.json.JsonMapper;
import tools.jackson.databind.node.ObjectNode;

/** Serves the routes under {@code /_control/}, which no injected fault affects. Thread-safe. */
final class ControlApi {
  static final String PATH_PREFIX = "/_control/";
  static final String TOKENS_PATH = PATH_PREFIX + "tokens";

  private static final JsonMapper JSON =
      JsonMapper.builder().enable(DeserializationFeature.FAIL_ON_UNKNOWN_PROPERTIES).build();

  private record Problem(int status, String title, String detail) {}

  private final FaultInjector faultInjector;
  private final StoreStatistics statistics;

  ControlApi(FaultInjector faultInjector, StoreStatistics statistics) {
    this.faultInjector = faultInjector;
    this.statistics = statistics;
  }

  FullHttpResponse handleRequest(ReceivedRequest request) {
    String path =
        CharMatcher.is('/')
            .trimTrailingFrom(new QueryStringDecoder(request.head().uri()).rawPath());
    String route = request.head().method() + " " + path;
    return switch (route) {
      case "GET /_control/stats" -> createJsonResponse(statistics.createSnapshot());
      case "GET /_control/faults" -> createJsonResponse(faultInjector.getGlobalSettings());
      case "PUT /_control/faults" -> updateFaults(request.body());
      case "DELETE /_control/faults" -> createJsonResponse(faultInjector.resetSettings());
      case "POST " + TOKENS_PATH ->
          createJsonResponse(
              faultInjector.applyConsumption(
                  List.of(
                      JSON.readValue(
                          request.body().toString(UTF_8), FaultInjector.Tokens[].class))));
      default ->
          createProblemResponse(
              HttpResponseStatus.NOT_FOUND,
              "No route for "
                  + route
                  + "; expected GET /_control/stats or GET, PUT or DELETE /_control/faults");
    };
  }

  /**
   * Handles a request for all partitions. An update is idempotent, so this one may get it twice.
   */
  CompletableFuture<FullHttpResponse> broadcastRequest(
      ReceivedRequest request, PartitionClient client) {
    FullHttpResponse localResponse = handleRequest(request);
    if (localResponse.status().code() != 200) {
      return CompletableFuture.completedFuture(localResponse);
    }
    localResponse.release();
    return client
        .broadcastRequest(request, 0)
        .thenApply(bodies -> {
          if (!request.head().uri().startsWith(PATH_PREFIX + "stats")) {
            return createJsonResponse(JSON.readTree(bodies.getFirst()));
          }
          ObjectNode total = JSON.createObjectNode();
          bodies.forEach(body -> addCounters(total, JSON.readTree(body)));
          return createJsonResponse(total);
        });
  }

  private static void addCounters(ObjectNode total, JsonNode counters) {
    counters.forEachEntry((name, value) -> {
      if (value.isObject()) {
        addCounters(total.withObjectProperty(name), value);
      } else {
        total.put(name, total.path(name).asLong(0) + value.asLong());
      }
    });
  }

  private FullHttpResponse updateFaults(ByteBuf body) {
    String detail;
    try {
      InputStream input = new ByteBufInputStream(body.duplicate());
      FaultUpdate update = JSON.readValue(input, FaultUpdate.class);
      checkArgument(update != null, "expected a JSON object");
      return createJsonResponse(faultInjector.updateSettings(update));
    } catch (UnrecognizedPropertyException e) {
      detail = "unknown member " + e.getPropertyName() + "; expected " + e.getKnownPropertyIds();
    } catch (JacksonException e) {
      detail = e.getOriginalMessage();
    } catch (IllegalArgumentException e) {
      detail = e.getMessage();
    }
    return createProblemResponse(
        HttpResponseStatus.BAD_REQUEST, "Invalid fault settings: " + detail);
  }

  static FullHttpResponse createJsonResponse(Object value) {
    return Responses.createTextResponse(
        HttpResponseStatus.OK, "application/json", JSON.writeValueAsString(value));
  }

  private static FullHttpResponse createProblemResponse(HttpResponseStatus status, String detail) {
    Problem problem = new Problem(status.code(), status.reasonPhrase(), detail);
    return Responses.createTextResponse(
        status, "application/problem+json", JSON.writeValueAsString(problem));
  }
}
