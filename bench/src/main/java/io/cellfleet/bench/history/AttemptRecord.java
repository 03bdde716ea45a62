package io.cellfleet.bench.history;

import static com.google.common.base.Preconditions.checkArgument;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonProperty;
import io.cellfleet.client.Outcome.FailureKind;
import java.util.Locale;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;

/**
 * One attempt of an operation.
 *
 * @param node the entry node, or empty when no node was ready
 * @param status the HTTP status, or 0 when {@code failure} is set
 * @param code the {@code code} member of an error response, or a description of the failure
 * @param reply present when the status is 200 or 409
 * @param serverTiming the {@code Server-Timing} header of a slow request
 */
public record AttemptRecord(
    @JsonProperty(required = true) String node,
    @JsonProperty(required = true) long startUs,
    @JsonProperty(required = true) long endUs,
    int status,
    @Nullable FailureKind failure,
    @Nullable String code,
    @Nullable Reply reply,
    @JsonInclude(JsonInclude.Include.NON_EMPTY) @Nullable String serverTiming) {
  /**
   * The parts of a response that cell code produced.
   *
   * @param replayed an earlier attempt produced the version and the output
   * @param rejectionRecorded no attempt of the rejected command may take effect
   * @param output the body of a 200 response
   */
  public record Reply(
      @JsonProperty(required = true) long version,
      @JsonProperty(required = true) long generation,
      @JsonProperty(required = true) String owner,
      @JsonInclude(JsonInclude.Include.NON_DEFAULT) boolean handoff,
      @JsonInclude(JsonInclude.Include.NON_DEFAULT) boolean replayed,
      @JsonInclude(JsonInclude.Include.NON_DEFAULT) boolean rejectionRecorded,
      @Nullable JsonNode output) {}

  public AttemptRecord {
    checkArgument(startUs <= endUs, "startUs=%s exceeds endUs=%s", startUs, endUs);
    checkArgument((status == 0) == (failure != null), "expected either status or failure");
    checkArgument(
        (status == 200 || status == 409) == (reply != null),
        "status=%s, but exactly the statuses 200 and 409 have a reply",
        status);
  }

  public AttemptRecord(
      String node,
      long startUs,
      long endUs,
      int status,
      @Nullable FailureKind failure,
      @Nullable String code,
      @Nullable Reply reply) {
    this(node, startUs, endUs, status, failure, code, reply, /* serverTiming= */ null);
  }

  /** Returns whether this attempt of a command took effect or possibly did. */
  public boolean mayHaveApplied() {
    return failure == null ? status == 200 || status == 504 : failure != FailureKind.NOT_SENT;
  }

  /** Returns whether the attempt failed, rather than being answered or overtaken by another. */
  public boolean isRefused() {
    return reply == null && failure != FailureKind.ABANDONED;
  }

  public AttemptRecord withInterval(long newStartUs, long newEndUs) {
    return new AttemptRecord(
        node, newStartUs, newEndUs, status, failure, code, reply, serverTiming);
  }

  /** Returns the failure kind, or the status and error code. */
  public String describeOutcome() {
    if (failure != null) {
      return failure.name().toLowerCase(Locale.ROOT);
    }
    return code == null ? Integer.toString(status) : status + " " + code;
  }
}
