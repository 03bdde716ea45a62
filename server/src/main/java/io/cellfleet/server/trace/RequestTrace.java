package io.cellfleet.server.trace;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.cellfleet.core.base.trace.Stage;
import io.cellfleet.core.base.trace.StageDurations;
import io.cellfleet.core.proto.CellRequest;
import io.cellfleet.core.proto.CellResponse;
import io.cellfleet.core.proto.RequestStages;
import io.cellfleet.core.spi.JvmMonitor;
import java.net.URLEncoder;

/**
 * One finished request, as its entry node sees it.
 *
 * @param entryMarks the bits of {@link JvmMonitor} for the entry node
 */
record RequestTrace(
    CellRequest request, CellResponse response, StageDurations durations, int entryMarks) {
  /** Returns the value of the {@code Server-Timing} header, which omits the stages without time. */
  String formatServerTiming(StageDurations medians) {
    var header = new StringBuilder(256).append("total;dur=");
    appendMillis(header, durations.sumMicros());
    for (Stage stage : Stage.ALL) {
      if (durations.getMicros(stage) > 0) {
        appendMillis(
            header.append(", ").append(stage.getLabel()).append(";dur="),
            durations.getMicros(stage));
        appendMillis(header.append(";median="), medians.getMicros(stage));
      }
    }
    appendDescription(
        header, "writer", URLEncoder.encode(response.getStages().getWriterNodeId(), UTF_8));
    appendDescription(header, "young_jvm", listMarkedRoles(JvmMonitor.YOUNG_JVM));
    appendDescription(header, "gc_pause", listMarkedRoles(JvmMonitor.COLLECTOR_PAUSE));
    return header.toString();
  }

  /** Returns a copy that can outlive the request, whose memory budgets end with its response. */
  RequestTrace omitPayloads() {
    return new RequestTrace(
        request.toBuilder().clearArgument().build(),
        response.hasReply()
            ? response.toBuilder().setReply(response.getReply().toBuilder().clearBody()).build()
            : response,
        durations,
        entryMarks);
  }

  /** Returns the roles of the nodes that have {@code mark}, separated by spaces. */
  String listMarkedRoles(int mark) {
    RequestStages stages = response.getStages();
    return (((entryMarks & mark) == 0 ? "" : "entry ")
            + ((stages.getOwnerMarks() & mark) == 0 ? "" : "owner ")
            + ((stages.getWriterMarks() & mark) == 0 ? "" : "writer"))
        .strip();
  }

  private static void appendDescription(StringBuilder header, String name, String description) {
    if (!description.isEmpty()) {
      header.append(", ").append(name).append(";desc=\"").append(description).append('"');
    }
  }

  private static void appendMillis(StringBuilder header, long micros) {
    long tenths = (micros + 50) / 100;
    header.append(tenths / 10).append('.').append(tenths % 10);
  }
}
