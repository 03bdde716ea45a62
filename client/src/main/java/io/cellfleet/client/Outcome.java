package io.cellfleet.client;

import tools.jackson.core.JacksonException;
import tools.jackson.databind.JsonNode;

/** How one attempt ended. */
public sealed interface Outcome {
  /** Returns whether the request may be sent again, with the same idempotency key. */
  boolean isRetryable();

  /**
   * An HTTP response.
   *
   * @param version {@code Cell-Version}, or -1 when cell code did not produce the response
   * @param generation {@code Cell-Generation}, or -1 likewise
   * @param owner {@code Cell-Owner}, or empty likewise
   * @param metHandoff the request waited for a handoff of its cell
   * @param replayed an earlier attempt produced the response
   * @param outcomeRecorded the status is not 200, and every attempt of the command has this outcome
   * @param hasExplicitNulls the body has {@code null} for each empty {@code Optional}
   * @param isDirect a node has sent this error on the client's own connection, and not to a proxy
   * @param serverTiming {@code Server-Timing}, or empty unless the request was slow
   */
  record Response(
      int status,
      long version,
      long generation,
      String owner,
      boolean metHandoff,
      boolean replayed,
      boolean outcomeRecorded,
      boolean hasExplicitNulls,
      boolean isDirect,
      String serverTiming,
      String body)
      implements Outcome {
    /**
     * Returns the response that an event stands for. A node with subscriptions has explicit nulls.
     */
    static Response fromEvent(int status, long version, String json) {
      return new Response(
          status,
          version,
          /* generation= */ -1,
          /* owner= */ "",
          /* metHandoff= */ false,
          /* replayed= */ false,
          /* outcomeRecorded= */ false,
          /* hasExplicitNulls= */ true,
          /* isDirect= */ false,
          /* serverTiming= */ "",
          json);
    }

    static Response fromProblem(String json) {
      return fromEvent(Json.MAPPER.readTree(json).path("status").asInt(0), /* version= */ -1, json);
    }

    @Override
    public boolean isRetryable() {
      // A load balancer answers 502 when its connection to a node fails.
      return status == 429
          || status == 502
          || status == 503
          || status == 504
          || isFromAnotherFleet();
    }

    /** Returns whether the server refused the request because it was meant for another one. */
    public boolean isFromAnotherFleet() {
      return status == 421;
    }

    /** Returns false for the page of a proxy or of an unrelated server. */
    boolean isFromNode() {
      return version >= 0 || parseBody().has("retryable");
    }

    /** Returns the {@code code} of the problem document, or an empty string. */
    String parseCode() {
      return parseBody().path("code").asString("");
    }

    /** Returns a missing node if the body is not JSON. */
    JsonNode parseBody() {
      try {
        return Json.MAPPER.readTree(body);
      } catch (JacksonException e) {
        return Json.MAPPER.missingNode();
      }
    }
  }

  /** No response arrived. */
  record Failure(FailureKind kind, String detail) implements Outcome {
    @Override
    public boolean isRetryable() {
      return true;
    }
  }

  /** Why no response arrived. */
  enum FailureKind {
    /** There was no endpoint, no connection or no time left, so it was certainly not applied. */
    NOT_SENT,
    /** The server's certificate failed verification, so the request was not sent. */
    CERTIFICATE_REJECTED,
    /**
     * The connection closed first, or a proxy replaced the response. The attempt may have been
     * applied.
     */
    CONNECTION_LOST,
    /** The attempt timeout passed. The attempt may have been applied, or may still be. */
    TIMED_OUT,
    /** Another attempt was answered first, possibly with a replay of this one. */
    ABANDONED
  }
}
