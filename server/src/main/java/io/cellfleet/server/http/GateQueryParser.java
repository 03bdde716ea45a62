package io.cellfleet.server.http;

import static com.google.common.base.Preconditions.checkArgument;

import io.cellfleet.core.operations.rollout.GateQuery;
import io.netty.handler.codec.http.QueryStringDecoder;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;

/** Parses the query string of {@code GET /v1/fleet/rollout-gate}. */
final class GateQueryParser {
  static final String SYNTAX =
      "maxUnavailable=K with K from 1 to 999999, toVersion=LABEL, allowRegressions=BOOLEAN, allowDowntime=BOOLEAN or allowStarting=BOOLEAN";

  private static final Map<String, String> VALUE_PATTERNS =
      Map.of(
          "maxUnavailable",
          "[1-9]\\d{0,5}",
          "toVersion",
          ".*",
          "allowRegressions",
          "true|false",
          "allowDowntime",
          "true|false",
          "allowStarting",
          "true|false");

  private GateQueryParser() {}

  /** Throws {@link IllegalArgumentException} unless {@code query} follows {@link #SYNTAX}. */
  static GateQuery parseQuery(String query) {
    Map<String, String> parameters = new HashMap<>();
    new QueryStringDecoder(query, /* hasPath= */ false)
        .parameters()
        .forEach((name, values) -> {
          String pattern = VALUE_PATTERNS.get(name);
          checkArgument(
              pattern != null && values.size() == 1 && values.getFirst().matches(pattern));
          parameters.put(name, values.getFirst());
        });
    return new GateQuery(
        Integer.parseInt(parameters.getOrDefault("maxUnavailable", "1")),
        Optional.ofNullable(parameters.get("toVersion")),
        Boolean.parseBoolean(parameters.get("allowRegressions")),
        Boolean.parseBoolean(parameters.get("allowDowntime")),
        Boolean.parseBoolean(parameters.get("allowStarting")));
  }
}
