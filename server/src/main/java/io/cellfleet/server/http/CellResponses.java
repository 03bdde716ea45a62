package io.cellfleet.server.http;

import io.cellfleet.core.proto.CellError;
import io.cellfleet.core.proto.CellReply;
import io.cellfleet.core.proto.CellResponse;
import io.cellfleet.core.proto.ErrorKind;
import io.netty.buffer.Unpooled;
import io.netty.handler.codec.http.FullHttpResponse;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.util.AsciiString;
import java.nio.ByteBuffer;

/** Gives a cell's reply or error its HTTP status and headers. */
final class CellResponses {
  private static final AsciiString ETAG = AsciiString.cached("ETag");
  private static final AsciiString CELL_VERSION = AsciiString.cached("Cell-Version");
  private static final AsciiString CELL_GENERATION = AsciiString.cached("Cell-Generation");
  private static final AsciiString CELL_OWNER = AsciiString.cached("Cell-Owner");
  private static final AsciiString CELL_HANDOFF = AsciiString.cached("Cell-Handoff");
  private static final AsciiString IDEMPOTENT_REPLAYED = AsciiString.cached("Idempotent-Replayed");
  private static final AsciiString OUTCOME_RECORDED = AsciiString.cached("Cell-Outcome-Recorded");

  /** What the Java client of 0.3.0 reads instead of {@link #OUTCOME_RECORDED}. */
  private static final AsciiString REJECTION_RECORDED =
      AsciiString.cached("Cell-Rejection-Recorded");

  private CellResponses() {}

  static FullHttpResponse encodeResponse(CellResponse cellResponse) {
    FullHttpResponse response =
        cellResponse.hasReply()
            ? encodeReply(cellResponse.getReply())
            : encodeError(cellResponse.getError());
    if (cellResponse.getMetHandoff()) {
      response.headers().add(CELL_HANDOFF, "true");
    }
    return response;
  }

  private static FullHttpResponse encodeError(CellError error) {
    FullHttpResponse response =
        Problem.fromCellError(error)
            .toResponse(json -> {
              if (error.getKind() == ErrorKind.OUTCOME_EXPIRED || error.getApplied()) {
                json.writeBooleanProperty("applied", error.getApplied());
              }
            });
    if (error.getKind() == ErrorKind.WRONG_VERB) {
      response.headers().add("Allow", HttpMethod.GET.name());
    }
    if (error.getReplayed()) {
      response.headers().add(IDEMPOTENT_REPLAYED, "true");
    }
    if (error.getRecorded()) {
      response.headers().add(OUTCOME_RECORDED, "true");
    }
    return response;
  }

  private static FullHttpResponse encodeReply(CellReply reply) {
    FullHttpResponse response =
        Responses.createJson(
            reply.getRejected() ? HttpResponseStatus.CONFLICT : HttpResponseStatus.OK,
            Unpooled.wrappedBuffer(
                reply.getBody().asReadOnlyByteBufferList().toArray(ByteBuffer[]::new)));
    response
        .headers()
        .add(ETAG, PreconditionHeaders.formatEntityTag(reply.getVersion()))
        .add(CELL_VERSION, Long.toString(reply.getVersion()))
        .add(CELL_GENERATION, Long.toString(reply.getGeneration()))
        .add(CELL_OWNER, reply.getOwnerNodeId());
    if (reply.getReplayed()) {
      response.headers().add(IDEMPOTENT_REPLAYED, "true");
    }
    if (reply.getRejected() && reply.getRecorded()) {
      response.headers().add(OUTCOME_RECORDED, "true").add(REJECTION_RECORDED, "true");
    }
    return response;
  }
}
