package io.cellfleet.core.cell.routing;

import com.google.protobuf.ByteString;
import com.google.protobuf.CodedInputStream;
import com.google.protobuf.WireFormat;
import io.cellfleet.core.cell.execution.CellErrors;
import io.cellfleet.core.proto.CellResponse;
import io.cellfleet.core.proto.ErrorKind;
import io.cellfleet.core.proto.ForwardResponse;
import io.cellfleet.core.proto.PeerRequest;
import io.cellfleet.core.proto.PeerResponse;
import java.io.IOException;

/** Lets a node's host recognize and refuse a forwarded request without decoding it. */
public final class ForwardMessages {
  /** Answers that the attempt has not run and never will. */
  public static final ByteString OVERLOAD_RESPONSE =
      encodeAnswer(
          CellErrors.buildResponse(
              ErrorKind.OVERLOADED,
              "overloaded",
              "The cell's owner has too little CPU time for further requests"));

  private ForwardMessages() {}

  /** Returns whether the encoded {@code peerRequest} is a request for a cell. */
  public static boolean isForwardRequest(ByteString peerRequest) {
    CodedInputStream input = peerRequest.newCodedInput();
    try {
      for (int tag = input.readTag(); tag != 0; tag = input.readTag()) {
        if (WireFormat.getTagFieldNumber(tag) == PeerRequest.FORWARD_FIELD_NUMBER) {
          return true;
        }
        input.skipField(tag);
      }
      return false;
    } catch (IOException e) {
      return false; // The node answers a malformed request.
    }
  }

  static ByteString encodeAnswer(CellResponse response) {
    return PeerResponse.newBuilder()
        .setForward(ForwardResponse.newBuilder().setResponse(response))
        .build()
        .toByteString();
  }
}
