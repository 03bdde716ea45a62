package io.cellfleet.cli;

import java.io.IOException;
import java.util.Map;
import java.util.UUID;
import tools.jackson.databind.DeserializationFeature;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.cfg.JsonNodeFeature;
import tools.jackson.databind.json.JsonMapper;

/**
 * Calls {@link ConformanceCell} through one of the client libraries, with a new client each time.
 */
interface ClientDriver {
  String API_TOKEN = "token-of-the-conformance-suite-0123456789";

  JsonMapper MAPPER =
      JsonMapper.builder()
          .enable(DeserializationFeature.USE_BIG_DECIMAL_FOR_FLOATS)
          .disable(JsonNodeFeature.STRIP_TRAILING_BIGDECIMAL_ZEROES)
          .build();

  Outcome invokeMethod(Invocation invocation) throws IOException;

  /** By default a command that increments the count of a new cell. Its fields are its JSON form. */
  final class Invocation {
    public final String url;
    public String apiToken = API_TOKEN;
    public long retryTimeoutMs = 30_000;
    public long attemptTimeoutMs = 12_000;
    public boolean isCommand = true;
    public String cellId = UUID.randomUUID().toString();
    public String method = "incrementCount";
    public Map<String, ?> argument = Map.of();

    /** Empty for a key that the client chooses. */
    public String idempotencyKey = "";

    /** Negative for none. */
    public long expectedVersion = -1;

    public boolean expectsAbsence;

    /** If not negative, the driver subscribes until it has got an event with this version. */
    public long lastEventVersion = -1;

    Invocation(String url) {
      this.url = url;
    }
  }

  /** What a client claims about a call. */
  enum Kind {
    SUCCESS,
    APPLIED_WITHOUT_RESULT,
    UNKNOWN,
    REJECTED,
    PRECONDITION_FAILED,
    INVALID,
    FAILED,
    UNAVAILABLE,
    ILLEGAL_ARGUMENT
  }

  /**
   * A driver's answer. It has {@code kind}, and then either {@code value}, {@code version} and
   * {@code replayed}, or {@code code}, {@code message} and an unknown outcome's {@code
   * idempotencyKey}. A subscription has {@code events}, each with {@code version}, and either
   * {@code value} or a rejection's {@code code}.
   */
  record Outcome(JsonNode json) {
    Kind getKind() {
      return Kind.valueOf(getText("kind"));
    }

    String getText(String name) {
      return json.path(name).asString("");
    }
  }
}
